// The messages of proto/client.proto. Fields are mapped by hand, because
// generated code needs a runtime several times the size of this whole client.
import { BinaryReader, BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import type { Flight } from "./chain.js";
import { checksum } from "./checksum.js";
import type { Gate } from "./gate.js";
import { decodeName } from "./name.js";
import type { Server, Version } from "./options.js";
import type { Send } from "./order.js";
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
  // The rest are not sent.
  gate?: Gate;
  flight?: Flight;
  /** Not sent. It has spent most of its time waiting for its turn, and keeps others waiting. */
  late?: boolean;
  /** Runs the request, if it is an owner's put. */
  owner?: (send: Send, ...call: Parameters<Send>) => ReturnType<Send>;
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

export interface Response {
  id: number;
  code: Code;
  error: string;
  /** In hex, which compares as the bytes do. Empty if the object has no record. */
  version: Version;
  sum: number;
  advice?: Advice;
  shardMap?: ShardMap;
  goodbye: boolean;
  names: string[];
  cursor?: Uint8Array;
  tokenLifeMs?: number;
  frameChecksums?: boolean;
  full?: boolean;
  noSuchSpace?: boolean;
  clock?: number;
  earliest?: number;
  until?: number;
  connection?: Uint8Array;
  withdraws?: boolean;
  maxChain?: number;
  requestsPerS?: number;
  maxRequests?: number;
  receiving?: number;
  void?: boolean;
  notReady?: boolean;
  misdated?: boolean;
  ttlMs?: number;
  found?: boolean;
  entries?: PlaceEntry[];
  more?: boolean;
  whole?: boolean;
  kept?: Uint8Array;
  packed?: Uint8Array;
  part?: Uint8Array;
  lastPart?: boolean;
  wantsAck?: boolean;
  receipt?: Receipt;
  log?: WireLogPage;
  trimmedNext?: number;
  logGone?: boolean;
  value: Uint8Array;
}

export function blankResponse(): Response {
  return { id: 0, code: Code.OK, error: "", version: "", sum: 0, goodbye: false, names: [], value: new Uint8Array() };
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
  const { Varint, LengthDelimited, Bit32, Bit64 } = WireType;
  const header = checksummed ? CHECKSUMMED_HEADER : HEADER;
  const w = new BinaryWriter().raw(new Uint8Array(header));
  w.tag(1, Varint).uint64(id).tag(2, Varint).uint32(r.op);
  if (r.name) w.tag(3, LengthDelimited).bytes(r.name);
  if (r.timeoutMs) w.tag(4, Varint).uint32(r.timeoutMs);
  if (r.sum) w.tag(5, Bit32).fixed32(r.sum);
  if (r.known) w.tag(6, LengthDelimited).bytes(fromHex(r.known));
  if (r.hello) {
    w.tag(7, LengthDelimited).fork().tag(1, Varint).uint32(PROTOCOL_VERSION);
    w.tag(2, LengthDelimited).string(r.hello.cluster).tag(3, LengthDelimited).string(r.hello.region);
    w.tag(4, Varint).uint32(r.hello.key).tag(5, LengthDelimited).string(r.hello.token).tag(6, Varint).bool(true);
    if (r.hello.followPlaces) w.tag(20, Varint).bool(true);
    if (r.hello.cookie) w.tag(21, LengthDelimited).bytes(r.hello.cookie);
    if (r.hello.shardMap) w.tag(22, Varint).bool(true);
    w.tag(23, Varint).bool(true); // upload_notes
    w.tag(40, Varint).bool(true); // paced_events
    w.join();
  }
  if (r.cursor) w.tag(8, LengthDelimited).bytes(r.cursor);
  if (r.limit) w.tag(9, Varint).uint32(r.limit);
  if (r.held) w.tag(40, LengthDelimited).bytes(r.held);
  if (r.retry) {
    w.tag(12, LengthDelimited).fork().tag(1, LengthDelimited).bytes(r.retry.id).tag(2, Bit64).fixed64(r.retry.born);
    w.tag(3, Bit64).fixed64(r.retry.from).tag(4, Bit64).fixed64(r.retry.until).tag(5, LengthDelimited).bytes(r.retry.connection);
    if (r.retry.withdraw) w.tag(6, Varint).bool(true);
    if (r.retry.chained) w.tag(7, Varint).bool(true);
    if (r.retry.after) w.tag(8, LengthDelimited).bytes(r.retry.after).tag(9, Bit64).fixed64(r.retry.afterBorn!);
    if (r.retry.followed) w.tag(10, Varint).bool(true);
    w.join();
  }
  if (r.update) encodeUpdate(w.tag(30, LengthDelimited), r.update);
  for (const step of r.steps ?? []) {
    w.tag(70, LengthDelimited).fork().tag(1, LengthDelimited).bytes(step.name);
    if (step.update) encodeUpdate(w.tag(2, LengthDelimited), step.update);
    if (step.value) w.tag(3, LengthDelimited).bytes(step.value).tag(4, Bit32).fixed32(step.sum!);
    if (step.keep) w.tag(6, Varint).int64(step.keep);
    if (step.through) w.tag(7, Varint).int64(step.through);
    w.join();
  }
  if (r.log) {
    w.tag(72, LengthDelimited).fork().tag(1, Varint).sint64(r.log.after).tag(2, Bit64).fixed64(r.log.id);
    w.tag(3, Varint).bool(!!r.log.skipGaps).tag(4, Varint).bool(!!r.log.fromEnd).join();
  }
  if (r.value) w.tag(15, LengthDelimited).bytes(r.value);
  const frame = w.finish();
  const size = frame.length - header;
  const words = checksummed ? [~size, size, checksum(frame.subarray(header))] : [size];
  words.forEach((word, i) => new DataView(frame.buffer, frame.byteOffset).setUint32(4 * i, word));
  return frame;
}

function encodeUpdate(w: BinaryWriter, { action, condition, match = "", delta = 0n, ttlMs = 0, keepTtl = false, lowest, highest, bounds }: Update): void {
  const { Varint, LengthDelimited } = WireType;
  w.fork().tag(1, Varint).uint32(bounds ? Action.BoundedAdd : action).tag(2, Varint).uint32(condition).tag(3, LengthDelimited).bytes(fromHex(match));
  w.tag(4, Varint).sint64(delta).tag(5, Varint).uint64(ttlMs).tag(6, Varint).bool(keepTtl);
  if (lowest) w.tag(7, Varint).sint64(lowest);
  if (highest) w.tag(8, Varint).sint64(highest);
  if (bounds) w.tag(10, Varint).sint64(bounds[0]).tag(11, Varint).sint64(bounds[1]);
  w.join();
}

type Fields<T> = Record<number, (message: T, r: BinaryReader) => void>;

function decode<T>(bytes: Uint8Array, fields: Fields<T>, message: T): T {
  for (const r = new BinaryReader(bytes); r.pos < r.len; ) {
    const [field, type] = r.tag();
    if (field in fields) fields[field](message, r);
    else r.skip(type, field);
  }
  return message;
}

const serverFields: Fields<Server> = {
  1: (m, r) => (m.id = r.string()),
  2: (m, r) => (m.region = r.string()),
  4: (m, r) => (m.http = r.string()),
};

const readServer = (r: BinaryReader) => decode(r.bytes(), serverFields, { id: "", region: "", http: "" });

const adviceFields: Fields<Advice> = {
  1: (m, r) => (m.cluster = r.string()),
  2: (m, r) => (m.server = readServer(r)),
  3: (m, r) => m.servers.push(readServer(r)),
  4: (m, r) => (m.move = r.bool()),
  20: (m, r) => (m.cookie = r.bytes().slice()),
  5: (m, r) => (m.impaired = r.bool()),
  21: (m, r) => (m.hurry = r.bool()),
};

const routeFields: Fields<Route> = {
  1: (m, r) => (m.server = readServer(r)),
  2: (m, r) => {
    for (const packed = new BinaryReader(r.bytes()); packed.pos < packed.len; ) m.shards.push(packed.uint32());
  },
};

const spaceFields: Fields<Space> = {
  1: (m, r) => (m.name = r.string()),
  2: (m, r) => (m.first = r.uint32()),
  3: (m, r) => (m.shards = r.uint32()),
};

const shardMapFields: Fields<ShardMap> = {
  1: (m, r) => (m.shards = r.uint32()),
  4: (m, r) => m.spaces.push(decode(r.bytes(), spaceFields, { name: "", first: 0, shards: 0 })),
  3: (m, r) => m.routes.push(decode(r.bytes(), routeFields, { server: { id: "", region: "", http: "" }, shards: [] })),
};

const entryFields: Fields<PlaceEntry> = {
  1: (m, r) => (m.name = decodeName(r.bytes())),
  2: (m, r) => (m.version = toHex(r.bytes())),
  3: (m, r) => (m.sum = r.fixed32()),
  4: (m, r) => (m.deleted = r.bool()),
  5: (m, r) => (m.value = r.bytes().slice()),
  6: (m, r) => (m.number = r.uint32()),
  70: (m, r) => (m.ttlMs = Number(r.uint64())),
};

const readEntry = (r: BinaryReader): PlaceEntry => decode(r.bytes(), entryFields, { name: "", version: "", sum: 0, deleted: false, value: new Uint8Array() });

const receiptFields: Fields<Receipt> = {
  1: (m, r) => {
    for (const packed = new BinaryReader(r.bytes()); packed.pos < packed.len; ) m.totals.push(BigInt(packed.sint64()));
  },
  2: (m, r) => (m.failed = r.uint32()),
  3: (m, r) => m.objects.push(readEntry(r)),
};

const logEntryFields: Fields<WireLogPage["entries"][number]> = {
  1: (m, r) => (m.value = r.bytes().slice()),
  2: (m, r) => (m.sum = r.fixed32()),
  3: (m, r) => (m.writer = decodeName(r.bytes())), // which keeps different bytes apart
  4: (m, r) => (m.time = Number(r.fixed64())),
};

const logPageFields: Fields<WireLogPage> = {
  1: (m, r) => (m.id = BigInt(r.fixed64())),
  2: (m, r) => (m.last = Number(r.int64())),
  3: (m, r) => (m.first = Number(r.int64())),
  4: (m, r) => m.entries.push(decode(r.bytes(), logEntryFields, { value: new Uint8Array(), sum: 0, writer: "", time: 0 })),
  5: (m, r) => (m.keep = Number(r.int64())),
  6: (m, r) => (m.ttlMs = Number(r.uint64())),
};

const responseFields: Fields<Response> = {
  1: (m, r) => (m.id = Number(r.uint64())),
  2: (m, r) => (m.code = r.uint32()),
  3: (m, r) => (m.error = r.string()),
  4: (m, r) => (m.version = toHex(r.bytes())),
  5: (m, r) => (m.sum = r.fixed32()),
  6: (m, r) => (m.advice = decode(r.bytes(), adviceFields, { cluster: "", servers: [], move: false })),
  7: (m, r) => (m.goodbye = r.bool()),
  8: (m, r) => m.names.push(decodeName(r.bytes())),
  9: (m, r) => (m.cursor = r.bytes().slice()),
  10: (m, r) => (m.tokenLifeMs = Number(r.uint64())),
  11: (m, r) => (m.frameChecksums = r.bool()),
  12: (m, r) => (m.full = r.bool()),
  190: (m, r) => (m.noSuchSpace = r.bool()),
  13: (m, r) => (m.clock = Number(r.fixed64())),
  32: (m, r) => (m.void = r.bool()),
  33: (m, r) => (m.notReady = r.bool()),
  34: (m, r) => (m.misdated = r.bool()),
  35: (m, r) => (m.until = Number(r.fixed64())),
  16: (m, r) => (m.earliest = Number(r.fixed64())),
  17: (m, r) => (m.connection = r.bytes().slice()),
  // A copy, so that `value.buffer` is the value alone and keeps nothing else alive.
  15: (m, r) => (m.value = r.bytes().slice()),
  20: (m, r) => (m.shardMap = decode(r.bytes(), shardMapFields, { shards: 0, spaces: [], routes: [] })),
  30: (m, r) => (m.ttlMs = Number(r.uint64())),
  31: (m, r) => (m.found = r.bool()),
  40: (m, r) => (m.entries ??= []).push(readEntry(r)),
  41: (m, r) => (m.more = r.bool()),
  42: (m, r) => (m.whole = r.bool()),
  43: (m, r) => (m.kept = r.bytes()),
  44: (m, r) => (m.packed = r.bytes()),
  45: (m, r) => (m.part = r.bytes()),
  46: (m, r) => (m.lastPart = r.bool()),
  47: (m, r) => (m.wantsAck = r.bool()),
  50: (m, r) => (m.withdraws = r.bool()),
  51: (m, r) => (m.receiving = Number(r.uint64())),
  60: (m, r) => (m.maxChain = r.uint32()),
  85: (m, r) => (m.requestsPerS = r.uint32()),
  86: (m, r) => (m.maxRequests = r.uint32()),
  70: (m, r) => (m.receipt = decode(r.bytes(), receiptFields, { totals: [], failed: 0, objects: [] })),
  71: (m, r) => (m.log = decode(r.bytes(), logPageFields, { id: 0n, first: 0, last: 0, entries: [] })),
  72: (m, r) => (m.trimmedNext = Number(r.int64())),
  73: (m, r) => (m.logGone = r.bool()),
};

export function decodeResponse(body: Uint8Array): Response {
  return decode(body, responseFields, blankResponse());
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

export function toHex(bytes: Uint8Array): string {
  return bytes.reduce((hex, byte) => hex + byte.toString(16).padStart(2, "0"), "");
}

export function fromHex(hex: string): Uint8Array {
  return Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}
