import type { Flight } from "./chain.js";
import { UnavailableError } from "./errors.js";

/** The end of a shared request that must be made anew. */
export const OUTDATED = /* @__PURE__ */ new UnavailableError("a call that the request stood for has ended");

/**
 * The request of merged writes, which may outlive some of them. It keeps the rule that a call which has ended is never
 * sent. Once one has, the request goes out again only to settle an attempt that is in doubt. Otherwise it fails with `OUTDATED`.
 */
export class SharedRequest {
  /** An attempt is under way, in doubt or applied. */
  sent = false;
  private outdated = false;
  private readonly life = new AbortController();
  /** Aborts when no write waits any more. */
  readonly signal = this.life.signal;

  constructor(
    private writes: number,
    private readonly flight?: Flight,
  ) {}

  /** Is for a write that gives up. */
  leave(): void {
    this.outdated = true;
    if (--this.writes === 0) this.end();
  }

  private end(): void {
    if (this.flight) void this.flight.whenNotNeeded(() => this.life.abort());
    else this.life.abort();
  }

  /** Throws unless an attempt may be made. */
  begin(inDoubt: boolean): void {
    this.sent = inDoubt || !this.outdated;
    if (!this.sent) throw OUTDATED;
  }

  /** Notes that an attempt has ended without success. */
  failed(inDoubt: boolean): void {
    this.sent = inDoubt;
  }
}
