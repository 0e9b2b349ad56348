// The watch of a place is a series of subscriptions, each on one connection. A subscription
// starts with a state that is at least as new as all that the earlier ones delivered. Where another
// call has overtaken an entry, the watch shows that call's result instead, or else subscribes afresh.
import { Barrier, type States } from "./barrier.js";
import { Entry } from "./entry.js";
import { digests } from "./events.js";
import { Feed } from "./feed.js";
import type { Version } from "./options.js";
import { ABSENT, holdFor, Verdict, type View } from "./record.js";
import { DOUBTS_AT_ONCE, MAX_HELD } from "./rules.js";
import { isAbsent, type State } from "./state.js";
import type { Steering } from "./steering.js";
import { type Deadline, ownTask, within } from "./time.js";
import type { PlaceEntry, Request, Response } from "./wire.js";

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
  /** How far the subscription has got, and had got with what is gathered. A state tells of no deletions, so until it has `changed` it may be newer than its highest version. */
  private at = { highest: "", changed: false };
  private gatheredAt = this.at;
  private barrier?: Barrier;
  private pause?: Deadline;
  /** See `catchUp`. */
  private overtaken?: { since: number; limit: ReturnType<typeof setTimeout> };
  /** The version of each object that the application knows as present. Undefined until the first state is taken. */
  private shown?: Map<string, Version>;
  /** The latest absence that has put an entry in doubt, and how many have been since. */
  private doubts = { absence: 0, count: 0 };

  constructor(
    steering: Steering,
    request: Request,
    signal: AbortSignal,
    view: View,
    /** Takes no turn, and tells no view. */
    private readonly read: (name: string, known: Version) => Promise<State>,
    /** Keeps new calls on the place waiting for a time, if a `getMany` is under way there. See the Go client's waits.go. */
    private readonly pauseCalls: () => Deadline | undefined,
  ) {
    super(steering, request, signal, view);
  }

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
    if (this.whole && [...pending].some(([name, state]) => (first || isNews(name, state)) && this.isOvertaken(name, state))) return void this.catchUp(pending);
    this.stopWaiting();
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

  override cancel(): void {
    super.cancel();
    this.stopWaiting();
  }

  protected override async awaitOthers(concerns: (name: string) => boolean): Promise<unknown> {
    const { view, signal, gathered } = this;
    const reads = this.shown && !this.whole ? this.settle(gathered!) : [];
    if (reads.length > 0) await Promise.allSettled(reads);
    if (!this.whole || !this.gatheredAt.changed) return view.settled(signal, concerns, !!this.shown);
    const hold = this.shown && !this.overtaken && view.record.holdOn(view.name, true);
    if (hold) await within(signal, hold).catch(() => {});
    const barrier = this.raise(gathered!);
    await view.record.barriers.awaitBarriers(gathered!, signal);
    return view.settled(signal, concerns, false, barrier);
  }

  /**
   * Reads the entries' objects that another call has found absent with no version, which orders nothing. A later read has one.
   * Only this view hears of it, since nothing has been shown. What stays in doubt takes a new subscription.
   */
  private settle(entries: States): Promise<void>[] {
    const { view } = this;
    const doubts: [string, Version][] = [];
    for (const [name, { entry, version }] of entries) {
      const absence = view.goneAt(name);
      if (!absence || !entry || version === this.shown!.get(name)) continue;
      doubts.push([name, version]);
      if (absence > this.doubts.absence) this.doubts = { absence, count: 0 };
    }
    if ((this.doubts.count += doubts.length) > DOUBTS_AT_ONCE) return []; // as after a listing, which leaves every new name in doubt
    const began = view.record.now();
    return doubts.map(async ([name, known]) => view.note(name, await this.read(name, known), began));
  }

  private raise(entries: States): Barrier {
    const { barriers } = this.view.record;
    barriers.lift(this.barrier);
    this.barrier = new Barrier(this.view.name, new Map(entries), this.gatheredAt.highest, !this.shown, !!this.overtaken);
    barriers.raise(this.barrier, holdFor(this.overtaken ? performance.now() - this.overtaken.since : 0));
    return this.barrier;
  }

  /** Returns whether a whole batch's entry is older than something that has been shown, and that the subscription is yet to bring. */
  private isOvertaken(name: string, state: State): boolean {
    const other = this.view.seen.get(name)?.state;
    return !!other && other.version > this.gatheredAt.highest && !(isAbsent(other) && isAbsent(state));
  }

  /** Keeps a whole batch until the changes that have overtaken it come. If they don't, the watch subscribes afresh. */
  private catchUp(entries: Map<string, State>): void {
    if (this.overtaken && (!this.pause || this.pause.signal.aborted)) this.pause = this.pauseCalls();
    const since = this.overtaken?.since ?? performance.now();
    clearTimeout(this.overtaken?.limit);
    this.overtaken = { since, limit: setTimeout(() => this.cancel(), holdFor(performance.now() - since)) };
    this.pending = new Map([...entries, ...this.pending!]);
    if (this.gatheredAt.changed) this.raise(entries);
  }

  private stopWaiting(): void {
    const { barrier } = this;
    clearTimeout(this.overtaken?.limit);
    this.pause?.release();
    this.pause?.expire();
    this.overtaken = this.barrier = this.pause = undefined;
    if (barrier) void ownTask().then(() => this.view.record.barriers.lift(barrier)); // once the application has the batch
  }

  protected gather() {
    const { pending, shown } = this;
    if (!pending || this.at === this.gatheredAt || (shown && pending.size === 0 && !this.overtaken)) return;
    [this.gathered, this.gatheredAt, this.pending] = [pending, this.at, new Map()];
    clearTimeout(this.overtaken?.limit);
    return (name: string) => !shown || pending.has(name);
  }

  protected begin() {
    const { unshown } = this;
    this.stopWaiting();
    const shown = Array.from(this.shown ?? [], ([name, version]) => ({ name, version, sum: 0, deleted: false, value: NO_VALUE }));
    this.held = [...unshown.values(), ...shown.filter(({ name }) => !unshown.has(name))].filter(({ deleted }) => !deleted).slice(0, MAX_HELD);
    [this.state, this.pending, this.partial] = [new Map(), undefined, []];
    return { held: digests(this.held) };
  }

  protected receive(event: Response): void {
    const { state, unshown } = this;
    clearTimeout(this.overtaken?.limit);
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
    this.at = { highest: state ? "" : this.at.highest, changed: !state };
    for (const { name, deleted, value, version } of entries) {
      if (version > this.at.highest) this.at.highest = version;
      if (!this.overtaken && deleted && !this.shown?.has(name) && !this.gathered?.has(name)) this.pending?.delete(name);
      else this.pending?.set(name, { version, entry: deleted ? null : new Entry(value, version) });
    }
  }
}
