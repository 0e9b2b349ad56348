import { MAX_DIAL_TIMEOUT_MS, MIN_DIAL_TIMEOUT_MS } from "./rules.js";

/**
 * The addresses that a race has yet to try. One that is no advised server's own may be a load balancer's,
 * and lead to another server each time. So while its hellos go unanswered, it is tried again after the others.
 */
export class Lineup {
  private again: string[] = [];
  private until = performance.now() + MAX_DIAL_TIMEOUT_MS;

  constructor(
    private readonly fresh: string[],
    private readonly advised: string[],
  ) {}

  take(): string | undefined {
    const url = this.fresh.shift() ?? (performance.now() < this.until ? this.again.shift() : undefined);
    if (url && !this.advised.includes(url)) this.again.push(url);
    return url;
  }

  /** Drops an address that has refused an attempt, rather than left it unanswered. */
  failed(url: string, tookMs: number): void {
    if (tookMs < MIN_DIAL_TIMEOUT_MS / 2) this.again = this.again.filter((other) => other !== url);
  }

  /** Ends the repeats, which would keep the client from a server that it can fall back on. */
  answered(): void {
    this.until = 0;
  }
}
