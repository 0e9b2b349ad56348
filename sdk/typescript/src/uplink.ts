import { DRAIN_TIME_MS, MIN_FOLLOWER_BYTES, WRITE_OVERHEAD } from "./rules.js";

/** Bounds the followers of all of a client's chains by what its link has lately carried. What has been sent can't be merged, so more would only queue there. */
export class Uplink {
  private following = 0;
  /** Bytes of answered writes, fading with `DRAIN_TIME_MS`. */
  private drained = 0;
  private at = 0;

  hasRoom(bytes: number): boolean {
    this.fade();
    return this.following + bytes + WRITE_OVERHEAD <= Math.max(MIN_FOLLOWER_BYTES, this.drained);
  }

  addFollower(bytes: number): void {
    this.following += bytes + WRITE_OVERHEAD;
  }

  removeFollower(bytes: number): void {
    this.following -= bytes + WRITE_OVERHEAD;
  }

  answered(bytes: number): void {
    this.fade();
    this.drained += bytes + WRITE_OVERHEAD;
  }

  private fade(): void {
    const now = performance.now();
    [this.drained, this.at] = [this.drained * Math.exp((this.at - now) / DRAIN_TIME_MS), now];
  }
}
