/**
 * A set of names, as 63-bit digests. A false match can leave a name out of a listing, but only if its client was busy under the prefix.
 * It is a table with linear probing, since a `Set` of such numbers took a third of a long listing's time, and holds only 2^24.
 */
export class Digests {
  private readonly seeds = crypto.getRandomValues(new Int32Array(2));
  /** Pairs of words. The second is odd, unless the slot is empty. */
  private slots = new Int32Array(2 * 16);
  private size = 0;
  private a = 0;
  private b = 0;

  add(name: string): void {
    this.digest(name);
    if (this.insert(this.a, this.b) && 4 * ++this.size > this.slots.length) this.grow();
  }

  has(name: string): boolean {
    this.digest(name);
    return this.slots[this.find(this.a, this.b) + 1] !== 0;
  }

  /** Leaves its result in `a` and `b`. */
  private digest(name: string): void {
    let a = this.seeds[0];
    let b = this.seeds[1];
    for (let i = 0; i < name.length; i++) {
      a = mix(a ^ name.charCodeAt(i));
      b = mix(b + a);
      a ^= b;
    }
    this.a = a;
    this.b = b | 1;
  }

  /** Returns the digest's slot, or the empty one that it would take. */
  private find(a: number, b: number): number {
    const { slots } = this;
    for (let at = a << 1; ; at += 2) {
      at &= slots.length - 1;
      if (slots[at + 1] === 0 || (slots[at] === a && slots[at + 1] === b)) return at;
    }
  }

  /** Returns whether it is new. */
  private insert(a: number, b: number): boolean {
    const at = this.find(a, b);
    const isNew = this.slots[at + 1] === 0;
    this.slots[at] = a;
    this.slots[at + 1] = b;
    return isNew;
  }

  private grow(): void {
    const old = this.slots;
    this.slots = new Int32Array(2 * old.length);
    for (let at = 0; at < old.length; at += 2) if (old[at + 1] !== 0) this.insert(old[at], old[at + 1]);
  }
}

/** MurmurHash3's last step. */
function mix(n: number): number {
  n = Math.imul(n ^ (n >>> 16), 0x85ebca6b);
  n = Math.imul(n ^ (n >>> 13), 0xc2b2ae35);
  return n ^ (n >>> 16);
}
