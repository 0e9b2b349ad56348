// The following of a log is a series of subscriptions, each of which starts after the last entry that has arrived.
import { LogEntry } from "./entry.js";
import { InvalidError } from "./errors.js";
import { Feed } from "./feed.js";
import { encodeName, qualify, splitName } from "./name.js";
import type { FollowOptions, Retention } from "./options.js";
import { LOG_ENTRY_BYTES, MAX_LOG_NAME, MAX_UNTAKEN_LOG_BYTES } from "./rules.js";
import type { Steering } from "./steering.js";
import { atLeast } from "./update.js";
import type { LogRange, Op, Request, Response, WireLogPage } from "./wire.js";

/** A run of entries with no gap, and how much their log keeps. */
export interface LogPage extends Retention {
  entries: LogEntry[];
  /** The number of the log's newest entry, or 0 if it has had none. */
  last: number;
}

/** In place of a number, it starts at the oldest entry that is kept. */
const OLDEST = -1;

export function encodeLogName(head: string, log: string): Uint8Array {
  const name = encodeName(qualify(head, log));
  const [, plain] = splitName(name);
  if (plain.length > MAX_LOG_NAME) throw new InvalidError(`a log's name is 1 to ${MAX_LOG_NAME} bytes, not ${plain.length}`);
  if (plain.includes(0)) throw new InvalidError("a log's name can't have a zero byte");
  return name;
}

export function logRequest(op: Op, head: string, log: string, options: FollowOptions): Request {
  // To ignore a bare number would give the caller entries that it has had.
  if (typeof options !== "object") throw new InvalidError(`the number to start after is an option, as in { after: ${String(options)} }`);
  const { after, last, skipGaps } = options;
  const fromEnd = last !== undefined;
  if (fromEnd && after !== undefined) throw new InvalidError("a log is read either after a number, or from its last entries");
  const number = fromEnd ? atLeast(0, "last", last) : after === undefined ? OLDEST : atLeast(0, "after", after);
  return { op, name: encodeLogName(head, log), log: { after: number, id: 0n, skipGaps, fromEnd } };
}

export function entriesOf({ first, entries }: WireLogPage): LogEntry[] {
  return entries.map(({ value, writer, time }, i) => new LogEntry(value, first + i, writer, Math.floor(time / 1000)));
}

export class Follower extends Feed<LogEntry[]> {
  private at: LogRange;
  private untaken: LogEntry[] = [];
  private bytes = 0;
  /** Of the run that the application is still going through. */
  private bytesInHand = 0;

  constructor(steering: Steering, request: Request, signal: AbortSignal) {
    super(steering, request, signal);
    this.at = request.log!;
  }

  async *entries(): AsyncGenerator<LogEntry, void, void> {
    for await (const run of this.yieldAll()) {
      for (const entry of run) if (!this.over) yield entry;
      this.bytesInHand = 0;
    }
  }

  take(): LogEntry[] {
    this.bytesInHand = this.bytes;
    this.bytes = 0;
    return this.untaken.splice(0);
  }

  protected gather() {
    return this.untaken.length > 0 ? () => true : undefined;
  }

  protected begin() {
    return { log: this.at };
  }

  protected receive({ log: page }: Response): void {
    const { after, skipGaps, fromEnd } = this.at;
    if (!page || !(fromEnd || after === OLDEST || page.first === after + 1 || (skipGaps && page.first > after))) return this.cancel();
    this.at = { after: page.first - 1 + page.entries.length, id: page.id, skipGaps };
    for (const entry of entriesOf(page)) {
      this.untaken.push(entry);
      this.bytes += entry.value.length + entry.writer.length + LOG_ENTRY_BYTES;
    }
    if (this.bytes + this.bytesInHand > MAX_UNTAKEN_LOG_BYTES) this.cancel(); // until the application is back
  }
}
