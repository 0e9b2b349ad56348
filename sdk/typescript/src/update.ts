// Checks the arguments of writes, and turns them into requests.
import { InvalidError } from "./errors.js";
import type { Bounds, PutOptions, Value } from "./options.js";
import { MAX_TTL_MS, MAX_VALUE } from "./rules.js";
import { Action, Condition, Op, type Request } from "./wire.js";

/** Makes a plain put or delete if it can, since that needs no agreement among the servers. */
export function writeRequest(action: Action, options: PutOptions & Bounds, delta?: bigint): Request {
  const { ifVersion: match, ttlMs, keepTtl } = options;
  // `ifVersion: entry?.version` must not turn into a plain write when there is no entry.
  const conditions = [
    ...("ifVersion" in options ? [Condition.Version] : []),
    ...(options.ifAbsent ? [Condition.Absent] : []),
    ...(options.ifPresent ? [Condition.Present] : []),
  ];
  if (conditions.length > 1) throw new InvalidError("a write can have only one condition");
  const [condition = Condition.None] = conditions;
  if (condition === Condition.Version && !(typeof match === "string" && /^([0-9a-f]{2}){1,128}$/.test(match))) {
    throw new InvalidError("ifVersion is not a version given by a read or write");
  }
  if (ttlMs !== undefined && !(ttlMs >= 1 && ttlMs <= MAX_TTL_MS)) throw new InvalidError(`a time to live is from a millisecond to 100 years, not ${ttlMs} ms`);
  if (ttlMs && keepTtl) throw new InvalidError("a put can't both set a time to live and keep the old one");
  const bounds = "min" in options || "max" in options ? boundsOf(action, options) : undefined;
  if (action <= Action.Delete && !condition && !ttlMs && !keepTtl) return { op: action === Action.Put ? Op.Put : Op.Delete };
  return { op: Op.Update, update: { action, condition, match, delta, ttlMs: ttlMs && Math.ceil(ttlMs), keepTtl, bounds } };
}

function boundsOf(action: Action, options: Bounds): [min: bigint, max: bigint] {
  if (action !== Action.Add) throw new InvalidError("only an add takes min and max");
  const min = "min" in options ? toInt64("min", options.min!) : -(2n ** 63n);
  const max = "max" in options ? toInt64("max", options.max!) : 2n ** 63n - 1n;
  if (min > max) throw new InvalidError(`no total is both at least ${min} and at most ${max}`);
  return [min, max];
}

export function toInt64(what: string, n: number | bigint): bigint {
  if (typeof n === "bigint" ? BigInt.asIntN(64, n) === n : Number.isSafeInteger(n)) return BigInt(n);
  throw new InvalidError(`${what} is a whole number that fits in 64 bits, not ${n}`);
}

export function atLeast(least: number, option: string, n: number): number {
  if (Number.isSafeInteger(n) && n >= least) return n;
  throw new InvalidError(`${option} is a whole number from ${least} up, not ${typeof n === "number" ? n : `a ${typeof n}`}`);
}

export function encodeValue(value: Value): Uint8Array {
  let bytes: Uint8Array;
  if (typeof value === "string") bytes = new TextEncoder().encode(value);
  else if (ArrayBuffer.isView(value)) bytes = new Uint8Array(value.buffer, value.byteOffset, value.byteLength).slice();
  else if (value instanceof ArrayBuffer) bytes = new Uint8Array(value.slice(0));
  else throw new InvalidError("a value is a string or bytes; for anything else, use JSON.stringify");
  if (bytes.length > MAX_VALUE) throw new InvalidError(`a value is at most ${MAX_VALUE} bytes, not ${bytes.length}`);
  return bytes;
}
