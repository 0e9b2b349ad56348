// How a watch's events travel: see "Little in flight", "Packed entries" and "Resuming" in proto/client.proto.
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { checksum } from "./checksum.js";
import { encodeName } from "./name.js";
import { concat, decodeResponse, fromHex, type PlaceEntry, type Response, toHex } from "./wire.js";

/** The flags in the head of a packed entry, below its number. */
const [HAS_SIZE, HAS_COUNT, VERBATIM, FLAG_BITS] = [1, 2, 4, 3];
const ID_BYTES = 14;

/** Turns one subscription's frames into plain responses. */
export class Events {
  private parts: Uint8Array[] = [];
  private readonly names = new Map<number, string>();

  /** Returns undefined for a part that isn't the last. Throws if the frame is malformed. */
  read(frame: Response): Response | undefined {
    if (frame.part) this.parts.push(frame.part);
    if (frame.part && !frame.lastPart) return;
    const event = frame.lastPart ? decodeResponse(concat(this.parts.splice(0))) : frame;
    for (const { name, number } of event.entries ?? []) if (number) this.names.set(number, name);
    if (event.packed) this.unpack(event.packed, (event.entries ??= []));
    return event;
  }

  private unpack(packed: Uint8Array, entries: PlaceEntry[]): void {
    const r = new BinaryReader(packed);
    const take = (size: number) => {
      if (r.pos + size > r.len) throw new Error("packed entries end too soon");
      return packed.subarray(r.pos, (r.pos += size));
    };
    const word = (number: number) => number.toString(16).padStart(16, "0");
    const want = parseInt(toHex(take(4)), 16);
    let [time, size, total] = [0, 0, 0];
    while (r.pos < r.len) {
      const head = r.uint32();
      const name = this.names.get(head >>> FLAG_BITS);
      if (name === undefined) throw new Error("a packed entry has no name");
      let version = head & VERBATIM ? toHex(r.bytes()) : `${word((time += Number(r.sint64())))}00000000${toHex(take(ID_BYTES))}ffff`;
      if (head & HAS_COUNT) version += word(Number(r.uint64()));
      if (head & HAS_SIZE) size = r.uint32();
      const value = take(size).slice();
      // The last entry gets the checksum that would make the total right, so it fails its check if any value is damaged.
      const sum = r.pos < r.len ? checksum(value) : (want - 31 * total) >>> 0;
      total = (31 * total + sum) >>> 0;
      entries.push({ name, version, value, sum, deleted: false });
    }
  }
}

/** Returns `Request.held`. A digest is 64-bit FNV-1a, here in two halves. */
export function digests(entries: { name: string; version: string }[]): Uint8Array | undefined {
  if (entries.length === 0) return;
  const held = new Uint8Array(8 + 8 * entries.length);
  const words = new DataView(held.buffer);
  crypto.getRandomValues(held.subarray(0, 8));
  entries.forEach(({ name, version }, i) => {
    let [high, low] = [words.getUint32(0), words.getUint32(4)];
    for (const byte of concat([encodeName(name), fromHex(version)])) {
      low = (low ^ byte) >>> 0;
      high = (high * 0x1b3 + low * 0x100 + Math.floor((low * 0x1b3) / 2 ** 32)) >>> 0;
      low = (low * 0x1b3) >>> 0;
    }
    words.setUint32(8 + 8 * i, high);
    words.setUint32(12 + 8 * i, low);
  });
  return held;
}
