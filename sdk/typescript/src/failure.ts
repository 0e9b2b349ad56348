import { checksum } from "./checksum.js";
import { DeniedError, FullError, InvalidError, LogGoneError, type TheseusError, TrimmedError, UnauthenticatedError, UnavailableError, UnknownOutcomeError, NoSuchSpaceError } from "./errors.js";
import { Code, isWrite, Op, type Request, type Response } from "./wire.js";

/** Returns what went wrong, if a response says that anything did. */
export function failure(request: Request, response: Response): TheseusError | undefined {
  switch (response.code) {
    case Code.OK: {
      if (request.op === Op.Update && response.value.length > 0 && checksum(response.value) !== response.sum) {
        return new UnknownOutcomeError("the total was damaged on its way here");
      }
      const objects = (response.receipt?.objects ?? response.entries)?.filter((e) => !e.deleted);
      const values = request.op === Op.Get || request.op === Op.Watch ? [response] : (objects ?? response.log?.entries ?? []);
      const damaged = values.some(({ value, sum }) => checksum(value) !== sum);
      return damaged ? new UnavailableError("the value was damaged on its way here") : undefined;
    }
    case Code.ConditionFailed:
      return response.found && checksum(response.value) !== response.sum ? new UnavailableError("the value was damaged on its way here") : undefined;
    // The servers' verdict on an update is an answer. It covers attempts that went unanswered too.
    case Code.NotANumber:
    case Code.Overflow:
    case Code.NotFound:
    case Code.Unchanged:
      return undefined;
    case Code.Invalid:
      if (response.trimmedNext) return new TrimmedError(response.trimmedNext);
      if (response.logGone) return new LogGoneError(response.error);
      return new (response.full ? FullError : response.noSuchSpace ? NoSuchSpaceError : InvalidError)(response.error);
    case Code.Unauthenticated:
      return new UnauthenticatedError(response.error);
    case Code.Denied:
      return new DeniedError(response.error);
    case Code.Unavailable:
      return new UnavailableError(response.error);
    default:
      return isWrite(request) ? new UnknownOutcomeError(response.error) : new UnavailableError(response.error);
  }
}
