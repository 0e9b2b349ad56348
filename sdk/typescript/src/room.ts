import { UnavailableError } from "./errors.js";
import { BURST_TIME_MS, MAX_UNDER_WAY, MAX_UNDER_WAY_BYTES, REQUEST_OVERHEAD, ROOM_PATIENCE } from "./rules.js";
import { Deadline, onAbort } from "./time.js";
import { type Request, type Response, sizeOf } from "./wire.js";

interface Waiter {
  request: Request;
  enter(taken: number): void;
}

/** Keeps a connection's requests within its server's limits. The rest wait, first come first served. See "Pacing" in docs/protocol.md. */
export class Room {
  /** When a request last stopped waiting. A refusal of one that is older may be for a limit that the hello doesn't tell, and no sign of overload. */
  crowdedAt = -Infinity;
  private free: number = MAX_UNDER_WAY_BYTES;
  /** That a request takes, which bounds their number. */
  private least = Math.floor(MAX_UNDER_WAY_BYTES / MAX_UNDER_WAY);
  /** Between requests, at the token's rate. */
  private intervalMs = 0;
  /** When that rate will have paid for those so far. */
  private paidAt = 0;
  private readonly waiting = new Set<Waiter>();
  private timer?: ReturnType<typeof setTimeout>;

  /** Takes any limits that a response has. */
  note({ requestsPerS, maxRequests }: Response): void {
    if (requestsPerS && maxRequests) [this.least, this.intervalMs] = [Math.floor(MAX_UNDER_WAY_BYTES / Math.min(maxRequests, MAX_UNDER_WAY)), 1000 / requestsPerS];
  }

  /** Returns what the request has taken, which must be given back, or 0 if it must wait. */
  tryTake(request: Request): number {
    return this.waiting.size > 0 ? 0 : this.charge(request);
  }

  /** Waits for room. After 0, the request should go elsewhere. */
  take(request: Request, deadline: Deadline): Promise<number> {
    const patient = new Deadline((deadline.left * ROOM_PATIENCE) / (ROOM_PATIENCE + 1), deadline.signal);
    return new Promise((resolve, reject) => {
      const leave = () => {
        this.waiting.delete(waiter);
        if (this.intervalMs > 1e-6) this.crowdedAt = performance.now(); // with no rate, nothing would pace the retries
        patient.release();
      };
      const waiter: Waiter = { request, enter: (taken) => (leave(), resolve(taken)) };
      this.waiting.add(waiter);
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
    for (const waiter of this.waiting) waiter.enter(0);
    clearTimeout(this.timer);
    this.timer = undefined;
  }

  private charge(request: Request): number {
    const [now, taken] = [performance.now(), Math.min(Math.max(this.least, sizeOf(request) + REQUEST_OVERHEAD), MAX_UNDER_WAY_BYTES)];
    if (taken > this.free || this.paidAt - now > BURST_TIME_MS) return 0;
    this.free -= taken;
    this.paidAt = Math.max(this.paidAt, now) + (1 + (request.steps?.length ?? 0)) * this.intervalMs;
    return taken;
  }

  private admit(): void {
    for (const waiter of this.waiting) {
      const early = this.paidAt - performance.now() - BURST_TIME_MS;
      const taken = this.charge(waiter.request);
      if (!taken && early > 0) this.timer ??= setTimeout(() => ((this.timer = undefined), this.admit()), early);
      if (!taken) return;
      waiter.enter(taken);
    }
  }
}
