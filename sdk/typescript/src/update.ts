// Checks the arguments of writes, and turns them into requests.
import { InvalidError } from "./errors.js";
import type { PutOptions, Value } from "./options.js";
import { MAX_TTL_MS, MAX_VALUE } from "./rules.js";
import { Action, Condition, Op, type Request } from "./wire.js";

/** Makes a plain put or delete if it can, since that needs no agreement among the servers. */
export function writeRequest(action: Action, options: PutOptions, delta?: bigint): Request {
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
  if (action <= Action.Delete && !condition && !ttlMs && !keepTtl) return { op: action === Action.Put ? Op.Put : Op.Delete };
  return { op: Op.Update, update: { action, condition, match, delta, ttlMs: ttlMs && Math.ceil(ttlMs), keepTtl } };
}

export function toDelta(delta: number | bigint): bigint {
  if (typeof delta === "bigint" ? BigInt.asIntN(64, delta) === delta : Number.isSafeInteger(delta)) return BigInt(delta);
  throw new InvalidError(`a delta is a whole number that fits in 64 bits, not ${delta}`);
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
