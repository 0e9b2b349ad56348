// A frozen server, or a machine that has vanished, closes no socket. So when
// answers are overdue the client pings, and when the ping is overdue too it
// looks for another server. It moves only if that answers first,
// which is why these times can be short.
//
// A ping must be given long, as it may be the client's own link that is slow. Another server can tell the two apart.
// So when a ping is a little late, the client opens a standby connection. If that is answered first, the client moves at once.
// As soon as the first server answers, the standby is closed, which spares the handshakes after a stall of every server.
import { Freshest } from "./age.js";
import {
  ALARM_MEMORY_MS, FREE_HOPS, HICCUP_MEMORY_MS, HOP_EVERY_MS, MAX_ALARM_WAIT_MS, MAX_OVERDUE_MS, MAX_PING_WAIT_MS, MAX_RANGE_MS,
  MAX_SHORT_RANGE_BYTES, MAX_STALL_MS, MIN_OVERDUE_MS, MIN_PING_WAIT_MS, MIN_RANGE_MS, MIN_SLOW_ANSWERS, MIN_STALL_MS, MIN_STANDBY_WAIT_MS,
  RANGE_PER_BYTE_MS, SHORT_RANGE_MARGIN_MS, SLOW_ANSWER_MS, SLOW_SPELL_MS, WATCH_QUIET_MS,
} from "./rules.js";
import { backoff } from "./time.js";

/** Lets what arrived while this process stood still be read before judging. */
const LAST_LOOK_MS = 50;

/** What a client has measured of its servers' speed. */
export class Pace {
  readonly freshest = new Freshest();
  /** Of the latest hello or ping. */
  roundTrip = 0;
  /** The name of the latest answer or event, on any connection. */
  servedName?: Uint8Array;
  private mean = 0;
  private deviation = 0;
  /** Of the latest read or write, on any connection. */
  private answeredAt = -Infinity;
  private lapsedAt = -Infinity;
  private stoodByAt = -Infinity;
  private alarms = 0;
  private lastAlarm = -Infinity;
  /** Servers left for failing calls, since a call last succeeded. */
  private hops = 0;
  private lastHop = 0;
  /** A further server has failed since, and other regions are yet to be tried. */
  stranded = false;

  constructor(private readonly onStranded?: () => void) {}

  /** Smooths the time of a read or write as TCP does. */
  answered(took: number): void {
    this.served();
    this.answeredAt = performance.now();
    if (this.mean === 0) [this.mean, this.deviation] = [took, took / 4];
    this.deviation += (Math.abs(took - this.mean) - this.deviation) / 4;
    this.mean += (took - this.mean) / 8;
    this.roundTrip = Math.min(this.roundTrip, this.mean + 4 * this.deviation); // a slower hello or ping was held up by its server
  }

  /** Notes an answer or a watch's event. */
  served(): void {
    this.hops = 0;
    this.stranded = false;
  }

  /** Returns whether to leave a server that answers but serves nothing, and if so counts that. */
  mayHop(): boolean {
    if (this.hops >= FREE_HOPS && performance.now() - this.lastHop < HOP_EVERY_MS) {
      this.stranded = true;
      this.onStranded?.();
      return false;
    }
    [this.hops, this.lastHop] = [this.hops + 1, performance.now()];
    return true;
  }

  alarm(): void {
    this.alarms = this.recentAlarms() + 1;
    this.lastAlarm = performance.now();
  }

  alarmedSince(time: number): boolean {
    return this.lastAlarm > time;
  }

  /** Whether a call was waiting when the client left a silent server, or found the next. That one was opened at the given time. */
  piledUp(began: number, openedAt: number): boolean {
    return this.recentAlarms() > 0 && began < Math.max(this.lastAlarm, openedAt);
  }

  overdue(): number {
    return Math.min(Math.max(this.mean + 4 * this.deviation, this.mean * 1.5, MIN_OVERDUE_MS), MAX_OVERDUE_MS);
  }

  /** For a write's attempt, after so many others. The next must wait it out, so it takes only half of the time that the call has left. */
  tagRange(attempts: number, bytes: number, leftMs: number): number {
    const short = attempts === 0 && bytes <= MAX_SHORT_RANGE_BYTES && this.mean > 0 && performance.now() - this.lapsedAt > HICCUP_MEMORY_MS;
    const least = short ? this.overdue() + SHORT_RANGE_MARGIN_MS : Math.max(MIN_RANGE_MS, 2 * this.overdue());
    const most = Math.max(MIN_RANGE_MS, Math.min(MAX_RANGE_MS, leftMs / 2 - this.roundTrip));
    return backoff(least, attempts, most) + this.roundTrip + bytes * RANGE_PER_BYTE_MS;
  }

  /** Notes that a write was refused because its range had run out. */
  lapsed(): void {
    this.lapsedAt = performance.now();
  }

  /** How long a ping may take before a second server is tried. */
  standbyWait(): number {
    return this.afterAlarms(MIN_STANDBY_WAIT_MS + this.roundTrip + 2 * this.deviation);
  }

  /** Returns whether to try a second server, and if so counts that. */
  mayStandBy(): boolean {
    if (performance.now() - this.stoodByAt <= HICCUP_MEMORY_MS) return false;
    this.stoodByAt = performance.now();
    return true;
  }

  pingWait(): number {
    return Math.min(this.afterAlarms(MIN_PING_WAIT_MS + 3 * this.roundTrip), MAX_PING_WAIT_MS);
  }

  /**
   * For a connection that was opened, or last served a call, at the given time. If another has served
   * one since, it isn't the cluster that is slow, and alarms are no reason to wait longer.
   */
  stall(servedAt: number): number {
    const wait = Math.max(MIN_STALL_MS, 4 * this.mean);
    return Math.min(this.answeredAt > servedAt ? wait : this.afterAlarms(wait), MAX_STALL_MS);
  }

  private afterAlarms(wait: number): number {
    return Math.max(wait, backoff(wait, this.recentAlarms(), MAX_ALARM_WAIT_MS));
  }

  private recentAlarms(): number {
    return performance.now() - this.lastAlarm > ALARM_MEMORY_MS ? 0 : this.alarms;
  }
}

/** A run of slow answers on one connection. */
export class Spell {
  /** The time since it began that was spent in the middle of frames. */
  arriving = 0;
  private answers = 0;
  private began = 0;

  /** Learns from an answer, and returns whether the server is very slow. If frames were arriving for half of the time, then it is the client's own link that is slow. */
  note(took: number): boolean {
    if (took < SLOW_ANSWER_MS) this.answers = 0;
    else if (++this.answers === 1) [this.began, this.arriving] = [performance.now(), 0];
    return this.answers >= MIN_SLOW_ANSWERS && performance.now() - this.began > Math.max(SLOW_SPELL_MS, 2 * this.arriving);
  }
}

export interface Guarded {
  awaits(): "answers" | "events" | "nothing";
  /** Whether a read or write has waited for too long, while none has succeeded. */
  stalled(): boolean;
  /** How much longer a ping may take, for the sake of a slow upload. */
  patience(): number;
  ping(): void;
  /** The ping is late. */
  doubted(): void;
  silent(): void;
}

export class Watchdog {
  private timer?: ReturnType<typeof setTimeout>;
  private stallCheck?: ReturnType<typeof setTimeout>;
  private standbyTimer?: ReturnType<typeof setTimeout>;
  private urgent = false;
  /** The ping is late, and nothing else has arrived either. */
  private doubts = false;
  /** Is called once, when bytes next arrive. */
  private onHeard?: () => void;
  /** It has given the server up although that answered pings. */
  hasStalled = false;

  constructor(
    private readonly connection: Guarded,
    private readonly pace: Pace,
  ) {}

  /** Notes that a request has been made. That starts the watchdog or hurries it, but never puts it off. */
  expect(): void {
    if (!this.urgent && (this.timer === undefined || this.connection.awaits() === "answers")) this.heard();
  }

  /**
   * Notes that bytes have arrived. Only that calms the watchdog: callers who give
   * up sooner than it does mustn't keep a client on a frozen server.
   */
  heard(): void {
    const { onHeard } = this;
    const awaits = this.connection.awaits();
    this.stop();
    this.onHeard = undefined;
    onHeard?.();
    this.urgent = awaits === "answers";
    if (awaits !== "nothing") this.after(this.urgent ? this.pace.overdue() : WATCH_QUIET_MS, () => this.probe());
    if (this.connection.stalled()) this.stallCheck ??= setTimeout(() => this.checkStall(), LAST_LOOK_MS);
  }

  stop(): void {
    clearTimeout(this.timer);
    clearTimeout(this.standbyTimer);
    [this.timer, this.doubts] = [undefined, false];
  }

  /** Calls `then` once the server is no longer in doubt. */
  whenHeard(then: () => void): void {
    if (this.doubts) this.onHeard = then;
    else then();
  }

  /** Notes that a standby has been answered. The server is given up if it is still silent. */
  outrun(): void {
    if (this.doubts) this.giveUp();
  }

  private giveUp(): void {
    this.stop();
    this.pace.alarm();
    this.connection.silent();
  }

  private doubtLater(): void {
    const wait = this.pace.standbyWait();
    const due = performance.now() + wait;
    this.standbyTimer = setTimeout(() => {
      this.doubts = performance.now() - due <= MIN_STANDBY_WAIT_MS; // or it was this process that stood still
      if (this.doubts) this.connection.doubted();
    }, wait);
  }

  private checkStall(): void {
    this.stallCheck = undefined;
    if (!this.connection.stalled() || !this.pace.mayHop()) return;
    this.hasStalled = true;
    this.pace.alarm();
    this.connection.silent();
  }

  private probe(): void {
    const patience = this.connection.patience();
    if (this.urgent && patience === 0) this.doubtLater();
    this.urgent = true;
    this.connection.ping();
    this.after(this.pace.pingWait() + patience, () => this.after(LAST_LOOK_MS, () => this.giveUp()));
  }

  private after(ms: number, step: () => void): void {
    this.timer = setTimeout(step, ms);
  }
}
