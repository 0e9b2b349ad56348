// Invariant: a connection is never shown a token that was asked for earlier than one that it has been shown.
import type { Connection, Outcome } from "./connection.js";
import { MIN_RENEWAL_MS } from "./rules.js";
import { Bell, Deadline, jitter, within } from "./time.js";
import { type Hello, Op } from "./wire.js";

const MAX_WAIT_MS = 24 * 3600_000;

/** One answer of the token source. */
export interface Token {
  text: string;
  /** Rises with each time that the source is asked. */
  serial: number;
}

/** Keeps one connection's token fresh. */
export class Renewal {
  private ends: number;
  private readonly renewed = new Bell();

  constructor(
    private readonly connection: Connection,
    private readonly hello: Hello,
    private serial: number,
    life: number,
  ) {
    this.ends = Date.now() + life;
  }

  /** Sends a token, behind which the server holds later requests. If a later one has been sent, it only pings. */
  async present({ text, serial }: Token, signal?: AbortSignal): Promise<Outcome> {
    if (serial < this.serial) return this.connection.roundTrip({ op: Op.Ping }, signal);
    this.serial = serial;
    const answer = this.connection.roundTrip({ op: Op.Auth, hello: { ...this.hello, token: text } });
    const noted = answer.then((outcome) => {
      if (outcome.response?.tokenLifeMs) {
        this.ends = Date.now() + outcome.response.tokenLifeMs;
        this.renewed.ring();
      }
      return outcome;
    });
    return signal ? within(signal, noted).catch(() => ({ why: "no answer came in time", maybeApplied: true })) : noted;
  }

  /**
   * Replaces the token when about half of its time has gone, so that the connection's watches carry on.
   * If that fails, the server says goodbye in the end, and the client connects again.
   */
  async keep(source: (signal: AbortSignal) => Promise<Token | undefined>): Promise<void> {
    const { connection } = this;
    for (let left; (left = this.ends - Date.now()) > 0 && !connection.retired; ) {
      const due = new Deadline(Math.min(Math.max(left / 2 + jitter(left / 8), MIN_RENEWAL_MS), MAX_WAIT_MS), connection.signal);
      await this.renewed.wait(due.signal).finally(due.release);
      const token = due.signal.aborted && !connection.retired && (await source(connection.signal));
      if (token) await this.present(token);
    }
  }
}
