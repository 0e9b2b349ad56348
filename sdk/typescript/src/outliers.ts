// Outlier detection for a routing client. A link whose answers keep being slow is
// ejected, and its requests go through other servers for a while. Those relay them to
// the same holder if it is still the best member, so a wrong verdict costs a hop.
import type { Link } from "./link.js";
import { EJECT_AT_SCORE, EJECT_FACTOR, EJECT_ONE_IN, MAX_EJECT_MS, MIN_EJECT_MS, SLOW_MARGIN_MS } from "./rules.js";

export class Outliers {
  /** Moves a small step towards each sample. Unlike a mean, it isn't drawn up by the slow server. */
  private median = 0;

  constructor(private readonly links: () => readonly Link[]) {}

  observe(link: Link, took: number): void {
    this.median = this.median === 0 ? took : this.median * (took > this.median ? 1 + 1 / 64 : 1 - 1 / 64);
    if (took <= 2 * this.median + SLOW_MARGIN_MS) {
      link.score = Math.max(link.score - 1, 0);
      return;
    }
    const now = performance.now();
    if (link.score === 0) link.slowSince = now;
    link.score = Math.min(link.score + 1, EJECT_AT_SCORE);
    // One short stall delays many answers. So the verdict needs a slow request that was sent after the first slow answer had come.
    if (link.score === EJECT_AT_SCORE && now - link.slowSince > took && this.mayEject(now)) {
      link.ejectedUntil = now + Math.min(Math.max(EJECT_FACTOR * took, MIN_EJECT_MS), MAX_EJECT_MS);
    }
  }

  private mayEject(now: number): boolean {
    const links = this.links();
    const ejected = links.filter((link) => now < link.ejectedUntil).length;
    return links.length > 1 && ejected < Math.max(Math.floor(links.length / EJECT_ONE_IN), 1);
  }
}
