/**
 * The cluster's stable name, which is used again whenever all known servers are
 * gone: the URL of any server's HTTP port or of a load balancer (`https://`,
 * `http://`, `wss://` or `ws://`), several of them, or a function that finds some.
 */
export type Target = string | readonly string[] | (() => readonly string[] | Promise<readonly string[]>);

/** Identifies one write of an object, and may be stored. Of one object's versions, the newer compares higher. */
export type Version = string;

export interface CallOptions {
  /** Ends the call. A write that had been sent then ends in UnknownOutcomeError. */
  signal?: AbortSignal;
  /** How long to keep trying. The default is the client's, or five seconds. */
  timeoutMs?: number;
}

/** A value to write. A string is stored as UTF-8. */
export type Value = string | ArrayBuffer | ArrayBufferView;

/**
 * A write takes at most one condition, and throws ConditionFailedError if that doesn't hold.
 * The token must grant reading the name as well as writing it.
 */
export interface ConditionOptions extends CallOptions {
  /** The object must exist, and still have this version. If the key is present, it must hold a version. */
  ifVersion?: Version;
  ifAbsent?: boolean;
  ifPresent?: boolean;
}

export interface TtlOptions extends CallOptions {
  /** No read that starts after this long finds the object, and watchers hear within a second. */
  ttlMs?: number;
}

export interface PutOptions extends ConditionOptions, TtlOptions {
  /** Leaves the object's expiry as it is. Otherwise a put without `ttlMs` removes it. */
  keepTtl?: boolean;
}

/** An add throws ConditionFailedError if its total would be outside these. If a key is present, it must hold a number. */
export interface Bounds {
  min?: number | bigint;
  max?: number | bigint;
}

export interface AddOptions extends ConditionOptions, TtlOptions, Bounds {}

/** How much a log keeps. What is left out has no limit. */
export interface Retention {
  /** Its newest so many entries. */
  keep?: number;
  /** Each entry for so long, as this was when it was appended. */
  ttlMs?: number;
}

/** Where to start in a log. With neither, that is at the oldest entry that is kept. */
export interface LogStart {
  /** The number of the last entry that the caller has, or 0 for all. */
  after?: number;
  /** So many entries before the end, or at the oldest if fewer are kept. 0 gives only new ones. */
  last?: number;
}

export interface FollowOptions extends LogStart {
  /** Passes over entries that have been trimmed, in place of throwing TrimmedError. The entries' numbers show any gap. */
  skipGaps?: boolean;
  /** Ends the loop, without an error. */
  signal?: AbortSignal;
}

export interface ReadLogOptions extends CallOptions, LogStart {
  /** The most entries: 1,000 by default and at most. */
  limit?: number;
}

/** `signal` covers only the first connection; `timeoutMs` also sets the default for calls. */
export interface ConnectOptions extends CallOptions {
  /** The region whose servers to use while it can. The default is that of the first to answer. */
  region?: string;
  /** Credentials. A function is asked before each new connection, when half of a token's time has gone, and by `refreshToken`. */
  token?: string | (() => string | Promise<string>);
  /**
   * Keeps up to this many bytes of values, so that `get` fetches only what has
   * changed. Every read still asks the cluster, and is just as atomic.
   *
   * It saves bytes but no round trip, and that gain wasn't measured. It is off by default because it takes memory.
   * Turn it on to read large values again that seldom change. journal/typescript-client.md is on this client.
   */
  cacheBytes?: number;
  /**
   * Where to reach a server that the cluster recommends; null if there is no way.
   * The default is its advertised HTTP address, with the target's scheme. Behind a
   * load balancer, pass `() => null` to go through the target every time.
   */
  route?: (server: Server) => string | null;
  /**
   * Keeps a connection to each server of the region, and sends each request straight
   * to the one that holds the object. That saves a hop. It suits an application server.
   * Without it, a client keeps one connection, to the server that holds the `{tag}` that it uses.
   *
   * With the Go client it cut the relayed share from 80% to 0.3%, and CPU by 14%. It is off by default
   * because 40,000 headsets would make 800,000 connections. See journal/routing.md.
   */
  routing?: boolean;
  /** Is told when the client has to use another region's server. The default is `console.warn`. */
  onWarning?: (message: string) => void;
  /** Is told whenever `connected` changes after `connect`. A move from one live server to another is no change. */
  onConnectionChange?: (connected: boolean) => void;
}

export interface WatchOptions {
  /** Ends the loop, without an error. */
  signal?: AbortSignal;
  /** The most updates a second: 30 by default, 1,000 at most. For each object of a place, 60 by default and 120 at most. */
  maxRate?: number;
}

export interface ListOptions extends CallOptions {
  /** The most names to fetch at a time, up to 1,000. By default, pages grow to a second's worth. */
  pageSize?: number;
}

export interface Server {
  id: string;
  region: string;
  /** host:port, or empty if the server has no HTTP port. */
  http: string;
}

/** What a client has done since `connect`. */
export interface Stats {
  /** The server in use; null between connections. */
  server: Server | null;
  /** With `routing`, the servers that requests can go straight to. */
  routes: number;
  /** Connection attempts. */
  dials: number;
  /** Times that the stable name was used. */
  lookups: number;
  /** Connections made after the first. */
  moves: number;
  /** Requests sent again. */
  retries: number;
  bytesSent: number;
  bytesReceived: number;
}
