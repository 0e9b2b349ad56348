import type { Entry } from "./entry.js";

/** Every failure of a call. After an abort, `cause` is the signal's reason. */
export abstract class TheseusError extends Error {
  abstract readonly code: "unavailable" | "unknown" | "invalid" | "unauthenticated" | "denied" | "full" | "no_such_space" | "condition_failed" | "not_a_number" | "overflow" | "trimmed" | "log_gone";
  /** The step that a transaction failed at, if it was one step's fault. Its `index` starts at 0. */
  declare readonly step?: { index: number; name: string };
}

/** The operation was not applied and never will be. It is safe to try again. */
export class UnavailableError extends TheseusError {
  override readonly name = "UnavailableError";
  readonly code = "unavailable";
}

/**
 * A write may have been applied, or may yet be. Repeating it could bring the
 * value back after a newer one has been seen.
 */
export class UnknownOutcomeError extends TheseusError {
  override readonly name = "UnknownOutcomeError";
  readonly code = "unknown";
}

/** The request was refused and always will be. */
export class InvalidError extends TheseusError {
  override readonly name = "InvalidError";
  readonly code = "invalid";
}

/** Not applied: the token is missing, forged or expired. */
export class UnauthenticatedError extends TheseusError {
  override readonly name = "UnauthenticatedError";
  readonly code = "unauthenticated";
}

/** Not applied: the token doesn't grant this. */
export class DeniedError extends TheseusError {
  override readonly name = "DeniedError";
  readonly code = "denied";
}

/** Not applied: a server has no room for the write. Reads and deletes still work. */
export class FullError extends TheseusError {
  override readonly name = "FullError";
  readonly code = "full";
}

/** Not applied: the cluster has no space of the name that was given to `space`. */
export class NoSuchSpaceError extends TheseusError {
  override readonly name = "NoSuchSpaceError";
  readonly code = "no_such_space";
}

/** Not applied: the write's condition did not hold. `current` is what a read would have returned instead. */
export class ConditionFailedError extends TheseusError {
  override readonly name: string = "ConditionFailedError";
  readonly code = "condition_failed";

  constructor(
    readonly current: Entry | null,
    why = current ? `the object has version ${current.version}` : "there is no such object",
  ) {
    super(`condition failed: ${why}`);
  }
}

/** Not applied: the `Ownership` that it was made through has ended. */
export class NotOwnerError extends ConditionFailedError {
  override readonly name = "NotOwnerError";

  constructor() {
    super(null, "the ownership has ended");
  }
}

/** An add was not applied: the value is not a decimal 64-bit integer. */
export class NotANumberError extends TheseusError {
  override readonly name = "NotANumberError";
  readonly code = "not_a_number";
}

/** An add was not applied: the total would not fit in 64 bits. */
export class OverflowError extends TheseusError {
  override readonly name = "OverflowError";
  readonly code = "overflow";
}

/** A log's next entry has been trimmed, or has expired. The log goes on at `next`. To accept gaps, follow with `skipGaps`. */
export class TrimmedError extends TheseusError {
  override readonly name = "TrimmedError";
  readonly code = "trimmed";

  constructor(readonly next: number) {
    super(`trimmed: the log goes on at entry ${next}, and those before it are gone`);
  }
}

/** The log was deleted while it was followed, or a recovery or a restore may have taken entries from its end. */
export class LogGoneError extends TheseusError {
  override readonly name = "LogGoneError";
  readonly code = "log_gone";
}

/** Whether trying the same again can't help. */
export function isFinal(error: unknown): error is TheseusError {
  return [InvalidError, UnauthenticatedError, DeniedError, FullError, NoSuchSpaceError, TrimmedError, LogGoneError].some((kind) => error instanceof kind);
}

export function describe(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
