import type { Held } from "./barrier.js";
import { awaitBatches, type Batches, shareWithBatches } from "./batch.js";
import type { Entry } from "./entry.js";
import { isAdd } from "./merge.js";
import { encodeName } from "./name.js";
import type { CallOptions } from "./options.js";
import type { Order } from "./order.js";
import { Reader, type Record, View } from "./record.js";
import type { Request } from "./request.js";
import type { State } from "./state.js";
import { Deadline, within } from "./time.js";
import { Action, Op } from "./wire.js";

/** Runs each call on one object in its order, and holds its answer back until that overtakes nothing. */
export class Calls {
  constructor(
    private readonly order: Order,
    private readonly record: Record,
    private readonly batches: Batches,
    private readonly deadline: (options: CallOptions) => Deadline,
  ) {}

  async run(name: string, request: Request, options: CallOptions, cached?: Entry): Promise<State> {
    request.name = encodeName(name);
    const deadline = request.gate?.deadline ?? this.deadline(options);
    const began = this.record.now();
    const mayRead = request.op === Op.Get || request.update?.condition || request.update?.bounds || request.update?.action === Action.Expire;
    const view = mayRead ? new View(this.record, Reader.Call, name) : undefined;
    const ahead = this.batches.follow(name, request.op !== Op.Get || (!!request.known && !cached));
    const waits = ahead?.some((claim) => claim.waits);
    const unpin = waits && (mayRead || isAdd(request)) ? this.record.pinEarly(name) : undefined; // events wait for an answer that is held
    const { barriers } = this.record;
    let state: State;
    let held: Held | undefined;
    this.record.countCall(name, 1);
    try {
      try {
        state = await this.order.run(name, request, deadline, view).finally(() => (request.gate || deadline.release(), view?.close()));
      } finally {
        unpin?.();
      }
      request.gate?.answered(name, state);
      if (waits && ahead!.some(({ read }) => !read.released)) {
        if (unpin) held = barriers.hold(new Map([[name, state]]), began);
        await awaitBatches(ahead!, new Deadline(deadline.left, options.signal), request.op !== Op.Get && !state.verdict);
      }
      const hold = !state.verdict && request.op !== Op.Get && request.update?.action !== Action.Add && this.record.holdOn(name);
      if (hold) {
        const rest = new Deadline(deadline.left, options.signal);
        await within(rest.signal, hold).catch(() => {}).finally(rest.release);
      }
      if (barriers.holding && !request.gate && shows(state) && barriers.mustWait(new Map([[name, state]]), began)) {
        await barriers.awaitOlder((held ??= barriers.hold(new Map([[name, state]]), began)), new Deadline(deadline.left, options.signal));
      }
    } finally {
      held?.release();
      this.record.countCall(name, -1);
    }
    if (ahead) {
      // Only as it is shown, or a `getMany` could show it ahead of older answers that wait.
      const share = () => shareWithBatches(ahead, state, state.partial ? cached! : state.entry);
      if (request.gate) request.gate.shares.push(share);
      else share();
    }
    if (request.gate) request.gate.found.set(name, state);
    else if (shows(state)) this.record.noteCall(name, state, began);
    if (state.verdict) throw state.verdict;
    return state;
  }
}

export const shows = (state: State): boolean => !state.verdict || !state.partial || !!state.version;
