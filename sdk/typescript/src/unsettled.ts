import { Attempts } from "./attempts.js";
import { DeniedError } from "./errors.js";
import { encodeName } from "./name.js";
import { OldWrites } from "./oldwrites.js";
import type { Request } from "./request.js";
import { MAX_RETRY_PAUSE_MS, MAX_UNSETTLED, MAX_UNSETTLED_BYTES, SETTLE_AT_ONCE } from "./rules.js";
import { sleep } from "./time.js";
import { Action, namesOf, Op, sizeOf } from "./wire.js";

/** It is false for a put that has only a time to live, though that is sent as `Op.Update`. */
export const isUpdate = ({ op, update }: Request) => op === Op.Commit || (!!update && (update.action !== Action.Put || !!update.condition || !!update.keepTtl));

interface UnknownWrite {
  request: Request;
  attempts: Attempts;
  /** The update before this one in its chain, if that is unknown too. Whatever settles a put settles those before it. */
  before?: UnknownWrite;
  /** Of its value and those before it. */
  bytes: number;
  /** A later write is settling it. */
  settling?: boolean;
}

/**
 * Has each name's last writes, if those ended as unknown. See "Order" in docs/protocol.md. It forgets none until that is
 * settled. To bound its memory, it sweeps: it settles the oldest without waiting for their names' next writes.
 *
 * A sweep needs no more than a quorum. A plain write that is too old for that goes to `OldWrites`,
 * and an update that the token may no longer withdraw is kept outside the room.
 */
export class Unsettled {
  private readonly writes = new Map<string, UnknownWrite>(); // oldest first
  private readonly denied = new Map<string, UnknownWrite>();
  private old?: OldWrites;
  private bytes = 0;
  private sweeping = false;

  /** `touch` makes a write of the name that can't apply. Like any other, that first settles the unknown ones in its turn. */
  constructor(
    private readonly touch: (name: string) => Promise<unknown>,
    private readonly life: AbortSignal,
  ) {}

  /** Writes of other names must wait for the sweep. */
  get full(): boolean {
    return this.exceeds(1);
  }

  get(name: string): UnknownWrite | undefined {
    const write = this.writes.get(name) ?? this.denied.get(name);
    if (write || !name || !this.old?.has(name)) return write;
    return { request: { op: Op.Delete, name: encodeName(name) }, attempts: Attempts.standIn(this.old.end), bytes: 0 };
  }

  /** A commit is noted under each of its names, which share its size. */
  remember(request: Request, attempts: Attempts): void {
    const names = namesOf(request);
    for (const name of names) {
      const before = isUpdate(request) ? this.get(name) : undefined;
      this.set(name, { request, attempts, before, bytes: Math.ceil(sizeOf(request) / names.length) + (before?.bytes ?? 0) });
    }
    if (!this.sweeping) void this.sweep();
  }

  /** A commit that is settled for one of its names is settled for all. */
  forgetCommit(request: Request): void {
    for (const name of namesOf(request)) {
      const write = this.get(name);
      if (write?.request === request) this.set(name, write.before);
    }
  }

  set(name: string, write: UnknownWrite | undefined): void {
    this.bytes += (write?.bytes ?? 0) - (this.writes.get(name)?.bytes ?? 0);
    this.writes.delete(name);
    this.denied.delete(name);
    this.old?.forget(name);
    if (write) this.writes.set(name, write);
  }

  private exceeds(share: number): boolean {
    return this.bytes > MAX_UNSETTLED_BYTES * share || this.writes.size > MAX_UNSETTLED * share;
  }

  private async sweep(): Promise<void> {
    const due = (): boolean => this.exceeds(0.5) && !this.life.aborted;
    for (this.sweeping = true; due(); await sleep(MAX_RETRY_PAUSE_MS, this.life)) {
      const names = [...this.writes.keys()];
      while (names.length > 0 && due()) await Promise.allSettled(names.splice(0, SETTLE_AT_ONCE).map((name) => this.sweepOne(name)));
    }
    this.sweeping = false;
  }

  private async sweepOne(name: string): Promise<void> {
    const write = this.writes.get(name);
    if (!write || write.settling) return;
    if (!isUpdate(write.request) && write.attempts.tooOld) {
      this.set(name, undefined);
      return (this.old ??= new OldWrites()).add(name, write.attempts.end);
    }
    try {
      await this.touch(name);
    } catch (error) {
      if (!(error instanceof DeniedError) || this.writes.get(name) !== write || !isUpdate(write.request)) return;
      this.set(name, undefined);
      this.denied.set(name, write);
    }
  }
}
