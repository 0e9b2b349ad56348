const OPEN_BRACE = 0x7b;
const CLOSE_BRACE = 0x7d;

const wrap = (n: bigint) => BigInt.asUintN(64, n);

/** The cluster's function from names to shards, which proto/client.proto specifies. */
export function shardOf(name: Uint8Array, shards: number): number {
  const open = name.indexOf(OPEN_BRACE);
  const close = open < 0 ? -1 : name.indexOf(CLOSE_BRACE, open);
  let h = 14695981039346656037n;
  for (const byte of close > open + 1 ? name.subarray(open + 1, close) : name) h = wrap((h ^ BigInt(byte)) * 1099511628211n);
  h = wrap((h ^ (h >> 30n)) * 0xbf58476d1ce4e5b9n);
  h = wrap((h ^ (h >> 27n)) * 0x94d049bb133111ebn);
  h ^= h >> 31n;
  return Number(((h >> 32n) * BigInt(shards)) >> 32n);
}
