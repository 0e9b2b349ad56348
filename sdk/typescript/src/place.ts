// The watch of a place is a series of subscriptions, each on one connection. A subscription
// starts with a state that is at least as new as all that the earlier ones delivered, so
// versions never need to be ordered.
import { Entry } from "./entry.js";
import { Feed } from "./feed.js";
import type { Version } from "./options.js";
import type { PlaceEntry, Response } from "./wire.js";

/** Objects by name, with null for one that has been deleted. */
export type Changes = Map<string, Entry | null>;

export class PlaceWatch extends Feed {
  /** The subscription's state, while it is arriving. */
  private state?: Map<string, PlaceEntry>;
  /** The latest of each object that hasn't been taken, so a slow loop costs little memory. Undefined until the first state. */
  private pending?: Changes;
  /** The version of each object that the application knows as present. Undefined until the first state is taken. */
  private shown?: Map<string, Version>;

  /** Returns what is news to the application. Only the first result can be empty. */
  take(): Changes | undefined {
    const { pending } = this;
    if (!pending) return;
    const first = !this.shown;
    const shown = (this.shown ??= new Map());
    this.pending = new Map();
    for (const [name, entry] of pending) {
      if (entry?.version === shown.get(name)) pending.delete(name);
      else if (entry) shown.set(name, entry.version);
      else shown.delete(name);
    }
    return first || pending.size > 0 ? pending : undefined;
  }

  protected begin(): void {
    this.state = new Map();
  }

  protected receive(event: Response): void {
    let entries: Iterable<PlaceEntry> = event.entries ?? [];
    if (this.state) {
      for (const entry of entries) this.state.set(entry.name, entry);
      if (event.more) return;
      // The new state replaces what hasn't been taken. What it lacks has been deleted.
      this.pending = new Map([...(this.shown?.keys() ?? [])].map((name) => [name, null]));
      entries = this.state.values();
      this.state = undefined;
    }
    for (const { name, deleted, value, version } of entries) {
      if (deleted && !this.shown?.has(name)) this.pending?.delete(name);
      else this.pending?.set(name, deleted ? null : new Entry(value, version));
    }
  }
}
