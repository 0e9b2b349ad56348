// Puts, adds, appends and an owner's puts needn't wait for their turn behind others of their kind. Such a write is sent at once, and
// names the one before it, and the servers keep their order. The writes still end in turn. See "Chains" in proto/client.proto.
//
// Invariants:
// - A follower gets a second attempt only while it is in doubt. Otherwise it goes back to the queue.
// - A put that has a follower is retried only to learn what it has done. If that is nothing, its follower's fate decides.
import { UnavailableError, UnknownOutcomeError } from "./errors.js";
import { MAX_CHAIN_BYTES } from "./rules.js";
import { Bell } from "./time.js";
import type { Uplink } from "./uplink.js";
import { versionBefore } from "./version.js";
import { blankResponse, type Response, type Retry } from "./wire.js";

/** Ends every call that a request stands for, since any of them could otherwise land after the follower. */
export class FollowedError extends UnavailableError {}

/** A queue's requests under way. The first has the turn. */
export class Chain {
  readonly flights: Flight[] = [];
  /** An attempt has failed, so nothing more follows. */
  broken = false;
  /** The latest deadline of any of its calls. */
  until = 0;
  /** Rings when a request gets its result or the turn. */
  readonly changed = new Bell();

  /** `extend` is called when there may be room for another request. */
  constructor(
    readonly kind: unknown,
    readonly extend: () => void,
    private readonly uplink: Uplink,
  ) {}

  /** Whether a request with so many bytes may follow. */
  hasRoom(bytes: number): boolean {
    const { flights } = this;
    if (!this.uplink.hasRoom(bytes)) return false;
    return !this.broken && flights.length < flights[flights.length - 1].maxChain && flights.reduce((sum, f) => sum + f.bytes, bytes) <= MAX_CHAIN_BYTES;
  }

  /** `leftMs` is how long the request's calls will wait. */
  add(bytes: number, leftMs: number): Flight {
    const flight = new Flight(this, bytes, this.flights[this.flights.length - 1]?.first);
    this.until = Math.max(this.until, performance.now() + leftMs);
    if (this.flights.push(flight) > 1) this.uplink.addFollower(bytes);
    return flight;
  }

  /** Passes the turn on, once the first request has been settled. Returns whether there is another. */
  shift(): boolean {
    const { bytes, began } = this.flights.shift()!;
    if (!this.broken) this.uplink.answered(bytes, performance.now() - began);
    if (this.flights.length > 0) this.uplink.removeFollower(this.flights[0].bytes);
    this.changed.ring();
    return this.flights.length > 0;
  }
}

/** One request of a chain. */
export class Flight {
  readonly began = performance.now();
  /** Its first attempt, once that has been sent. */
  first?: Retry;
  /** At that attempt's server. */
  maxChain = 0;
  private result?: Response | Error;

  /** `after` is the first attempt at its predecessor, until it has landed. */
  constructor(
    private readonly chain: Chain,
    readonly bytes: number,
    private after?: Retry,
  ) {}

  get follows(): boolean {
    return !!this.after;
  }

  /** For how many milliseconds an earlier put may need to know this request's fate, even if its own calls have ended. */
  get neededMs(): number {
    const { chain } = this;
    return chain.kind === "overwrite" && chain.flights.indexOf(this) > 0 ? Math.max(0, chain.until - performance.now()) : 0;
  }

  async whenNotNeeded(then: () => void): Promise<void> {
    while (this.neededMs > 0) await this.chain.changed.wait();
    then();
  }

  /** Completes an attempt. No times of a follower are earlier than its predecessor's. */
  link(retry: Retry, maxChain: number): Retry {
    const { after } = this;
    if (!after) return { ...retry, chained: maxChain > 0 }; // a server with no chains knows the write by another id
    return { ...retry, chained: true, after: after.id, afterBorn: after.born, born: Math.max(retry.born, after.born), until: Math.max(retry.until, after.until) };
  }

  /** Notes that an attempt has its place on a connection. */
  sent(retry: Retry | undefined, maxChain: number): void {
    if (!retry || this.first) return;
    [this.first, this.maxChain] = [retry, maxChain];
    this.chain.extend();
  }

  /** Whether a retry must keep the version of an earlier attempt. It needn't if no follower has done anything. */
  get followed(): boolean {
    return !!this.next && !this.next.didNothing;
  }

  /** Whether it has ended, and neither it nor a later one can have been applied. */
  private get didNothing(): boolean {
    const { result } = this;
    return result instanceof Error && !(result instanceof UnknownOutcomeError) && !(result instanceof FollowedError);
  }

  /** The follower of a put. */
  private get next(): Flight | undefined {
    const { chain } = this;
    return chain.kind === "overwrite" ? chain.flights[chain.flights.indexOf(this) + 1] : undefined;
  }

  /** Is called after an attempt has failed. */
  async mayRetry(inDoubt: boolean, signal: AbortSignal): Promise<boolean> {
    return !(await this.fail(inDoubt, signal)) && (inDoubt || !this.follows);
  }

  /** Takes the result of the request's own attempts, and returns its final result in its turn. */
  async land(own: Response | Error, inDoubt: boolean, signal: AbortSignal): Promise<Response | Error> {
    const result = own instanceof Error ? ((await this.fail(inDoubt, signal)) ?? own) : own;
    [this.result, this.after] = [result, undefined];
    this.chain.changed.ring();
    while (this.chain.flights[0] !== this) await this.chain.changed.wait();
    return result;
  }

  /** Breaks the chain. It returns nothing, unless this is a put that has done nothing and its follower may have. */
  private async fail(inDoubt: boolean, signal: AbortSignal): Promise<Response | Error | undefined> {
    const { chain, next } = this;
    chain.broken = true;
    if (!next || inDoubt) return undefined;
    while (!next.result && !signal.aborted) await chain.changed.wait(signal);
    if (!next.result || (next.result instanceof Error && !next.didNothing)) {
      return new FollowedError("the put could not be sent again, as a later one may have been applied", { cause: signal.reason });
    }
    return next.result instanceof Error ? undefined : { ...blankResponse(), version: versionBefore(next.result.version, -1) };
  }
}
