// A watch is a series of subscriptions, each on one connection. A subscription
// starts with a fresh read and then only goes forward, so all that can overtake
// its events is what this client has learnt by other calls since it began.
// If an event may have been overtaken, the watch subscribes afresh. Waiting for
// the next could starve a client that keeps writing, and can't settle a doubt: an
// object has no version both before its first write and long after a delete.
import { Entry } from "./entry.js";
import { Feed } from "./feed.js";
import type { Version } from "./options.js";
import { Code, type Response } from "./wire.js";

export class Watch extends Feed {
  /** Only the latest event is kept, so a slow loop costs no memory. */
  private pending?: Response;
  /** The version of what was last delivered, or null for an absence. */
  private delivered?: Version | null;

  /** Returns an update if there is one that may be delivered at this instant. */
  take(): { entry: Entry | null; version: Version } | undefined {
    const event = this.pending;
    this.pending = undefined;
    if (!event) return;
    const { version } = event;
    const entry = event.code === Code.OK ? new Entry(event.value, version) : null;
    if ((entry && version) === this.delivered) return;
    if (!this.view.admit({ version, entry })) return void this.cancel();
    this.delivered = entry && version;
    return { entry, version };
  }

  protected begin(): void {
    this.pending = undefined;
  }

  protected receive(event: Response): void {
    this.pending = event;
  }
}
