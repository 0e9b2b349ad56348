// A commit or a snapshot is a call on each of its names, and is sent once it has the turn of them all. It joins their queues
// at one instant, so no two wait for each other. Its answer can't be asked for again, so it pins its names.
import { awaitBatches, type Batches } from "./batch.js";
import { shows } from "./call.js";
import { Entry } from "./entry.js";
import { decodeName } from "./name.js";
import type { Order } from "./order.js";
import { ABSENT, type Record } from "./record.js";
import type { Request } from "./request.js";
import type { Retrier } from "./retry.js";
import { expiry, type State, stateOf } from "./state.js";
import { Deadline } from "./time.js";
import type { Pace } from "./watchdog.js";
import { Action, Condition, isOnLog, namesOf, Op, type Response, type WireStep } from "./wire.js";

/** The answer to a commit or a snapshot. */
export interface Transacted {
  /** A commit's version, or what its failed step found. */
  state: State;
  /** The index of that step. */
  failed: number;
  totals: bigint[];
  /** What it tells the application of each qualified name. */
  shown: Map<string, State>;
}

export class Transactions {
  constructor(
    private readonly order: Order,
    private readonly record: Record,
    private readonly batches: Batches,
    private readonly retrier: Retrier,
    private readonly pace: Pace,
  ) {}

  async run(request: Request, deadline: Deadline): Promise<Transacted> {
    const { record } = this;
    const [names, began] = [namesOf(request), record.now()];
    const ahead = names.flatMap((name) => this.batches.follow(name, true) ?? []);
    for (const name of names) record.countCall(name, 1);
    const asking = record.deferPins(names);
    const turns = await Promise.all(names.map((name) => this.order.takeTurn(name, deadline)));
    let pins: (() => void)[] = [];
    const passOn = () => {
      asking();
      for (const unpin of pins.splice(0)) unpin();
      for (const turn of turns.splice(0)) if (!(turn instanceof Error)) turn.pass();
    };
    try {
      for (const turn of turns) if (turn instanceof Error) throw turn;
      // To hold the answer instead would let later calls on its other names overtake it.
      if (ahead.length > 0) await awaitBatches(ahead, new Deadline(deadline.left, deadline.signal), false);
      asking();
      pins = names.map((name) => record.pin(name));
      const [asked, askedAt, late] = [record.now(), Date.now(), turns.some((turn) => !(turn instanceof Error) && turn.late())];
      const response = await this.retrier.run({ ...request, late }, deadline);
      const [answer, answered] = [transacted(request, response, askedAt, this.pace.freshest.madeAt(askedAt, response.clock)), record.now()];
      if (record.barriers.mustWait(answer.shown, began)) {
        const held = record.barriers.hold(answer.shown, began);
        passOn();
        await record.barriers.awaitOlder(held, new Deadline(deadline.left, deadline.signal));
        held.release();
      }
      for (const [name, state] of answer.shown) record.noteCall(name, { ...state, asked, answered }, began);
      return answer;
    } finally {
      for (const name of names) record.countCall(name, -1);
      passOn();
    }
  }
}

function transacted({ op, steps = [] }: Request, response: Response, askedAt: number, madeAt: number): Transacted {
  const { totals = [], objects = [], failed: at = 0 } = response.receipt ?? {};
  const [state, failed] = [stateOf({ op }, response, askedAt, madeAt), Math.min(at, steps.length - 1)];
  const shown = op === Op.Snapshot ? new Map(steps.map(({ name }) => [decodeName(name), ABSENT])) : shownBy(state.verdict ? steps.slice(0, failed) : steps, state);
  if (state.verdict && shows(state) && !isOnLog(steps[failed].update!.action)) shown.set(decodeName(steps[failed].name), state);
  for (const { name, value, version, deleted, ttlMs } of objects) shown.set(name, { version, entry: deleted ? null : new Entry(value, version, expiry(madeAt, ttlMs)) });
  return { state, failed, totals, shown };
}

/** What the conditions of the steps that have passed have found, and what those steps have left if the commit has succeeded. */
function shownBy(passed: WireStep[], { version, verdict }: State): Map<string, State> {
  const shown = new Map<string, State>();
  const written = new Set<string>(); // so far. A condition on one of these is about the transaction's own draft
  for (const step of passed) {
    const [name, { action, condition, match = "" }] = [decodeName(step.name), step.update!];
    if (condition && !written.has(name) && !shown.get(name)?.version) shown.set(name, { version: match, entry: null, partial: condition !== Condition.Absent });
    if (action === Action.Check || isOnLog(action)) continue;
    written.add(name);
    if (!verdict) shown.set(name, { version, entry: null, partial: action !== Action.Delete });
  }
  return shown;
}
