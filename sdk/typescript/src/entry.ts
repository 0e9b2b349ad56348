import type { Version } from "./options.js";

/** An object as it was read. */
export class Entry {
  constructor(
    readonly value: Uint8Array,
    readonly version: Version,
    /** About when the servers will delete the object, by `Date.now()`. It is null if the object doesn't expire, and in a watch. */
    readonly expiresAt: number | null = null,
  ) {}

  /** The time that the object has left, which is at least 1; or null as for `expiresAt`. */
  get ttlMs(): number | null {
    return this.expiresAt && Math.max(1, this.expiresAt - Date.now());
  }

  /** The value, read as UTF-8. */
  text(): string {
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(this.value); // which keeps a leading U+FEFF
  }

  /** The value, parsed as JSON. */
  json<T = unknown>(): T {
    return JSON.parse(new TextDecoder().decode(this.value)) as T;
  }
}
