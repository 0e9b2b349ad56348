import type { Client } from "./client.js";
import { Entry } from "./entry.js";
import { ConditionFailedError, describe, NotOwnerError, UnavailableError } from "./errors.js";
import type { CallOptions, Value, Version } from "./options.js";
import { RENEWALS_PER_TTL } from "./rules.js";
import { Bell, Deadline, jitter, onAbort, sleep } from "./time.js";
import { encodeValue } from "./update.js";

/** Makes the name of an object's lock, whose value says who owns the object. */
export const OWNER_SUFFIX = "/owner";

/**
 * The sole right to write an object, among those who use `own`.
 *
 * A lock with a time to live chooses the owner, and compare-and-swap fences the former ones. The invariant
 * is that an owner swaps only a version which it wrote itself, or saw before it last took or renewed the
 * lock. A new owner changes the version before `own` returns, so those all fail.
 */
export class Ownership {
  /** What the object held when it was taken. */
  taken!: Entry;

  private readonly held = new AbortController();
  /** Aborts when the ownership ends, for whatever reason. */
  readonly lost = this.held.signal;

  private lock?: Version;
  private version?: Version;
  /** When the latest successful request for the lock was made. */
  private renewed = 0;
  /** The latest put that hasn't been sent. */
  private next?: { value: Uint8Array; done: Promise<void>; settle(result: Promise<void>): void };
  private readonly wake = new Bell();
  private ended!: Promise<void>;

  private constructor(
    private readonly client: Client,
    private readonly name: string,
    private readonly ttlMs: number,
  ) {}

  /** @internal */
  static async take(client: Client, life: AbortSignal, name: string, label: Value, ttlMs: number, options: CallOptions): Promise<Ownership> {
    const o = new Ownership(client, name, ttlMs);
    const current = await client.get(name, options);
    [o.version, o.renewed] = [current?.version, performance.now()];
    o.lock = await client.put(name + OWNER_SUFFIX, label, { ...options, ifAbsent: true, ttlMs });
    try {
      o.taken = await o.swap(current?.value ?? new Uint8Array(), true, options);
    } catch (error) {
      await o.unlock().catch(() => {}); // or else it expires
      throw new UnavailableError(`the object could not be taken: ${describe(error)}`);
    }
    o.ended = o.keep().finally(onAbort(life, () => o.held.abort()));
    o.ended.catch(() => {}); // only release reports it
    return o;
  }

  /**
   * Writes the object. Of the puts that wait while one is under way, only the last is sent. Once another's
   * `own` has returned, no put of this owner is applied, whenever it was made. It then throws NotOwnerError.
   */
  async put(value: Value): Promise<void> {
    const bytes = encodeValue(value);
    if (this.lost.aborted) throw new NotOwnerError();
    if (!this.next) {
      let settle!: (result: Promise<void>) => void;
      this.next = { value: bytes, done: new Promise((resolve) => (settle = resolve)), settle };
      this.wake.ring();
    }
    this.next.value = bytes;
    return this.next.done;
  }

  /** Ends the ownership, after the puts that have been made, and lets another take the object at once. */
  release(): Promise<void> {
    this.held.abort();
    return this.ended;
  }

  /** A request may take as long as the lock is certain to last. */
  private get limit(): CallOptions {
    return { timeoutMs: Math.max(1, this.renewed + this.ttlMs - performance.now()) };
  }

  /** Makes the owner's requests, one at a time. */
  private async keep(): Promise<void> {
    const every = this.ttlMs / RENEWALS_PER_TTL;
    while (!this.lost.aborted) {
      const due = this.renewed + every - performance.now();
      if (due <= 0) await this.renew().catch(() => sleep(jitter(every / 4), this.lost));
      else if (this.next) await this.write();
      else {
        const deadline = new Deadline(due, this.lost);
        await this.wake.wait(deadline.signal).finally(deadline.release);
      }
    }
    await this.write();
    await this.unlock();
  }

  private async write(): Promise<void> {
    const { next } = this;
    this.next = undefined;
    next?.settle(this.lock ? this.swap(next.value, false).then(() => {}) : Promise.reject(new NotOwnerError()));
    await next?.done.catch(() => {});
  }

  /** Writes `value`, or with `keepValue` whatever the object holds. A swap can fail on a former owner's last write, or on an unknown one of this owner's, so the lock decides. */
  private async swap(value: Uint8Array, keepValue: boolean, options?: CallOptions): Promise<Entry> {
    for (;;) {
      let current: Entry | null;
      try {
        const condition = this.version ? { ifVersion: this.version } : { ifAbsent: true };
        this.version = await this.client.put(this.name, value, { ...(options ?? this.limit), ...condition, keepTtl: true });
        return new Entry(value, this.version);
      } catch (error) {
        if (!(error instanceof ConditionFailedError)) throw error;
        current = error.current;
      }
      await this.renew().catch((error) => {
        throw this.lock ? new UnavailableError(`the lock could not be renewed: ${describe(error)}`) : new NotOwnerError();
      });
      this.version = current?.version;
      if (keepValue) value = current?.value ?? new Uint8Array();
    }
  }

  /** Ends the ownership if the lock has gone, or may have. */
  private async renew(): Promise<void> {
    const began = performance.now();
    try {
      this.lock = await this.client.expire(this.name + OWNER_SUFFIX, this.ttlMs, { ...this.limit, ifVersion: this.lock });
      this.renewed = began;
    } catch (error) {
      if (error instanceof ConditionFailedError || performance.now() >= this.renewed + this.ttlMs) {
        this.lock = undefined;
        this.held.abort();
      }
      throw error;
    }
  }

  private async unlock(): Promise<void> {
    try {
      if (this.lock) await this.client.delete(this.name + OWNER_SUFFIX, { ...this.limit, ifVersion: this.lock });
    } catch (error) {
      if (!(error instanceof ConditionFailedError)) throw error;
    }
  }
}
