// A client's calls of `update` on one name would be each other's rivals. So they go in rounds: one read, then each
// call's function on what the last has left, and one conditional write. The Go client's updates.go has the rules.
import { Entry } from "./entry.js";
import { ConditionFailedError, isFinal, UnavailableError, UnknownOutcomeError } from "./errors.js";
import type { CallOptions, PutOptions, Value, Version } from "./options.js";
import { DEFAULT_TIMEOUT_MS, DEFAULT_UPDATE_TIMEOUT_MS, MAX_UPDATE_PAUSE_MS, UPDATE_PAUSE_SHARE } from "./rules.js";
import { backoff, Deadline, jitter, onAbort, sleep, within } from "./time.js";
import { encodeValue } from "./update.js";
import { versionBefore } from "./version.js";

/** The time limit of a call that is several reads and writes. */
export class UpdateDeadline extends Deadline {
  constructor(
    private readonly chosenMs: number | undefined,
    outer?: AbortSignal,
  ) {
    super(chosenMs ?? DEFAULT_UPDATE_TIMEOUT_MS, outer);
  }

  /** For the next of those. */
  stepMs(): number {
    return Math.max(1, Math.min(this.left, this.chosenMs ?? DEFAULT_TIMEOUT_MS));
  }
}

const outOfTime = ({ signal }: Deadline) => new UnavailableError("nothing had been written when the time was up", { cause: signal.reason });

/** Waits for the application's function until the deadline. */
export function inTime<T>(deadline: Deadline, work: T | Promise<T>): Promise<T> {
  return within(deadline.signal, work).catch((error) => Promise.reject(deadline.signal.aborted ? outOfTime(deadline) : error));
}

/** Backs off from rivals, by the time that the lost write has taken. */
export function pauseAfter(losses: number, began: number, signal: AbortSignal, mostMs: number = MAX_UPDATE_PAUSE_MS): Promise<void> {
  return sleep(jitter(backoff(performance.now() - began, losses, mostMs)), signal);
}

export interface Update {
  client: {
    get(name: string, options: CallOptions): Promise<Entry | null>;
    put(name: string, value: Value, options: PutOptions): Promise<Version>;
  };
  name: string;
  change(current: Entry | null): Value | undefined | Promise<Value | undefined>;
  ttlMs?: number;
  deadline: UpdateDeadline;
}

/** What a call's function has done: given a value, thrown, or neither. */
interface Offer {
  value?: Uint8Array;
  /** Of the value, once the round has taken it. */
  expiresAt?: number | null;
  thrown?: { error: unknown };
}

/** A round's request or pause. It goes on for as long as any of its calls waits. */
interface RoundStep {
  writes: boolean;
  calls: number;
  life: AbortController;
}

class Updater {
  readonly result: Promise<Entry | null>;
  resolve!: (entry: Entry | null) => void;
  reject!: (error: unknown) => void;
  offer: Offer = {};
  step?: RoundStep;
  /** It must not share a write. */
  alone = false;
  /** Runs the function. It continues the caller's own chain of promises, and so has that one's AsyncLocalStorage. */
  private turn!: (work: () => void) => void;

  constructor(readonly update: Update) {
    this.result = new Promise((resolve, reject) => ([this.resolve, this.reject] = [resolve, reject]));
    this.awaitTurn();
    onAbort(update.deadline.signal, () => this.giveUp());
  }

  get over(): boolean {
    return this.update.deadline.signal.aborted;
  }

  /** Returns false if the call's time is over first. */
  async ask(current: Entry | null): Promise<boolean> {
    if (this.over) return false;
    const run = async () => this.update.change(current && new Entry(current.value.slice(), current.version, current.expiresAt));
    try {
      const value = await within(this.update.deadline.signal, new Promise<Value | undefined>((resolve) => this.turn(() => resolve(run()))));
      this.offer = { value: value === undefined ? undefined : encodeValue(value) };
    } catch (error) {
      this.offer = { thrown: { error } };
    }
    return !this.over;
  }

  /** `left` is the object after its function. */
  finish(left: Entry | null): void {
    if (this.offer.thrown) this.reject(this.offer.thrown.error);
    else this.resolve(left);
  }

  /** For a call that a request has not ended. Returns whether it still waits. */
  release(): boolean {
    this.step = undefined;
    if (this.over) this.reject(outOfTime(this.update.deadline));
    return !this.over;
  }

  private awaitTurn(): void {
    void new Promise<() => void>((resolve) => (this.turn = resolve)).then((work) => (this.awaitTurn(), work()));
  }

  /** The last that waits for a request ends it, and so learns what it has done. */
  private giveUp(): void {
    const { step, update: { deadline } } = this;
    if (step && --step.calls === 0) step.life.abort(deadline.signal.reason);
    else if (step?.writes && this.offer.value) this.reject(new UnknownOutcomeError("the write that this update shares had not been answered", { cause: deadline.signal.reason }));
    else this.reject(outOfTime(deadline));
  }
}

export class Updates {
  /** The calls that wait for a round, for each name whose rounds are running. */
  private readonly waiting = new Map<string, Updater[]>();

  run(qualified: string, update: Update): Promise<Entry | null> {
    const [call, waiting] = [new Updater(update), this.waiting.get(qualified)];
    if (waiting) waiting.push(call);
    else void this.runRounds(qualified, [call]);
    return call.result;
  }

  /** Returns the calls of the next round. If there are none, the rounds end. */
  private take(qualified: string, again: Updater[]): Updater[] {
    const waiting = [...again, ...(this.waiting.get(qualified) ?? [])].filter((u) => !u.over);
    if (waiting.length > 0) this.waiting.set(qualified, waiting.splice(waiting[0].alone ? 1 : waiting.length));
    else this.waiting.delete(qualified);
    return waiting;
  }

  private async runRounds(qualified: string, round: Updater[]): Promise<void> {
    for (let losses = 0, marginMs = 0; (round = this.take(qualified, round)).length > 0; ) {
      const { client, name } = round[0].update;
      let outcome: Outcome;
      try {
        const current = await client.get(name, beginStep(round, false));
        outcome = await changeAndWrite(round.filter((u) => u.release()), current, marginMs);
      } catch (error) {
        for (const u of round.splice(0)) u.reject(error);
        continue;
      }
      if (outcome.lost && losses === 0) { // one rival is no crowd, and the answer had the new value
        losses = 1;
        outcome = await changeAndWrite(outcome.again, outcome.lost.current, marginMs);
      }
      round = outcome.again;
      marginMs = round.length > 0 ? (outcome.marginMs ?? marginMs) : 0;
      if (!outcome.lost || round.length === 0) {
        losses = 0;
        continue;
      }
      const mostMs = round.reduce((most, u) => Math.min(most, Math.max(u.update.deadline.left, 0) / UPDATE_PAUSE_SHARE), MAX_UPDATE_PAUSE_MS);
      await pauseAfter(losses++, outcome.began, beginStep(round, false).signal, mostMs);
      round = round.filter((u) => u.release());
    }
  }
}

function beginStep(calls: Updater[], writes: boolean): { signal: AbortSignal; timeoutMs: number } {
  const step = { writes, calls: calls.length, life: new AbortController() };
  for (const u of calls) u.step = step;
  return { signal: step.life.signal, timeoutMs: calls.reduce((most, u) => Math.max(most, u.update.deadline.stepMs()), 0) };
}

interface Outcome {
  /** The calls that need another round. */
  again: Updater[];
  /** The write's error, if a rival came first. */
  lost?: ConditionFailedError;
  began: number;
  /** The margin for the next round, if a call's end has spoilt this one. */
  marginMs?: number;
}

/** `marginMs` is the time that a call must have left, for its function to be run. */
async function changeAndWrite(round: Updater[], found: Entry | null, marginMs: number): Promise<Outcome> {
  const start = performance.now();
  const late = new Set(round.filter((u) => marginMs > 0 && u.update.deadline.left < marginMs));
  for (const u of late) u.reject(new UnavailableError("the update had too little time left for a round of the object's backlog"));
  const asked: Updater[] = []; // from the first that writes
  let [current, ttlMs] = [found, undefined as number | undefined];
  for (const u of round) {
    if (late.has(u) || !(await u.ask(current))) continue;
    if (u.offer.value) {
      ttlMs = u.update.ttlMs ?? ttlMs;
      // No server gives a version of that length, so it matches no condition.
      current = new Entry(u.offer.value, (found?.version ?? "") + (asked.length + 1).toString(16).padStart(8, "0"), ttlMs ? Date.now() + ttlMs : found?.expiresAt);
      u.offer.expiresAt = current.expiresAt;
    }
    if (current === found) u.finish(found && new Entry(found.value.slice(), found.version, found.expiresAt));
    else asked.push(u);
  }
  const began = performance.now();
  if (asked.length === 0 || asked.some((u) => u.over)) return { again: asked, began, marginMs: 2 * Math.max(began - start, marginMs) };
  const { client, name } = asked[0].update;
  try {
    const condition = found ? { ifVersion: found.version } : { ifAbsent: true };
    shareOut(asked, await client.put(name, current!.value, { ...beginStep(asked, true), ...condition, ttlMs, keepTtl: ttlMs === undefined }));
    return { again: [], began };
  } catch (error) {
    const lost = error instanceof ConditionFailedError ? error : undefined;
    const split = !lost && asked.length > 1 && isFinal(error); // such a refusal may not hold for each of them
    const again: Updater[] = [];
    for (const u of asked) {
      if (!lost && !split && u.offer.value) u.reject(error);
      else if (u.release()) again.push(Object.assign(u, { alone: u.alone || split }));
    }
    return { again, lost: again.length > 0 ? lost : undefined, began };
  }
}

/** The first of the calls has written. */
function shareOut(calls: Updater[], version: Version): void {
  const last = calls.filter((u) => u.offer.value).pop();
  let left!: Entry;
  for (const [i, u] of calls.entries()) {
    if (u.offer.value) left = new Entry(u.offer.value, u === last ? version : versionBefore(version, i), u.offer.expiresAt);
    u.finish(new Entry(left.value.slice(), left.version, left.expiresAt));
  }
}
