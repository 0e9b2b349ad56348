import { checksum } from "./checksum.js";
import { encodeName } from "./name.js";
import { MAX_SETTLED_OLD, OLD_WRITE_BYTES, OLD_WRITE_HASHES } from "./rules.js";

function filterBits(name: string): number[] {
  let hash = checksum(encodeName(name));
  return Array.from({ length: OLD_WRITE_HASHES }, () => {
    hash = (Math.imul(hash, 2654435761) + 1) >>> 0;
    return Math.floor((hash / 2 ** 32) * 8 * OLD_WRITE_BYTES);
  });
}

/**
 * Stands, in a fixed size, for any number of plain writes of unknown outcome that are too old to finish. To withdraw one takes only
 * its name, and a time above its tags. So their names are in a Bloom filter, and they share one time. A false match costs a needless withdrawal.
 */
export class OldWrites {
  end = 0;
  private readonly filter = new Uint8Array(OLD_WRITE_BYTES);
  /** Names that the filter matches, but which need nothing more. It may forget them. */
  private readonly settled = new Set<string>();

  add(name: string, end: number): void {
    for (const bit of filterBits(name)) this.filter[bit >> 3] |= 1 << (bit & 7);
    this.end = Math.max(this.end, end);
    this.settled.delete(name);
  }

  has(name: string): boolean {
    return !this.settled.has(name) && filterBits(name).every((bit) => this.filter[bit >> 3] & (1 << (bit & 7)));
  }

  forget(name: string): void {
    if (!this.has(name)) return;
    if (this.settled.size >= MAX_SETTLED_OLD) this.settled.clear();
    this.settled.add(name);
  }
}
