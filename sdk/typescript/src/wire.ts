// The messages of proto/client.proto.
import type { Flight } from "./chain.js";
import type { Gate } from "./gate.js";
import { decodeName } from "./name.js";
import type { Server, Version } from "./options.js";
import type { Send } from "./order.js";

export enum Op { Hello = 1, Ping, Get, Put, Delete, List, Watch, Unwatch, Auth = 10, Update, WatchPlace, Commit, Snapshot, ReadPage, Replay, Follow, ReadLog, ListLogs, Ack }
export enum Code { OK, NotFound, Unavailable, Unknown, Invalid, Unchanged, Unauthenticated, Denied, ConditionFailed, NotANumber, Overflow }
export enum Action { Put = 1, Delete, Add, Expire, Check, Append = 7, Trim, DeleteLog }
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
}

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
}

export interface WireLogPage {
  id: bigint;
  first: number;
  last: number;
  entries: Summed[];
}

export interface Summed {
  value: Uint8Array;
  sum: number;
}

export interface Range {
  prefix: Uint8Array;
  after?: Uint8Array;
  era?: bigint;
  revision?: bigint;
  until?: bigint;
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
  claim?: { id: number; losses: number; ms: number };
  range?: Range;
  log?: LogRange;
  value?: Uint8Array;
  // The rest are not sent.
  gate?: Gate;
  flight?: Flight;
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

export interface Route {
  server: Server;
  shards: number[];
}

export interface PlaceEntry {
  expires?: boolean;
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
  claimed?: boolean;
  objects: PlaceEntry[];
  era: bigint;
  revision: bigint;
  after?: Uint8Array;
  startOver?: boolean;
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
  connection?: Uint8Array;
  withdraws?: boolean;
  maxChain?: number;
  requestsPerS?: number;
  receiving?: number;
  void?: boolean;
  notReady?: boolean;
  ttlMs?: number;
  found?: boolean;
  entries?: PlaceEntry[];
  receipt?: Receipt;
  log?: WireLogPage;
  trimmedNext?: number;
  logGone?: boolean;
  more?: boolean;
  whole?: boolean;
  kept?: Uint8Array;
  packed?: Uint8Array;
  part?: Uint8Array;
  lastPart?: boolean;
  wantsAck?: boolean;
  value: Uint8Array;
}

export function blankResponse(): Response {
  return { id: 0, code: Code.OK, error: "", version: "", sum: 0, goodbye: false, names: [], value: new Uint8Array() };
}

export function blankReceipt(): Receipt {
  return { totals: [], failed: 0, objects: [], era: 0n, revision: 0n };
}

export function isWrite(request: Request): boolean {
  return request.op === Op.Put || request.op === Op.Delete || request.op === Op.Update || request.op === Op.Commit;
}

export function isOnLog(action: Action): boolean {
  return action >= Action.Append;
}

/** Whether its latency is typical of reads and writes. */
export function isTimed(request: Request): boolean {
  return request.op === Op.Get || request.op === Op.Snapshot || isWrite(request);
}

/** Whether it may be slow at a healthy server. */
export function isPage({ op, range }: Request): boolean {
  return op === Op.List || op === Op.ListLogs || op === Op.ReadLog || !!range;
}

/** The objects that a request is a call on, each once. */
export function namesOf(request: Request): string[] {
  return request.steps ? [...new Set(request.steps.map(({ name }) => decodeName(name)))] : [decodeName(request.name!)];
}

/** The bytes of its values. */
export function sizeOf({ value, steps }: Request): number {
  return steps?.reduce((sum, step) => sum + (step.value?.length ?? 0), 0) ?? value?.length ?? 0;
}
