// The watch of a place is a series of subscriptions, each on one connection. A subscription
// starts with a state that is at least as new as all that the earlier ones delivered. Where another
// call has overtaken an entry, the watch shows that call's result instead, or else subscribes afresh.
import { Entry } from "./entry.js";
import { Feed } from "./feed.js";
import type { Version } from "./options.js";
import { ABSENT, isAbsent, Verdict } from "./record.js";
import type { State } from "./state.js";
import { ownTask } from "./time.js";
import type { PlaceEntry, Response } from "./wire.js";

/** Objects by name, with null for one that has been deleted. */
export type Changes = Map<string, Entry | null>;

export class PlaceWatch extends Feed<Changes> {
  /** The subscription's state, while it is arriving. */
  private state?: Map<string, PlaceEntry>;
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
      const unusable = verdict === Verdict.Doubtful || (verdict === Verdict.Unrelated && !first) || (!!state.partial && isNews(name, state));
      [again, doubt] = [again || verdict === Verdict.Unrelated, doubt || unusable];
      if (unusable || !isNews(name, state)) pending.delete(name);
      else pending.set(name, state);
    }
    if (again || doubt) this.pending = void this.cancel();
    if (first && doubt) {
      view.keepEarlier();
      return void view.holdOthers();
    }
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

  protected begin(): void {
    [this.state, this.pending] = [new Map(), undefined];
  }

  protected receive(event: Response): void {
    let entries: Iterable<PlaceEntry> = event.entries ?? [];
    if (this.state) {
      for (const entry of entries) this.state.set(entry.name, entry);
      if (event.more) return;
      // What the new state lacks has been deleted.
      this.pending = new Map([...(this.shown?.keys() ?? [])].map((name) => [name, ABSENT]));
      entries = this.state.values();
      this.state = undefined;
    }
    for (const { name, deleted, value, version } of entries) {
      if (deleted && !this.shown?.has(name) && !this.gathered?.has(name)) this.pending?.delete(name);
      else this.pending?.set(name, { version, entry: deleted ? null : new Entry(value, version) });
    }
  }
}
