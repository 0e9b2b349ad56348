// The watch of a place is a series of subscriptions, each on one connection. A subscription
// starts with a state that is at least as new as all that the earlier ones delivered. Where another
// call has overtaken an entry, the watch shows that call's result instead, or else subscribes afresh.
import { Entry } from "./entry.js";
import { digests } from "./events.js";
import { Feed } from "./feed.js";
import type { Version } from "./options.js";
import { ABSENT, isAbsent, Verdict } from "./record.js";
import { MAX_HELD } from "./rules.js";
import type { State } from "./state.js";
import { ownTask } from "./time.js";
import type { PlaceEntry, Response } from "./wire.js";

/** Objects by name, with null for one that has been deleted. */
export type Changes = Map<string, Entry | null>;

const NO_VALUE = /* @__PURE__ */ new Uint8Array();

export class PlaceWatch extends Feed<Changes> {
  /** The subscription's state, while it is arriving. */
  private state?: Map<string, PlaceEntry>;
  /** What that may leave out. The entries that have been shown lack their values. */
  private held: PlaceEntry[] = [];
  /** What has arrived of states that haven't been shown. */
  private unshown = new Map<string, PlaceEntry>();
  /** Each batch is shown entirely or not at all. */
  private whole = false;
  /** The start of such a batch. */
  private partial: PlaceEntry[] = [];
  /** The latest of each object that hasn't been taken, so a slow loop costs little memory. Undefined until the subscription's state has come. */
  private pending?: Map<string, State>;
  private gathered?: Map<string, State>;
  /** The version of each object that the application knows as present. Undefined until the first state is taken. */
  private shown?: Map<string, Version>;

  /** Returns what is news to the application. Only the first result can be empty. A change that is in doubt is left out, but the first state is shown whole or not at all. */
  take(): Changes | undefined {
    if (!this.gathered) this.gather();
    const { gathered: pending, view } = this;
    this.gathered = undefined;
    if (!pending) return;
    const first = !this.shown;
    const shown = this.shown ?? new Map<string, Version>();
    const isNews = (name: string, state: State) => (isAbsent(state) ? shown.has(name) : state.version !== shown.get(name));
    for (const name of first ? view.seen.keys() : []) pending.set(name, pending.get(name) ?? ABSENT);
    let [again, doubt] = [false, view.full];
    for (const [name, received] of pending) {
      const [state, verdict] = first || isNews(name, received) ? view.judge(name, received) : [received, Verdict.InOrder];
      const torn = this.whole && verdict !== Verdict.InOrder;
      const unusable = torn || verdict === Verdict.Doubtful || (verdict === Verdict.Unrelated && !first) || (!!state.partial && isNews(name, state));
      [again, doubt] = [again || verdict === Verdict.Unrelated, doubt || unusable];
      if (unusable || !isNews(name, state)) pending.delete(name);
      else pending.set(name, state);
    }
    if (again || doubt) this.pending = void this.cancel();
    if (first && doubt) {
      view.keepEarlier();
      return void view.holdOthers();
    }
    if (this.whole && doubt) return;
    if (!this.state) this.unshown.clear();
    view.dropEarlier();
    if (first) void ownTask().then(() => view.releaseOthers()); // once the application has the state
    this.shown = shown;
    const changes: Changes = new Map();
    for (const [name, state] of pending) {
      if (state.entry) shown.set(name, state.version);
      else shown.delete(name);
      view.show(name, state);
      changes.set(name, state.entry);
    }
    if (first) view.showRest(shown);
    return first || changes.size > 0 ? changes : undefined;
  }

  protected override get yields(): boolean {
    return !!this.shown;
  }

  protected gather() {
    const { pending, shown } = this;
    if (!pending || (shown && pending.size === 0)) return;
    [this.gathered, this.pending] = [pending, new Map()];
    return (name: string) => !shown || pending.has(name);
  }

  protected begin() {
    const { unshown } = this;
    const shown = Array.from(this.shown ?? [], ([name, version]) => ({ name, version, sum: 0, deleted: false, value: NO_VALUE }));
    this.held = [...unshown.values(), ...shown.filter(({ name }) => !unshown.has(name))].filter(({ deleted }) => !deleted).slice(0, MAX_HELD);
    [this.state, this.pending, this.partial] = [new Map(), undefined, []];
    return { held: digests(this.held) };
  }

  protected receive(event: Response): void {
    const { state, unshown } = this;
    for (const entry of event.entries ?? []) {
      if (state) for (const entries of [state, unshown]) entries.set(entry.name, entry);
      else this.partial.push(entry);
    }
    if (event.more) return;
    let entries: Iterable<PlaceEntry> = this.partial.splice(0);
    this.whole = !!event.whole;
    if (state) {
      for (const entry of this.held.splice(0).filter((_, i) => ((event.kept?.[i >> 3] ?? 0) >> (i & 7)) & 1)) state.set(entry.name, entry);
      // What the new state lacks has been deleted.
      this.pending = new Map([...(this.shown?.keys() ?? [])].map((name) => [name, ABSENT]));
      this.unshown = new Map([...state].filter(([, { value }]) => value !== NO_VALUE));
      [entries, this.state] = [state.values(), undefined];
    }
    for (const { name, deleted, value, version } of entries) {
      if (deleted && !this.shown?.has(name) && !this.gathered?.has(name)) this.pending?.delete(name);
      else this.pending?.set(name, { version, entry: deleted ? null : new Entry(value, version) });
    }
  }
}
