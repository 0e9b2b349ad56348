import { Entry } from "./entry.js";
import { ConditionFailedError, NotANumberError, OverflowError, type TheseusError, UnknownOutcomeError } from "./errors.js";
import type { Version } from "./options.js";
import { Action, Code, Op, type Request, type Response } from "./wire.js";

/** What a call found, or left behind. */
export interface State {
  version: Version;
  entry: Entry | null;
  /** No more than the version is known. */
  partial?: boolean;
  /** The servers decided that the update changes nothing. */
  verdict?: TheseusError;
  /** Of the entries that appends have made. Their state says nothing of the object of that name. */
  numbers?: number[];
  /** When its request was sent and answered, if it is a server's own answer. The call may have waited before and after. */
  asked?: number;
  answered?: number;
}

export const expiry = (from: number, ttlMs?: number): number | null => (ttlMs ? from + ttlMs : null);

/** In a queue, only appends have steps, since other transactions send their own requests. */
export const isAppend = (request: Request): boolean => !!request.steps;

/** `askedAt` and `madeAt` date the request and the answer. A write's own time to live began no sooner than the first. */
export function stateOf(request: Request, { code, version, value, ttlMs, found, error, receipt }: Response, askedAt = Date.now(), madeAt = askedAt): State {
  if (isAppend(request)) {
    if (receipt?.totals.length !== request.steps!.length) throw new UnknownOutcomeError("the answer lacks the entries' numbers");
    return { version: "", entry: null, partial: true, numbers: receipt.totals.map(Number) };
  }
  const entry = new Entry(value, version, expiry(madeAt, ttlMs));
  switch (code) {
    case Code.NotFound:
      return { version, entry: null };
    case Code.Unchanged:
      return { version: request.known ?? "", entry: null, partial: true };
    case Code.ConditionFailed:
      return { version, entry: found ? entry : null, verdict: new ConditionFailedError(found ? entry : null) };
    case Code.NotANumber:
    case Code.Overflow:
      return { version, entry: null, partial: true, verdict: new (code === Code.Overflow ? OverflowError : NotANumberError)(error) };
  }
  if (request.update?.action === Action.Add && !/^-?\d{1,19}$/.test(entry.text())) throw new UnknownOutcomeError("the server answered an add without a total");
  return request.op === Op.Get ? { version, entry } : leftBy(request, version, value, entry.expiresAt, askedAt);
}

/** The state after a write. `total` counts only for an add, and `keptExpiry` only for a write that keeps the expiry. */
export function leftBy({ op, value, update }: Request, version: Version, total: Uint8Array, keptExpiry: number | null, askedAt = Date.now()): State {
  const isAdd = update?.action === Action.Add;
  const entry = new Entry(isAdd ? total : (value ?? new Uint8Array()), version, isAdd || update?.keepTtl ? keptExpiry : expiry(askedAt, update?.ttlMs));
  return { version, entry: op === Op.Delete || update?.action === Action.Delete ? null : entry, partial: !version || update?.action === Action.Expire };
}

/** The application may change the bytes that it is given. */
export function copy({ version, entry, partial }: State): State {
  return { version, partial, entry: entry && new Entry(entry.value.slice(), version, entry.expiresAt) };
}

export const isAbsent = (state: State): boolean => !state.entry && !state.partial;
