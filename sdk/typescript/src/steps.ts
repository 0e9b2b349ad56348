// Checks the steps of a transaction, and turns them into a request.
import { checksum } from "./checksum.js";
import { InvalidError, TheseusError } from "./errors.js";
import { encodeLogName } from "./log.js";
import { decodeName, encodeName, qualify, splitName } from "./name.js";
import type { Bounds, CallOptions, ConditionOptions, PutOptions, Retention, Value, Version } from "./options.js";
import { MAX_TRANSACTION_BYTES, MAX_TRANSACTION_NAMES, MAX_TRANSACTION_STEPS } from "./rules.js";
import { atLeast, encodeValue, toInt64, writeRequest } from "./update.js";
import { Action, Condition, isOnLog, Op, type Request, type WireStep } from "./wire.js";

type StepCondition = Omit<ConditionOptions, keyof CallOptions>;

/**
 * One part of a transaction. Each does what the call of that name does, and sees what the steps
 * before it did. A check changes nothing, and needs a condition.
 */
export type Step<Delta extends number | bigint = number> =
  | ({ op: "check"; name: string } & StepCondition)
  | ({ op: "put"; name: string; value: Value; ttlMs?: number; keepTtl?: boolean } & StepCondition)
  | ({ op: "delete"; name: string } & StepCondition)
  | ({ op: "add"; name: string; delta: Delta; ttlMs?: number } & StepCondition & Bounds)
  | { op: "append"; name: string; value: Value }
  | ({ op: "retain"; name: string } & Retention)
  | { op: "trim"; name: string; through: number }
  | { op: "deleteLog"; name: string };

/** The result of a transaction. */
export interface Committed<Delta extends number | bigint = number> {
  /** Of every object that it wrote. */
  version: Version;
  /** The totals of its adds and the numbers of its appends, in order. They are bigints if any delta is one. */
  totals: (Delta extends bigint ? bigint : number)[];
}

const CONDITIONS = ["ifVersion", "ifAbsent", "ifPresent"];
const KINDS = /* @__PURE__ */ new Map<string, { action: Action; fields: string[] }>([
  ["check", { action: Action.Check, fields: CONDITIONS }],
  ["put", { action: Action.Put, fields: [...CONDITIONS, "value", "ttlMs", "keepTtl"] }],
  ["delete", { action: Action.Delete, fields: CONDITIONS }],
  ["add", { action: Action.Add, fields: [...CONDITIONS, "delta", "ttlMs", "min", "max"] }],
  ["append", { action: Action.Append, fields: ["value"] }],
  ["retain", { action: Action.Retain, fields: ["keep", "ttlMs"] }],
  ["trim", { action: Action.Trim, fields: ["through"] }],
  ["deleteLog", { action: Action.DeleteLog, fields: [] }],
]);

/** The first `hidden` steps are not the application's own, so an error doesn't count them. */
export function commitRequest(head: string, steps: readonly Step<number | bigint>[], hidden: number): Request {
  return checked(Op.Commit, listOf(steps, "steps").map((step, i) => {
    try {
      return encodeStep(head, step);
    } catch (error) {
      throw error instanceof TheseusError ? blame(error, i - hidden, String(step?.name)) : error;
    }
  }));
}

export function appendRequest(head: string, name: string, value: Value, { signal: _signal, timeoutMs: _timeoutMs, ...own }: CallOptions): Request {
  return checked(Op.Commit, [encodeStep(head, { ...own, op: "append", name, value })]);
}

export function snapshotRequest(head: string, names: readonly string[]): Request {
  return checked(Op.Snapshot, [...new Set(names)].map((name) => ({ name: encodeName(qualify(head, name)) })));
}

/** Makes an error say which step it is about. */
export function blame(error: TheseusError, index: number, name: string): TheseusError {
  const message = `step ${index}, on ${quote(name)}: ${error.message}`;
  return Object.assign(error, { step: { index, name }, stack: error.stack?.replace(error.message, () => message), message });
}

export function listOf<T>(items: readonly T[], what: string): T[] {
  if (!Array.isArray(items)) throw new InvalidError(`a transaction's ${what} must be in an array`);
  if (items.length > 0 && items.length <= MAX_TRANSACTION_STEPS) return [...items] as T[];
  throw new InvalidError(`a transaction has 1 to ${MAX_TRANSACTION_STEPS} steps on up to ${MAX_TRANSACTION_NAMES} names, not ${items.length} ${what}`);
}

function encodeStep(head: string, step: Step<number | bigint>): WireStep {
  const kind = KINDS.get(step?.op);
  if (!kind) throw new InvalidError(`a step's op is one of ${[...KINDS.keys()].join(", ")}; not ${step?.op}`);
  // A misspelt condition must not turn into a write without one.
  const stray = Object.keys(step).find((field) => field !== "op" && field !== "name" && !kind.fields.includes(field));
  if (stray) throw new InvalidError(`${step.op} takes no ${quote(stray)}`);
  const { action } = kind;
  const { update = { action, condition: Condition.None } } = writeRequest(action, step as PutOptions, step.op === "add" ? toInt64("a delta", step.delta) : undefined);
  if (step.op === "check" && !update.condition) throw new InvalidError("a check needs a condition");
  const value = step.op === "put" || step.op === "append" ? encodeValue(step.value) : undefined;
  const keep = step.op === "retain" && step.keep !== undefined ? atLeast(1, "keep", step.keep) : 0;
  const through = step.op === "trim" ? atLeast(0, "through", step.through) : 0;
  const name = isOnLog(action) ? encodeLogName(head, step.name) : encodeName(qualify(head, step.name));
  return { name, update, value, sum: value && checksum(value), keep, through };
}

/** A server would refuse these too, but it hangs up on a frame that is far too large. */
function checked(op: Op, steps: WireStep[]): Request {
  const sizes = new Map(steps.map(({ name }) => splitName(name)[1]).map((plain) => [decodeName(plain), plain.length]));
  const bytes = [...sizes.values(), ...steps.map(({ value }) => value?.length ?? 0)].reduce((sum, size) => sum + size);
  if (sizes.size > MAX_TRANSACTION_NAMES || bytes > MAX_TRANSACTION_BYTES) {
    throw new InvalidError(`a transaction has at most ${MAX_TRANSACTION_NAMES} names and ${MAX_TRANSACTION_BYTES} bytes, not ${sizes.size} and ${bytes}`);
  }
  return { op, name: steps[0].name, steps };
}

const quote = (text: string): string => JSON.stringify(text.slice(0, 80));
