import { UnavailableError } from "./errors.js";
import { CARRY_TIME_MS, LARGE_BYTES, MIN_THROTTLE_BYTES, THROTTLE_TIME_MS } from "./rules.js";
import { Code, type Response } from "./wire.js";

/** False for a server that is sending its clients away, as their calls will soon go elsewhere. */
export const isOverloaded = (response?: Response): boolean => !!response?.overloaded && !response.notReady;

/**
 * Fails a connection's excess of large writes in the client, while its server says that it is overloaded. A server must read
 * a write to refuse it, so otherwise the excess could wait in sockets until its deadlines. See "Pacing" in docs/protocol.md.
 */
export class Throttle {
  private underWay = 0;
  /** The bytes applied, which fade with `CARRY_TIME_MS`. */
  private carried = 0;
  private at = 0;
  private until = 0;

  /** Throws unless an attempt with so many bytes of values may be sent. A write in doubt always may, since it can no longer fail cleanly. */
  check(bytes: number, inDoubt: boolean, now = performance.now()): void {
    if (bytes <= LARGE_BYTES || inDoubt || now >= this.until) return;
    this.fade(now);
    if (this.underWay >= Math.max(MIN_THROTTLE_BYTES, this.carried)) throw new UnavailableError("the server is overloaded, so the write was not sent; slow down");
  }

  /** `end` must follow. */
  begin(bytes: number): void {
    if (bytes > LARGE_BYTES) this.underWay += bytes;
  }

  /** Takes the attempt's answer, if it had one. */
  end(bytes: number, response?: Response, now = performance.now()): void {
    if (bytes <= LARGE_BYTES) return;
    this.fade(now);
    this.underWay -= bytes;
    if (isOverloaded(response)) this.until = now + THROTTLE_TIME_MS;
    else if (response && response.code !== Code.Unavailable && response.code !== Code.Unknown) this.carried += bytes;
  }

  private fade(now: number): void {
    [this.carried, this.at] = [this.carried * Math.exp((this.at - now) / CARRY_TIME_MS), now];
  }
}
