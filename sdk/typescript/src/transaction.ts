// A commit or a snapshot is a call on each of its names, and is sent once it has the turn of them all. It joins their queues
// at one instant, so no two wait for each other. Its answer can't be asked for again, so it pins its names.
import { awaitBatches, type Batches } from "./batch.js";
import { Entry } from "./entry.js";
import { ConditionFailedError } from "./errors.js";
import { decodeName } from "./name.js";
import type { Order } from "./order.js";
import type { Record } from "./record.js";
import type { Retrier } from "./retry.js";
import { expiry, type State, stateOf } from "./state.js";
import { Deadline } from "./time.js";
import { Action, isOnLog, namesOf, Op, type PlaceEntry, type Request, type Response } from "./wire.js";

/** The answer to a commit or a snapshot. */
export interface Transacted {
  /** A commit's version, or what its failed step found. */
  state: State;
  /** The index of that step. */
  failed: number;
  claimed?: boolean;
  totals: bigint[];
  /** What it tells the application of each qualified name. */
  shown: Map<string, State>;
}

export const entryOf = ({ value, version, ttlMs }: PlaceEntry): Entry => new Entry(value, version, expiry(ttlMs));

export class Transactions {
  constructor(
    private readonly order: Order,
    private readonly record: Record,
    private readonly batches: Batches,
    private readonly retrier: Retrier,
  ) {}

  async run(request: Request, deadline: Deadline): Promise<Transacted> {
    const { record } = this;
    const [names, began] = [namesOf(request), record.now()];
    const ahead = names.flatMap((name) => this.batches.follow(name, true) ?? []);
    for (const name of names) record.countCall(name, 1);
    const turns = await Promise.all(names.map((name) => this.order.takeTurn(name, deadline)));
    let pins: (() => void)[] = [];
    const passOn = () => [...pins.splice(0), ...turns.splice(0)].forEach((end) => end instanceof Error || end());
    try {
      for (const turn of turns) if (turn instanceof Error) throw turn;
      // To hold the answer instead would let later calls on its other names overtake it.
      if (ahead.length > 0) await awaitBatches(ahead, new Deadline(deadline.left, deadline.signal), false);
      pins = names.map((name) => record.pin(name));
      const asked = record.now();
      const answer = transacted(request, await this.retrier.run(request, deadline));
      const answered = record.now();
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

function transacted({ op, steps = [] }: Request, response: Response): Transacted {
  const { totals = [], objects = [], failed: at = 0, claimed } = response.receipt ?? {};
  const [state, failed] = [stateOf({ op }, response), Math.min(at, steps.length - 1)];
  const shown = new Map<string, State>();
  if (state.verdict instanceof ConditionFailedError) shown.set(decodeName(steps[failed].name), state);
  for (const { name, update } of state.verdict ? [] : steps) {
    if (op === Op.Snapshot) shown.set(decodeName(name), { version: "", entry: null });
    else if (update!.action !== Action.Check && !isOnLog(update!.action)) shown.set(decodeName(name), { version: state.version, entry: null, partial: update!.action !== Action.Delete });
  }
  for (const object of objects) shown.set(object.name, { version: object.version, entry: object.deleted ? null : entryOf(object) });
  return { state, failed, claimed, totals, shown };
}
