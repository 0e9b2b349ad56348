// The messages of proto/client.proto as this client holds them, and their frames. The codec in proto/ is generated.
// Here names become strings, versions hex, and 64-bit integers numbers where those are exact.
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { checksum } from "./checksum.js";
import { decodeName } from "./name.js";
import type { Server, Version } from "./options.js";
import * as proto from "./proto/client.js";
import { MAX_FRAME } from "./rules.js";

const PROTOCOL_VERSION = 1;
/** A plain header is the length. A checksummed one is its complement, the length, and the body's CRC-32C. */
const HEADER = 4;
const CHECKSUMMED_HEADER = 12;
const DAMAGED = "a frame was damaged in transit";

export enum Op { Hello = 1, Ping, Get, Put, Delete, List, Watch, Unwatch, Auth = 10, Update, WatchPlace, Commit, Snapshot, Follow = 17, ReadLog, ListLogs, Ack }
export enum Code { OK, NotFound, Unavailable, Unknown, Invalid, Unchanged, Unauthenticated, Denied, ConditionFailed, NotANumber, Overflow }
export enum Action { Put = 1, Delete, Add, Expire, Check, Append = 7, Trim, DeleteLog, Retain, BoundedAdd = 12 }
export enum Condition { None, Version, Absent, Present }

export interface Hello {
  cluster: string;
  region: string;
  key: number;
  token: string;
  followPlaces?: boolean;
  cookie?: Uint8Array;
  shardMap?: boolean;
}

/** One attempt at a write. Times are microseconds on the cluster clock. */
export interface Retry {
  id: Uint8Array;
  born: number;
  from: number;
  until: number;
  connection: Uint8Array;
  withdraw?: boolean;
  chained?: boolean;
  /** The `id` and `born` of the write that this one follows. */
  after?: Uint8Array;
  afterBorn?: number;
  followed?: boolean;
}

export interface Update {
  action: Action;
  condition: Condition;
  match?: Version;
  delta?: bigint;
  /** The bounds of the partial sums of merged adds. */
  lowest?: bigint;
  highest?: bigint;
  ttlMs?: number;
  keepTtl?: boolean;
  /** Of an add, which then travels as `Action.BoundedAdd`. */
  bounds?: [min: bigint, max: bigint];
}

/** A snapshot's has only the name. */
export interface WireStep {
  name: Uint8Array;
  update?: Update;
  value?: Uint8Array;
  sum?: number;
  keep?: number;
  through?: number;
}

export interface LogRange {
  after: number;
  id: bigint;
  skipGaps?: boolean;
  fromEnd?: boolean;
}

export interface Request {
  op: Op;
  name?: Uint8Array;
  timeoutMs?: number;
  sum?: number;
  known?: Version;
  hello?: Hello;
  cursor?: Uint8Array;
  limit?: number;
  held?: Uint8Array;
  retry?: Retry;
  update?: Update;
  steps?: WireStep[];
  log?: LogRange;
  value?: Uint8Array;
}

export interface Advice {
  cluster: string;
  server?: Server;
  servers: Server[];
  move: boolean;
  cookie?: Uint8Array;
  hurry?: boolean;
  impaired?: boolean;
}

export interface Space {
  name: string;
  first: number;
  shards: number;
}

export interface ShardMap {
  shards: number;
  spaces: Space[];
  routes: Route[];
}

interface Route {
  server: Server;
  shards: number[];
}

export interface PlaceEntry {
  name: string;
  version: Version;
  sum: number;
  deleted: boolean;
  value: Uint8Array;
  number?: number;
  ttlMs?: number;
}

export interface Receipt {
  totals: bigint[];
  failed: number;
  objects: PlaceEntry[];
}

export interface WireLogPage {
  id: bigint;
  first: number;
  last: number;
  entries: { value: Uint8Array; sum: number; writer: string; time: number }[];
  keep?: number;
  ttlMs?: number;
}

/** The fields of a response that differ from the codec's. */
interface Converted {
  id: number;
  code: Code;
  error: string;
  /** In hex, which compares as the bytes do. Empty if the object has no record. */
  version: Version;
  sum: number;
  advice?: Advice;
  shardMap?: ShardMap;
  names: string[];
  tokenLifeMs?: number;
  clock?: number;
  earliest?: number;
  until?: number;
  receiving?: number;
  ttlMs?: number;
  entries?: PlaceEntry[];
  receipt?: Receipt;
  log?: WireLogPage;
  trimmedNext?: number;
  value: Uint8Array;
}

export type Response = Converted & Omit<proto.Response, keyof Converted>;

export function blankResponse(): Response {
  return { id: 0, code: Code.OK, error: "", version: "", sum: 0, names: [], value: new Uint8Array() };
}

export function isWrite(request: Request): boolean {
  return request.op === Op.Put || request.op === Op.Delete || request.op === Op.Update || request.op === Op.Commit;
}

/** Whether the time that it takes says how well the server is. */
export const isTimed = (request: Request): boolean => request.op === Op.Get || request.op === Op.Snapshot || isWrite(request);
export const isPage = ({ op }: Request): boolean => op === Op.List || op === Op.ListLogs || op === Op.ReadLog;
export const isOnLog = (action: Action): boolean => action >= Action.Append && action <= Action.Retain;

/** Each name once. */
export const namesOf = ({ name, steps }: Request): string[] => (steps ? [...new Set(steps.map((step) => decodeName(step.name)))] : [decodeName(name!)]);

/** The bytes of its values. */
export const sizeOf = ({ value, steps }: Request): number => steps?.reduce((sum, step) => sum + (step.value?.length ?? 0), 0) ?? value?.length ?? 0;

/** Returns a whole frame. */
export function encode(id: number, r: Request, checksummed = false): Uint8Array {
  const request: proto.Request = {
    id: BigInt(id),
    op: r.op,
    name: r.name,
    timeoutMs: r.timeoutMs,
    sum: r.sum,
    known: r.known ? fromHex(r.known) : undefined,
    hello: r.hello && { ...r.hello, version: PROTOCOL_VERSION, frameChecksums: true, uploadNotes: true, pacedEvents: true },
    cursor: r.cursor,
    limit: r.limit,
    held: r.held,
    retry: r.retry && fromRetry(r.retry),
    update: r.update && fromUpdate(r.update),
    steps: r.steps?.map((step) => ({ ...step, update: step.update && fromUpdate(step.update), keep: big(step.keep), through: big(step.through) })),
    log: r.log && { ...r.log, after: big(r.log.after) },
    value: r.value,
  };
  const header = checksummed ? CHECKSUMMED_HEADER : HEADER;
  const frame = proto.Request.encode(request, new BinaryWriter().raw(new Uint8Array(header))).finish();
  const size = frame.length - header;
  const words = checksummed ? [~size, size, checksum(frame.subarray(header))] : [size];
  words.forEach((word, i) => new DataView(frame.buffer, frame.byteOffset).setUint32(4 * i, word));
  return frame;
}

const big = (n?: number) => (n ? BigInt(n) : undefined);
const small = (n?: bigint) => (n ? Number(n) : undefined);

/** The codec's bytes are views of the frame. A copy's `buffer` has only those, and keeps nothing else alive. */
const own = (bytes?: Uint8Array) => bytes?.slice() ?? new Uint8Array();

// These two name every field, as a spread would double the time that a write takes to encode.
function fromRetry({ id, born, from, until, connection, withdraw, chained, after, afterBorn, followed }: Retry): proto.Retry {
  return { id, born: big(born), from: big(from), until: big(until), connection, withdraw, chained, after, afterBorn: big(afterBorn), followed };
}

function fromUpdate({ action, condition, match, delta, lowest, highest, ttlMs, keepTtl, bounds }: Update): proto.Update {
  if (bounds) action = Action.BoundedAdd;
  return { action, condition, match: match ? fromHex(match) : undefined, delta, lowest, highest, ttlMs: big(ttlMs), keepTtl, min: bounds?.[0], max: bounds?.[1] };
}

const toServer = ({ id = "", region = "", http = "" }: proto.Server = {}): Server => ({ id, region, http });

function toAdvice({ cluster = "", server, servers = [], move = false, cookie, ...rest }: proto.Advice): Advice {
  return { ...rest, cluster, server: server && toServer(server), servers: servers.map(toServer), move, cookie: cookie?.slice() };
}

function toShardMap({ shards = 0, spaces = [], routes = [] }: proto.ShardMap): ShardMap {
  return {
    shards,
    spaces: spaces.map((space) => ({ name: "", first: 0, shards: 0, ...space })),
    routes: routes.map((route) => ({ server: toServer(route.server), shards: route.shards ?? [] })),
  };
}

function toEntry({ name, version, sum = 0, deleted = false, value, number, ttlMs }: proto.Entry): PlaceEntry {
  return { name: name ? decodeName(name) : "", version: version ? toHex(version) : "", sum, deleted, value: own(value), number, ttlMs: small(ttlMs) };
}

function toReceipt({ totals = [], failed = 0, objects = [] }: proto.Receipt): Receipt {
  return { totals, failed, objects: objects.map(toEntry) };
}

function toLogPage({ id = 0n, first = 0n, last = 0n, entries = [], keep, ttlMs }: proto.LogPage): WireLogPage {
  return {
    id,
    first: Number(first),
    last: Number(last),
    // A writer is decoded as a name is, which keeps different bytes apart.
    entries: entries.map(({ value, sum = 0, writer, time = 0n }) => ({ value: own(value), sum, writer: writer ? decodeName(writer) : "", time: Number(time) })),
    keep: small(keep),
    ttlMs: small(ttlMs),
  };
}

export function decodeResponse(body: Uint8Array): Response {
  const r = proto.Response.decode(body);
  const converted: Response = {
    id: Number(r.id ?? 0),
    code: r.code ?? Code.OK,
    error: r.error ?? "",
    version: r.version ? toHex(r.version) : "",
    sum: r.sum ?? 0,
    advice: r.advice && toAdvice(r.advice),
    shardMap: r.shardMap && toShardMap(r.shardMap),
    names: r.names?.map(decodeName) ?? [],
    cursor: r.cursor?.slice(),
    connection: r.connection?.slice(),
    tokenLifeMs: small(r.tokenLifeMs),
    clock: small(r.clock),
    earliest: small(r.earliest),
    until: small(r.until),
    receiving: small(r.receiving),
    ttlMs: small(r.ttlMs),
    entries: r.entries?.map(toEntry),
    receipt: r.receipt && toReceipt(r.receipt),
    log: r.log && toLogPage(r.log),
    trimmedNext: small(r.trimmedNext),
    value: own(r.value),
  };
  return Object.assign(r, converted);
}

/** Cuts the byte stream into responses: a WebSocket message may hold several, or part of one. */
export class Decoder {
  /** The server has sent a checksummed frame, so every later frame in either direction must be one. */
  checksummed = false;

  private chunks: Uint8Array[] = [];
  private size = 0;
  private needed = HEADER;

  /** Throws if the stream is malformed or damaged. */
  *read(chunk: Uint8Array): Generator<Response> {
    this.chunks.push(chunk);
    this.size += chunk.length;
    if (this.size < this.needed) return;
    let rest = concat(this.chunks);
    while (rest.length >= (this.needed = this.frameSize(rest))) {
      const body = rest.subarray(this.checksummed ? CHECKSUMMED_HEADER : HEADER, this.needed);
      if (this.checksummed && checksum(body) !== wordAt(rest, 8)) throw new Error(DAMAGED);
      const response = decodeResponse(body);
      if (response.frameChecksums && !this.checksummed) throw new Error(DAMAGED); // the server didn't see our offer of checksums
      yield response;
      rest = rest.subarray(this.needed);
    }
    this.chunks = rest.length > 0 ? [rest] : [];
    this.size = rest.length;
  }

  /** The size of the next frame with its header, as far as it can be told yet. */
  private frameSize(bytes: Uint8Array): number {
    this.checksummed ||= bytes[0] === 0xff;
    const header = this.checksummed ? CHECKSUMMED_HEADER : HEADER;
    if (bytes.length < header) return header;
    const size = wordAt(bytes, this.checksummed ? 4 : 0);
    if (this.checksummed && wordAt(bytes, 0) !== ~size >>> 0) throw new Error(DAMAGED);
    if (size > MAX_FRAME) throw new Error(`a frame of ${size} bytes is too large`);
    return header + size;
  }
}

function wordAt(bytes: Uint8Array, offset: number): number {
  return new DataView(bytes.buffer, bytes.byteOffset).getUint32(offset);
}

export function concat(parts: Uint8Array[]): Uint8Array {
  if (parts.length === 1) return parts[0];
  const whole = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  parts.reduce((at, part) => (whole.set(part, at), at + part.length), 0);
  return whole;
}

const HEX = /* @__PURE__ */ Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

export function toHex(bytes: Uint8Array): string {
  let hex = "";
  for (const byte of bytes) hex += HEX[byte];
  return hex;
}

export function fromHex(hex: string): Uint8Array {
  return Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}
