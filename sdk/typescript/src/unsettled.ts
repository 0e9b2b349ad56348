import type { Attempts } from "./attempts.js";
import { MAX_UNSETTLED, MAX_UNSETTLED_BYTES } from "./rules.js";
import { Action, type Request } from "./wire.js";

/** It is false for a put that has only a time to live, though that is sent as `Op.Update`. */
export const isUpdate = ({ update }: Request) => !!update && (update.action !== Action.Put || !!update.condition || !!update.keepTtl);

/** Has each name's last write, if that ended as unknown. See "Order" in docs/protocol.md. */
export class Unsettled {
  private readonly writes = new Map<string, { request: Request; attempts: Attempts }>(); // oldest first
  private bytes = 0;

  get(name: string) {
    return this.writes.get(name);
  }

  remember(name: string, request: Request, attempts: Attempts): void {
    this.forget(name);
    this.writes.set(name, { request, attempts });
    this.bytes += request.value?.length ?? 0;
    for (const oldest of this.writes.keys()) {
      if (this.bytes <= MAX_UNSETTLED_BYTES && this.writes.size <= MAX_UNSETTLED) break;
      this.forget(oldest);
    }
  }

  forget(name: string): void {
    this.bytes -= this.writes.get(name)?.request.value?.length ?? 0;
    this.writes.delete(name);
  }
}
