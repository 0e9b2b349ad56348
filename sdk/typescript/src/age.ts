/** The wall clock, slowed by more than timers drift, so that a lead which is too high doesn't last. */
const slowed = (now: number): number => now - now / 5000;

/**
 * Tells when an answer was made, by this device's wall clock. An answer gives the time that an
 * object had left then, and may since have waited for seconds in a slow link or a stopped process.
 * Every answer has a reading of the cluster clock. The one that was quickest to arrive relates the two clocks.
 */
export class Freshest {
  /** Of the cluster clock over `slowed`, at least, in milliseconds. */
  private lead = -Infinity;

  note(clock = 0): void {
    if (clock) this.lead = Math.max(this.lead, clock / 1000 - slowed(Date.now()));
  }

  /** The latest time at which an answer with this reading can have been made. */
  madeAt(askedAt: number, clock = 0): number {
    const now = Date.now();
    const age = clock ? Math.floor(this.lead + slowed(now) - clock / 1000) : 0;
    if (age <= now - askedAt + 1) return now - Math.max(age, 0);
    this.lead -= age; // it came from a clock that was ahead of this one
    return now;
  }
}
