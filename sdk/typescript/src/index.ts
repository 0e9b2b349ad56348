export { Client, connect } from "./client.js";
export { Entry, LogEntry } from "./entry.js";
export {
  ConditionFailedError, DeniedError, FullError, InvalidError, NotANumberError, NotOwnerError, OverflowError,
  TheseusError, UnauthenticatedError, UnavailableError, UnknownOutcomeError, NoSuchSpaceError, LogGoneError, TrimmedError,
} from "./errors.js";
export { MAX_NAME, MAX_VALUE } from "./rules.js";
export { OWNER_SUFFIX, type Ownership } from "./own.js";
export type * from "./options.js";
export type { LogPage } from "./log.js";
export type { Changes } from "./place.js";
export type { Committed, Step } from "./steps.js";
