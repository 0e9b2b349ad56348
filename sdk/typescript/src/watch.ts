// A watch is a series of subscriptions, each on one connection. A subscription
// starts with a fresh read and then only goes forward, so all that can overtake
// its events is what this client has learnt by other calls since it began.
// If an event may have been overtaken, the watch subscribes afresh. Waiting for
// the next could starve a client that keeps writing, and can't settle a doubt: an
// object has no version both before its first write and long after a delete.
import { Entry } from "./entry.js";
import { Feed } from "./feed.js";
import type { Version } from "./options.js";
import { Verdict } from "./record.js";
import { isAbsent, type State } from "./state.js";
import { Code, type Response } from "./wire.js";

export class Watch extends Feed<Entry | null> {
  /** Only the latest event is kept, so a slow loop costs no memory. */
  private pending?: State;
  private gathered?: State;
  /** The version of what was last delivered, or null for an absence. */
  private delivered?: Version | null;

  take(): Entry | null | undefined {
    const { view } = this;
    const [state, verdict] = view.judge(view.name, this.gathered!);
    this.gathered = undefined;
    const usable = verdict === Verdict.InOrder || (verdict === Verdict.Replaced && view.keeps && (!state.partial || this.repeats(state)));
    if (!usable) this.pending = void this.cancel();
    if (!usable || this.repeats(state)) return;
    view.show(view.name, state);
    this.delivered = state.entry && state.version;
    return state.entry;
  }

  protected override async awaitOthers(concerns: (name: string) => boolean): Promise<unknown> {
    const { barriers } = this.view.record;
    if (barriers.holding) await barriers.awaitBarriers(new Map([[this.view.name, this.gathered!]]), this.signal);
    return super.awaitOthers(concerns);
  }

  protected gather() {
    [this.gathered, this.pending] = [this.pending, undefined];
    return this.gathered && !this.repeats(this.gathered) ? () => true : undefined;
  }

  protected begin() {
    this.pending = undefined;
    return { known: this.delivered ?? undefined };
  }

  protected receive({ code, value, version }: Response): void {
    if (code !== Code.Unchanged) this.pending = { version, entry: code === Code.OK ? new Entry(value, version) : null };
  }

  private repeats(state: State): boolean {
    return (isAbsent(state) ? null : state.version) === this.delivered;
  }
}
