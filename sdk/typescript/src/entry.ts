import type { Version } from "./options.js";

abstract class Stored {
  constructor(readonly value: Uint8Array) {}

  /** The value, read as UTF-8. */
  text(): string {
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(this.value); // which keeps a leading U+FEFF
  }

  /** The value, parsed as JSON. */
  json<T = unknown>(): T {
    return JSON.parse(new TextDecoder().decode(this.value)) as T;
  }
}

/** An object as it was read. */
export class Entry extends Stored {
  constructor(
    value: Uint8Array,
    readonly version: Version,
    /** About when the servers will delete the object, by `Date.now()`. It is null if the object doesn't expire, and in a watch. */
    readonly expiresAt: number | null = null,
  ) {
    super(value);
  }

  /** The time that the object has left, which is at least 1; or null as for `expiresAt`. */
  get ttlMs(): number | null {
    return this.expiresAt && Math.max(1, this.expiresAt - Date.now());
  }
}

/** One entry of a log. The first has the number 1. The servers set all of it but its value. */
export class LogEntry extends Stored {
  constructor(
    value: Uint8Array,
    readonly number: number,
    /** The subject of the token that appended it; empty in a cluster without credentials. */
    readonly writer: string,
    /** When it was appended, by the cluster's clock, in the units of `Date.now()`. */
    readonly time: number,
  ) {
    super(value);
  }
}
