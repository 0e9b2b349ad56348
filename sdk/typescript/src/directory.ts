import { InvalidError } from "./errors.js";
import type { ConnectOptions, Server, Target } from "./options.js";
import { AVOID_FOR_MS, LATER_ROUND_WIDTH, MAX_HOME_PAUSE_MS, MAX_STRIKES } from "./rules.js";
import { backoff } from "./time.js";
import type { Advice } from "./wire.js";

export interface Candidate extends Server {
  url: string;
}

/** What a client knows of its cluster. Servers are known by the URLs of their WebSockets. */
export class Directory {
  cluster = "";
  region: string;
  /** From the latest advice, for the next server. */
  cookie?: Uint8Array;
  /** Best first, as a server last advised. */
  private servers: Candidate[] = [];
  /** Those, and the last that were advised of each other region. A server that is cut off soon advises only its own. */
  private lastSeen: Candidate[] = [];
  /** The latest server was reached by another address than its own, such as a load balancer's. */
  indirect = false;
  /** By the latest lookup that found any. */
  named: string[] = [];
  /** Times are by the wall clock, so that a long sleep forgives. */
  private readonly strikes = new Map<string, { count: number; until: number }>();
  /** Whether the latest advice had a server of the client's region, even one that it has no route to. */
  regionListed = false;
  /** The ids of the region's servers, if the latest advice had none that the client has a route to. */
  private hidden: string[] = [];
  private scheme = "wss:";

  constructor(
    private readonly target: Target,
    private readonly options: ConnectOptions,
  ) {
    this.region = options.region ?? "";
  }

  /** Returns what the stable name stands for now, in random order. */
  async lookUp(): Promise<string[]> {
    const listed = typeof this.target === "function" ? await this.target() : this.target;
    const urls = (typeof listed === "string" ? listed.split(",") : listed).map(socketURL);
    if (urls.length === 0) throw new Error("the target lists no server");
    // Advice never talks a client out of TLS.
    this.scheme = urls.some((url) => url.startsWith("wss:")) ? "wss:" : "ws:";
    const drawn = urls.map((url) => ({ url, lot: Math.random() }));
    return (this.named = drawn.sort((a, b) => a.lot - b.lot).map(({ url }) => url));
  }

  learn(advice: Advice): void {
    this.cluster ||= advice.cluster;
    this.region ||= advice.server?.region ?? "";
    this.cookie = advice.cookie ?? this.cookie;
    if (advice.servers.length > 0) {
      this.regionListed = advice.servers.some(({ region }) => region === this.region);
      this.servers = advice.servers.map((server) => ({ ...server, url: this.route(server) })).filter(({ url }) => url);
      this.hidden = this.servers.length > 0 ? [] : advice.servers.filter(({ region }) => region === this.region).map(({ id }) => id);
      this.lastSeen = [...this.servers, ...this.lastSeen.filter((old) => !this.servers.some(({ region }) => region === old.region))];
    }
    // What a live server recommends this long after the trouble isn't retired.
    for (const [url, { until }] of this.strikes) {
      if (Date.now() - until > AVOID_FOR_MS) this.strikes.delete(url);
    }
  }

  /** Empty if the server can't be reached directly. */
  route(server: Server): string {
    try {
      const address = this.options.route ? this.options.route(server) : server.http && `${this.scheme}//${server.http}`;
      return address ? socketURL(address) : "";
    } catch {
      return "";
    }
  }

  /** Avoids an address for a while. */
  shun(url: string, ms = AVOID_FOR_MS): void {
    this.strikes.set(url, { count: this.count(url), until: Math.max(this.until(url), Date.now() + ms) });
  }

  /** Records a failed attempt. */
  strike(url: string): void {
    const count = this.count(url) + 1;
    this.strikes.set(url, { count, until: this.until(url) });
    this.shun(url, backoff(AVOID_FOR_MS, Math.max(count - MAX_STRIKES, 0), MAX_HOME_PAUSE_MS));
  }

  forgive(url: string): void {
    this.strikes.delete(url);
  }

  forgiveAttempts(): void {
    for (const [url, { count }] of this.strikes) if (count > 0) this.forgive(url);
  }

  /** The recommended addresses, best first: all, or the usable ones. */
  known(all: boolean): string[] {
    return this.servers.map(({ url }) => url).filter((url) => all || this.usable(url));
  }

  /**
   * Returns a usable server that is recommended above `current`; or else whether
   * one may become usable without further advice.
   */
  better(current: Server): Candidate | "later" | "none" {
    let later = false;
    for (const server of this.servers) {
      if (server.id === current.id || (current.region === this.region && server.region !== this.region)) break;
      const leadsHome = current.region !== this.region && server.region === this.region;
      if (this.count(server.url) >= MAX_STRIKES && !leadsHome) continue; // it is taken for retired
      if (Date.now() > this.until(server.url)) return server;
      later = true;
    }
    return later ? "later" : "none";
  }

  /** Whether the client's region has a usable server other than `current`. */
  hasNeighbour(current: Server): boolean {
    return this.servers.some(({ id, region, url }) => region === this.region && id !== current.id && this.usable(url));
  }

  /** The same, or one that only the stable name leads to, as behind a load balancer. */
  hasAlternative(current: Server): boolean {
    return this.hasNeighbour(current) || this.hidden.some((id) => id !== current.id);
  }

  /** The addresses that were last advised in a region. */
  inside(region: string): string[] {
    return this.lastSeen.filter((server) => server.region === region).map(({ url }) => url);
  }

  /** The addresses that may lead out of a region. */
  outside(region: string, named: string[]): string[] {
    const inside = this.inside(region);
    return this.rank([...this.lastSeen.map(({ url }) => url), ...named]).filter((url) => !inside.includes(url));
  }

  /** Ranks them all, unless the client may be behind a load balancer. The known addresses may then all be out of reach, so only one goes first. */
  candidates(named: string[], known: string[]): string[] {
    if (!this.indirect || known.length === 0) return this.rank([...named, ...known]);
    return [known[0], ...this.rank(named).filter((url) => !known.includes(url)).slice(0, LATER_ROUND_WIDTH / 2), ...known.slice(1)];
  }

  /** Adds the servers that are avoided though no attempt to connect has failed. They are better than none. */
  andUntried(urls: string[]): string[] {
    return [...new Set([...urls, ...this.known(true).filter((url) => this.count(url) === 0)])];
  }

  /** Drops repeats, and puts those that have failed least first. */
  rank(urls: string[]): string[] {
    const trouble = (url: string) => this.count(url) + (this.usable(url) ? 0 : 1);
    return [...new Set(urls)].sort((a, b) => trouble(a) - trouble(b));
  }

  private count(url: string): number {
    return this.strikes.get(url)?.count ?? 0;
  }

  private until(url: string): number {
    return this.strikes.get(url)?.until ?? 0;
  }

  private usable(url: string): boolean {
    return this.count(url) < MAX_STRIKES && Date.now() > this.until(url);
  }
}

function socketURL(address: string): string {
  try {
    const url = new URL(address.trim().replace(/^http/, "ws"));
    if (url.protocol !== "ws:" && url.protocol !== "wss:") throw new Error();
    if (!url.pathname.endsWith("/v1/ws")) url.pathname = url.pathname.replace(/\/?$/, "/v1/ws");
    url.hash = "";
    return url.href;
  } catch {
    throw new InvalidError(`"${address}" is not a URL such as https://theseus.example.com or http://127.0.0.1:7480`);
  }
}
