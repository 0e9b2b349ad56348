import { UnavailableError } from "./errors.js";
import type { State } from "./state.js";

/** How many of getMany's reads are under way at once; and how many once the server has refused one, as it does when they are large. */
const WIDE = 128;
const NARROW = 8;

/** Limits the requests of one `getMany`. They wait here with their places in the order taken. */
export class Gate {
  /** What its reads have found, by name. That is noted only as the `getMany` returns. */
  readonly found = new Map<string, State>();
  /** Likewise, these give its answers to earlier calls of `getMany`. */
  readonly shares: (() => void)[] = [];
  /** The first. No request is started after it. */
  private failure?: unknown;
  private width = WIDE;
  private running = 0;
  private readonly waiting: (() => void)[] = [];
  private admitted = 0;

  /** Sends a request when there is room, and once more if it is refused. */
  async read<T>(send: () => Promise<T>): Promise<T> {
    for (let again = false; ; again = true) {
      await new Promise<void>((resolve) => (this.waiting.push(resolve), this.admit()));
      try {
        if (this.failure) throw this.failure;
        return await send();
      } catch (error) {
        if (again || this.failure || !(error instanceof UnavailableError) || error.cause) throw (this.failure ??= error);
        this.width = NARROW;
      } finally {
        this.running--;
        this.admit();
      }
    }
  }

  private admit(): void {
    for (; this.running < this.width && this.admitted < this.waiting.length; this.running++) this.waiting[this.admitted++]();
  }
}
