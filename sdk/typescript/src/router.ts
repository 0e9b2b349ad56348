import type { Connection } from "./connection.js";
import { Link, type LinkHost } from "./link.js";
import { shardOf } from "./shard.js";
import type { ShardMap } from "./wire.js";

/** Bounds the memory that a shard map can ask for. */
const MAX_SHARDS = 1 << 16;

/**
 * Sends a request to the holder of its shard, by a map that the client's main
 * connection keeps up to date. The map is a hint. Any server takes any request, and
 * relays it if need be, so a request never waits for a map or for a connection.
 */
export class Router {
  private readonly byShard: (Link | undefined)[] = [];
  private links: Link[] = [];

  constructor(private readonly host: LinkHost) {}

  /** Returns the connection to the holder of a name, or else to a relay, or else nothing. */
  pick(name: Uint8Array, avoid?: Connection): Connection | undefined {
    const { links } = this;
    if (links.length === 0) return undefined;
    const shard = shardOf(name, this.byShard.length);
    let connection = this.byShard[shard]?.connection;
    // Starting from the shard's number spreads a lost server's share over all the others.
    for (let i = 0; !connection || connection === avoid; i++) {
      if (i === links.length) return undefined;
      connection = links[(shard + i) % links.length].connection;
    }
    return connection;
  }

  /** Reports whether the holder of a name can be reached, and not through `connection`. A watch asks between events, so that it follows its object. */
  bypasses(name: Uint8Array | undefined, connection: Connection | undefined): boolean {
    const holder = name && this.links.length > 0 && this.byShard[shardOf(name, this.byShard.length)]?.connection;
    return !!holder && holder !== connection;
  }

  /** Takes in the routes that a server has pushed. */
  apply({ shards, routes }: ShardMap): void {
    if (shards === 0 || shards > MAX_SHARDS) return;
    const known = [...this.links];
    this.byShard.length = shards;
    for (const { server, shards: held } of routes) {
      let link = known.find((l) => l.server.id === server.id && l.server.http === server.http);
      if (!link) known.push((link = new Link(server, this.host, this.links.length > 0)));
      for (const shard of held) if (shard < shards) this.byShard[shard] = link;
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
}
