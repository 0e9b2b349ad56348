import type { Attempts } from "./attempts.js";
import { MAX_UNSETTLED, MAX_UNSETTLED_BYTES } from "./rules.js";
import { Action, type Request } from "./wire.js";

/** It is false for a put that has only a time to live, though that is sent as `Op.Update`. */
export const isUpdate = ({ update }: Request) => !!update && (update.action !== Action.Put || !!update.condition || !!update.keepTtl);

interface UnknownWrite {
  request: Request;
  attempts: Attempts;
  /** The update before this one in its chain, if that is unknown too. Whatever settles a put settles those before it. */
  before?: UnknownWrite;
  /** Of its value and those before it. */
  bytes: number;
}

/** Has each name's last writes, if those ended as unknown. See "Order" in docs/protocol.md. */
export class Unsettled {
  private readonly writes = new Map<string, UnknownWrite>(); // oldest first
  private bytes = 0;

  get(name: string): UnknownWrite | undefined {
    return this.writes.get(name);
  }

  remember(name: string, request: Request, attempts: Attempts): void {
    const before = isUpdate(request) ? this.get(name) : undefined;
    this.set(name, { request, attempts, before, bytes: (request.value?.length ?? 0) + (before?.bytes ?? 0) });
    for (const oldest of this.writes.keys()) {
      if (this.bytes <= MAX_UNSETTLED_BYTES && this.writes.size <= MAX_UNSETTLED) break;
      this.set(oldest, undefined);
    }
  }

  set(name: string, write: UnknownWrite | undefined): void {
    this.bytes += (write?.bytes ?? 0) - (this.get(name)?.bytes ?? 0);
    this.writes.delete(name);
    if (write) this.writes.set(name, write);
  }
}
