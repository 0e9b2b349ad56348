// A `getMany` shows each of its answers only when the last has come, so later calls on its objects could overtake it.
// A later get gives the `getMany` its own answer. A later write can't, since the `getMany` must show the state before it.
// So from then on the calls on that object take effect as usual, but return after the `getMany`.
import { Entry } from "./entry.js";
import { UnavailableError, UnknownOutcomeError } from "./errors.js";
import { isUnder } from "./name.js";
import type { State } from "./state.js";
import { type Deadline, within } from "./time.js";

/** A `getMany`'s read of one object. */
export class BatchRead {
  /** Calls that have been made since. */
  followers = 0;
  /** To later calls' answers, as one of those calls may change the object, or bring no value. */
  closed = false;
  /** What to show in place of the read's own answer, and the follower that gave it. */
  instead?: { answer: Entry | null; state: State; from: number };
  /** From then on its followers must not await even a microtask, or a call that never had to wait could overtake them. */
  released = false;
  private resolve!: () => void;
  readonly over = new Promise<void>((resolve) => (this.resolve = resolve));

  /** Lets the later calls go on. */
  release(): void {
    this.released = true;
    this.resolve();
  }
}

/** A call's place behind a `getMany` that hasn't returned. */
export interface Claim {
  read: BatchRead;
  number: number;
  waits: boolean;
}

export class Batches {
  private readonly byName = new Map<string, Set<BatchRead>>();

  add(name: string): BatchRead {
    const read = new BatchRead();
    this.byName.set(name, (this.byName.get(name) ?? new Set<BatchRead>()).add(read));
    return read;
  }

  remove(name: string, read: BatchRead): void {
    const reads = this.byName.get(name);
    if (reads?.delete(read) && reads.size === 0) this.byName.delete(name);
  }

  hasUnder(prefix: string): boolean {
    return [...this.byName.keys()].some((name) => isUnder(name, prefix));
  }

  /** Is called as a call is made. `closes` says that its answer can't stand for an earlier read's. */
  follow(name: string, closes: boolean): Claim[] | undefined {
    const reads = this.byName.get(name);
    return reads && [...reads].map((read) => ({ read, number: ++read.followers, waits: (read.closed ||= closes) }));
  }
}

/** Waits for each `getMany` that the call must not overtake. If its time is up first, it throws, and so shows nothing. */
export async function awaitBatches(claims: Claim[], deadline: Deadline, wrote: boolean): Promise<void> {
  try {
    await within(deadline.signal, Promise.all(claims.filter(({ waits }) => waits).map(({ read }) => read.over)));
  } catch (cause) {
    throw new (wrote ? UnknownOutcomeError : UnavailableError)("an earlier getMany of the object was still under way", { cause });
  } finally {
    deadline.release();
  }
}

/** Gives a get's answer to the reads that it has overtaken. */
export function shareWithBatches(claims: Claim[], state: State, entry: Entry | null): void {
  for (const { read, number, waits } of claims) {
    if (waits || number < (read.instead?.from ?? 0)) continue;
    const answer = entry && new Entry(entry.value.slice(), entry.version, entry.expiresAt);
    read.instead = { answer, state: { ...state, entry: answer, partial: false }, from: number };
  }
}
