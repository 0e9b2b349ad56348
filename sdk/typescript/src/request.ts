import type { Flight } from "./chain.js";
import type { Gate } from "./gate.js";
import type { SharedRequest } from "./shared.js";
import type { State } from "./state.js";
import type { Deadline } from "./time.js";
import type { Request as WireRequest } from "./wire.js";

/** A call's request, with what the client keeps beside it and doesn't send. */
export interface Request extends WireRequest {
  gate?: Gate;
  flight?: Flight;
  /** It has spent most of its time waiting for its turn, and keeps others waiting. */
  late?: boolean;
  /** Runs the request, if it is an owner's put. */
  owner?: (send: Send, ...call: Parameters<Send>) => ReturnType<Send>;
}

export type Send = (request: Request, deadline: Deadline, shared?: SharedRequest) => Promise<State>;
