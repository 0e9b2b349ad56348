import { DRAIN_TIME_MS, MAX_PACED_FOLLOWER_BYTES, MIN_FOLLOWER_BYTES, WRITE_OVERHEAD } from "./rules.js";

/** Bounds the followers of all of a client's chains by what its link has lately carried. What has been sent can't be merged, so more would only queue there. */
export class Uplink {
  private following = 0;
  /** Bytes of answered writes, fading with `DRAIN_TIME_MS`. */
  private drained = 0;
  private at = 0;
  /** Bytes in `DRAIN_TIME_MS`, at the pace of the latest write. A client that writes seldom drains little, however fast its link. */
  private paced = 0;

  hasRoom(bytes: number): boolean {
    this.fade();
    return this.following + bytes <= Math.max(MIN_FOLLOWER_BYTES, this.drained, this.paced);
  }

  addFollower(bytes: number): void {
    this.following += bytes + WRITE_OVERHEAD;
  }

  removeFollower(bytes: number): void {
    this.following -= bytes + WRITE_OVERHEAD;
  }

  answered(bytes: number, tookMs: number): void {
    this.paced = Math.min((bytes * DRAIN_TIME_MS) / Math.max(tookMs, 1), MAX_PACED_FOLLOWER_BYTES);
    this.fade();
    this.drained += bytes + WRITE_OVERHEAD;
  }

  private fade(): void {
    const now = performance.now();
    [this.drained, this.at] = [this.drained * Math.exp((this.at - now) / DRAIN_TIME_MS), now];
  }
}
