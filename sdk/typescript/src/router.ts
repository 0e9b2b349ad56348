import type { Connection } from "./connection.js";
import { Link, type LinkHost } from "./link.js";
import { headOf, splitName } from "./name.js";
import { shardOf } from "./shard.js";
import type { ShardMap, Space } from "./wire.js";

/** Bounds the memory that a shard map can ask for. */
const MAX_SHARDS = 1 << 16;

/**
 * Sends a request to the holder of its shard, by a map that the client's main
 * connection keeps up to date. The map is a hint. Any server takes any request, and
 * relays it if need be, so a request never waits for a map or for a connection.
 */
export class Router {
  private readonly byShard: (Link | undefined)[] = [];
  /** By the head of their names. */
  private readonly spaces = new Map<string, Space>();
  private links: Link[] = [];

  constructor(private readonly host: LinkHost) {}

  /** Returns the connection to the holder of a name, or else to a relay, or else nothing. */
  pick(name: Uint8Array, avoid?: Connection): Connection | undefined {
    const shard = this.shardOf(name);
    if (shard < 0) return undefined;
    const connection = this.byShard[shard]?.connection;
    return connection && connection !== avoid ? connection : this.relay(shard, avoid);
  }

  /** Returns any link's connection. Starting from the shard's number spreads a lost server's share over all the others. */
  relay(shard: number, avoid?: Connection): Connection | undefined {
    const { links } = this;
    for (let i = 0; i < links.length; i++) {
      const { connection } = links[(shard + i) % links.length];
      if (connection && connection !== avoid) return connection;
    }
  }

  /** Reports whether the holder of a name can be reached, and not through `connection`. A watch asks between events, so that it follows its object. */
  bypasses(name: Uint8Array | undefined, connection: Connection | undefined): boolean {
    const holder = name && this.byShard[this.shardOf(name)]?.connection;
    return !!holder && holder !== connection;
  }

  /** Takes in the routes that a server has pushed. */
  apply({ shards, spaces, routes }: ShardMap): void {
    if (shards === 0 || shards > MAX_SHARDS) return;
    const known = [...this.links];
    for (const space of [{ name: "", first: 0, shards }, ...spaces]) {
      if (space.shards === 0 || space.first + space.shards > MAX_SHARDS) continue;
      this.spaces.set(headOf(space.name), space);
      this.byShard.length = Math.max(this.byShard.length, space.first + space.shards);
    }
    for (const { server, shards: held } of routes) {
      let link = known.find((l) => l.server.id === server.id && l.server.http === server.http);
      if (!link) known.push((link = new Link(server, this.host, this.links.length > 0)));
      for (const shard of held) if (shard < this.byShard.length) this.byShard[shard] = link;
    }
    const used = new Set(this.byShard);
    this.links = known.filter((link) => used.has(link));
    for (const link of known) if (!used.has(link)) link.drop();
  }

  stop(): void {
    for (const link of this.links.splice(0)) link.drop();
  }

  /** How many links have a connection. */
  get connected(): number {
    return this.links.filter((link) => link.connection).length;
  }

  /** Is -1 if there is nowhere to route the name to, or the map lacks its space. */
  private shardOf(name: Uint8Array): number {
    if (this.links.length === 0) return -1;
    const [head, plain] = splitName(name);
    const space = this.spaces.get(head);
    return space ? space.first + shardOf(plain, space.shards) : -1;
  }
}
