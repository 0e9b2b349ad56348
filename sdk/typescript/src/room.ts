import { UnavailableError } from "./errors.js";
import { BURST_TIME_MS, CROWDING_BYTES, MAX_UNDER_WAY, MAX_UNDER_WAY_BYTES, REQUEST_OVERHEAD, ROOM_PATIENCE } from "./rules.js";
import { Deadline, onAbort } from "./time.js";
import { Action, type Request, type Response, sizeOf } from "./wire.js";

/** What an attempt needs of the room. */
export interface Demand {
  /** Of its values, or of its answer's. */
  bytes: number;
  requests: number;
  urgent: boolean;
}

/** The renewal of a lock goes first, and a write in doubt. Neither can wait for a burst, and no other call gains if they fail. */
export function demandOf(request: Request, inDoubt: boolean, answerBytes: number): Demand {
  const renews = request.update?.action === Action.Expire && !!request.update.match;
  return { bytes: sizeOf(request) + answerBytes, requests: 1 + (request.steps?.length ?? 0), urgent: inDoubt || renews };
}

interface Waiter {
  demand: Demand;
  enter(taken: number): void;
}

/** Keeps a connection's requests within its server's limits. The rest wait, first come first served, but for the client's upkeep. See "Pacing" in docs/protocol.md. */
export class Room {
  /** When a request last stopped waiting. A refusal of one that is older may be for a limit that the hello doesn't tell, and no sign of overload. */
  crowdedAt = -Infinity;
  /** Bytes of values. */
  received = 0;
  /** Of those, in one answer. */
  private largest = 0;
  private free: number = MAX_UNDER_WAY_BYTES;
  /** That a request takes, which bounds their number. */
  private least = Math.floor(MAX_UNDER_WAY_BYTES / MAX_UNDER_WAY);
  /** Between requests, at the token's rate. */
  private intervalMs = 0;
  /** When that rate will have paid for those so far. */
  private paidAt = 0;
  private readonly urgent = new Set<Waiter>();
  private readonly others = new Set<Waiter>();
  private timer?: ReturnType<typeof setTimeout>;

  /** Takes any limits that a response has, and the size of a large one. */
  note({ requestsPerS, maxRequests, value, receipt }: Response): void {
    const size = (receipt?.objects ?? []).reduce((sum, object) => sum + object.value.length, value.length);
    if (size > REQUEST_OVERHEAD) [this.received, this.largest] = [this.received + size, Math.max(this.largest, size)];
    if (requestsPerS && maxRequests) [this.least, this.intervalMs] = [Math.floor(MAX_UNDER_WAY_BYTES / Math.min(maxRequests, MAX_UNDER_WAY)), 1000 / requestsPerS];
  }

  /** Returns what the request has taken, which must be given back, or 0 if it must wait. */
  tryTake(demand: Demand): number {
    return this.urgent.size + this.others.size > 0 ? 0 : this.charge(demand);
  }

  /** Waits for room. After 0, the request should go elsewhere. */
  take(demand: Demand, deadline: Deadline): Promise<number> {
    const line = demand.urgent ? this.urgent : this.others;
    const patient = new Deadline((deadline.left * ROOM_PATIENCE) / (ROOM_PATIENCE + 1), deadline.signal);
    return new Promise((resolve, reject) => {
      const leave = () => {
        line.delete(waiter);
        if (this.intervalMs > 1e-6) this.crowdedAt = performance.now(); // with no rate, nothing would pace the retries
        patient.release();
      };
      const waiter: Waiter = { demand, enter: (taken) => (leave(), resolve(taken)) };
      line.add(waiter);
      onAbort(patient.signal, () => {
        leave();
        reject(new UnavailableError("this client has made more calls than its server and token allow in the time", { cause: patient.signal.reason }));
        this.admit();
      });
      this.admit();
    });
  }

  give(taken: number): void {
    this.free += taken;
    this.admit();
  }

  /** Sends those that wait elsewhere. */
  close(): void {
    for (const waiter of [...this.urgent, ...this.others]) waiter.enter(0);
    clearTimeout(this.timer);
    this.timer = undefined;
  }

  /**
   * For a read that has been refused, given what `received` was as it was sent. If it came behind large answers, the server had no room
   * for its own, which the client couldn't know of. The result is then what to allow for that next time, and otherwise 0.
   */
  answerBytes(before: number): number {
    return this.received - before < CROWDING_BYTES ? 0 : this.largest;
  }

  private charge({ bytes, requests }: Demand): number {
    const [now, taken] = [performance.now(), Math.min(Math.max(this.least, bytes + REQUEST_OVERHEAD), MAX_UNDER_WAY_BYTES)];
    if (taken > this.free || this.paidAt - now > BURST_TIME_MS) return 0;
    this.free -= taken;
    this.paidAt = Math.max(this.paidAt, now) + requests * this.intervalMs;
    return taken;
  }

  private admit(): void {
    for (const line of [this.urgent, this.others]) {
      for (const waiter of line) {
        const early = this.paidAt - performance.now() - BURST_TIME_MS;
        const taken = this.charge(waiter.demand);
        if (!taken && early > 0) this.timer ??= setTimeout(() => ((this.timer = undefined), this.admit()), early);
        if (!taken) return;
        waiter.enter(taken);
      }
    }
  }
}
