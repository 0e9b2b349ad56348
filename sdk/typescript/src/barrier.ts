// A barrier is a whole batch of a sequenced place that can't be shown yet: it waits for pins, or for the changes that have overtaken it.
// Whatever is newer waits behind it, or a busy client would overtake every batch. See the Go client's record.go and waits.go.
import { isUnder } from "./name.js";
import type { Version } from "./options.js";
import { isAbsent, type State } from "./state.js";
import { Bell, type Deadline, ownTask } from "./time.js";

export type States = ReadonlyMap<string, State>;

export class Barrier {
  /** When the earliest call that it holds was made. */
  firstHeld = Infinity;

  constructor(
    private readonly prefix: string,
    readonly entries: States,
    /** Of all that the subscription has brought. */
    private readonly highest: Version,
    /** The batch also shows the absence of every other name. */
    private readonly first: boolean,
    /** It has been overtaken, and the changes that it waits for may be of any name. */
    private readonly growing: boolean,
  ) {}

  /** Returns whether a state may certainly be shown after the batch. */
  precedes(name: string, state: State): boolean {
    const version = this.entries.get(name)?.version;
    return version ? state.version >= version : !this.concerns(name) || isAbsent(state) || state.version > this.highest;
  }

  /** Returns whether any of the states must be shown before the batch, and whether any must be shown after it. */
  compare(states: States): { older: boolean; newer: boolean } {
    const covered = [...states].filter(([name]) => isUnder(name, this.prefix));
    return {
      older: covered.some(([name, state]) => !this.precedes(name, state)),
      newer: covered.some(([name, { version }]) => (this.growing || this.concerns(name)) && version > this.highest),
    };
  }

  private concerns(name: string): boolean {
    return this.first || this.entries.has(name);
  }
}

/** An answer that has come, and waits to be shown. */
export interface Held {
  states: States;
  began: number;
  shown: Promise<void>;
  /** Must be called as the answer is shown, or dropped. */
  release(): void;
}

export class Barriers {
  readonly held = new Set<Held>();
  /** What each `getMany` has found so far. Readers wait for those as for held answers, but calls don't. */
  readonly gathering = new Set<Held>();
  /** Each with the timer that lifts it. */
  private readonly raised = new Map<Barrier, ReturnType<typeof setTimeout>>();
  private readonly lifted = new Bell();

  /** Whether an answer or an event may have to wait for a barrier, or for an answer that has. */
  get holding(): boolean {
    return this.raised.size + this.held.size > 0;
  }

  raise(barrier: Barrier, limitMs: number): void {
    this.raised.set(barrier, setTimeout(() => this.lift(barrier), limitMs));
  }

  lift(barrier?: Barrier): void {
    if (!barrier) return;
    clearTimeout(this.raised.get(barrier));
    if (this.raised.delete(barrier)) this.lifted.ring();
  }

  mustWait(states: States, began: number): boolean {
    return this.holding && (!!this.barrierTo(states, began) || this.earlier(states, began).length > 0);
  }

  /** Takes the place of the call's pins, so that a batch can see which of the two is older. */
  hold(states: States, began: number, among = this.held): Held {
    let resolve!: () => void;
    const shown = new Promise<void>((done) => (resolve = done));
    const held: Held = { states, began, shown, release: () => void ownTask().then(() => (among.delete(held), resolve())) }; // once the application has it
    among.add(held);
    this.answered(states, began);
    return held;
  }

  /** Lifts the barriers that would wait for these answers, and hold one that these may wait for. */
  answered(states: States, began: number): void {
    for (const barrier of this.raised.keys()) {
      if (barrier.firstHeld <= began && barrier.compare(states).older) this.lift(barrier);
    }
  }

  /** Waits until an answer may be shown. Those of one name leave one by one. */
  async awaitOlder({ states, began }: Held, deadline: Deadline): Promise<void> {
    await this.awaitBarriers(states, deadline.signal, began);
    deadline.release();
    await Promise.all(this.earlier(states, began).map(({ shown }) => shown));
  }

  /** Waits for the batches that are older than the states. If `signal` aborts they are lifted, or these would overtake older answers that wait. */
  async awaitBarriers(states: States, signal: AbortSignal, began = Infinity): Promise<void> {
    for (let barrier; (barrier = this.barrierTo(states, began)); ) {
      if (signal.aborted) this.lift(barrier);
      else await this.lifted.wait(signal);
    }
  }

  private earlier(states: States, began: number): Held[] {
    const names = [...states.keys()];
    return [...this.held].filter((other) => other.began < began && names.some((name) => other.states.has(name)));
  }

  /** Returns whether a barrier can hold a call's answer with no risk of a cycle, and notes that it does. */
  private mayHold(barrier: Barrier, began: number): boolean {
    if (barrier.firstHeld <= began) return true;
    barrier.firstHeld = began;
    return ![...this.held, ...this.gathering].some((other) => other.began > began && barrier.compare(other.states).older);
  }

  private barrierTo(states: States, began: number): Barrier | undefined {
    for (const barrier of this.raised.keys()) {
      const { older, newer } = barrier.compare(states);
      if (newer && (older || !this.mayHold(barrier, began))) this.lift(barrier); // a getMany can be on both sides, and then the batch must give way
      else if (newer) return barrier;
    }
  }
}
