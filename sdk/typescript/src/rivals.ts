// How `transact` gets past its rivals. See "Transactions" in docs/protocol.md.
import type { Entry } from "./entry.js";
import { TheseusError } from "./errors.js";
import { CLAIM_AFTER, CLAIM_TRIPS, MAX_UPDATE_PAUSE_MS, SLOW_CHANGE_MS } from "./rules.js";
import type { Committed, Step } from "./steps.js";
import { backoff, jitter, sleep, within } from "./time.js";
import type { Request } from "./wire.js";

/** What a transaction that keeps losing asks for, and whether its last try got it. */
export interface Turn {
  claim?: Request["claim"];
  claimed?: boolean;
}

export interface Tries<Delta extends number | bigint> {
  snapshot(): Promise<(Entry | null)[]>;
  commit(checks: Step[], steps: readonly Step<Delta>[], turn: Turn): Promise<Committed<Delta>>;
}

/** The first try starts from `watched`, if there is that. It may be old, so only a commit is believed of it. */
export async function tryUntilWon<Delta extends number | bigint>(
  names: readonly string[],
  watched: Entry[] | undefined,
  change: (current: (Entry | null)[]) => readonly Step<Delta>[] | undefined | Promise<readonly Step<Delta>[] | undefined>,
  calls: Tries<Delta>,
  signal: AbortSignal,
  giveWay: () => void,
): Promise<Committed<Delta> | null> {
  const turn: Turn = {};
  for (let losses = 0; ; watched = undefined) {
    const current = watched ?? (await calls.snapshot());
    const checks = names.map((name, i): Step => (current[i] ? { op: "check", name, ifVersion: current[i].version } : { op: "check", name, ifAbsent: true }));
    const began = performance.now();
    let steps: readonly Step<Delta>[] | undefined;
    const slow = setTimeout(giveWay, SLOW_CHANGE_MS);
    try {
      steps = await change(current);
    } catch (error) {
      if (!watched) throw error;
    } finally {
      clearTimeout(slow);
    }
    if (!steps || steps.length === 0) {
      if (watched) continue;
      return null;
    }
    try {
      return await calls.commit(checks, steps, turn);
    } catch (error) {
      if (!(error instanceof TheseusError && error.step && error.step.index < 0)) throw error;
    }
    const took = performance.now() - began;
    if (losses >= CLAIM_AFTER && !turn.claimed) await sleep(jitter(backoff(took, losses - CLAIM_AFTER + 1, MAX_UPDATE_PAUSE_MS)), signal);
    if (++losses >= CLAIM_AFTER) turn.claim = { id: turn.claim?.id ?? 1 + Math.floor(jitter(2 ** 31)), losses, ms: Math.ceil(Math.min(CLAIM_TRIPS * took, 2 ** 31)) };
  }
}

/** Has a client's calls of `transact` on the same names run one after another. Those that overlapped would keep defeating each other. */
export class Rivals {
  /** The end of the latest on each name. */
  private readonly latest = new Map<string, Promise<void>>();

  /** It stops waiting if `signal` aborts. `work` is given a function that lets the later ones go ahead. */
  async run<T>(names: string[], signal: AbortSignal, work: (giveWay: () => void) => Promise<T>): Promise<T> {
    let end!: () => void;
    const ended = new Promise<void>((resolve) => (end = resolve));
    const earlier = names.flatMap((name) => this.latest.get(name) ?? []);
    for (const name of names) this.latest.set(name, ended);
    try {
      if (earlier.length > 0) await within(signal, Promise.all(earlier)).catch(() => {});
      return await work(end);
    } finally {
      for (const name of names) if (this.latest.get(name) === ended) this.latest.delete(name);
      end();
    }
  }
}
