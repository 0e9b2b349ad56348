import type { Connection, Owner } from "./connection.js";
import type { Server } from "./options.js";
import { AVOID_FOR_MS, LINK_SPREAD_MS, MAX_RELINK_MS, MAX_STRIKES, MIN_RELINK_MS } from "./rules.js";
import { backoff, Bell, jitter, sleep, within } from "./time.js";
import type { Advice } from "./wire.js";

/** What a link needs of its client. */
export interface LinkHost extends Pick<Owner, "pace" | "stats" | "closed" | "reached"> {
  /** Connects and exchanges hellos, or returns nothing. */
  openLink(server: Server, owner: Owner, signal: AbortSignal): Promise<Connection | undefined>;
  linkFailed(server: Server): void;
  /** Resolves once the main connection or another link has answered a ping, or there can be no main one. */
  pingOthers(silent: Connection): Promise<unknown>;
  /** Whether the main connection is in another region. */
  readonly abroad: boolean;
}

/** A routing client's way to one server. It reconnects until it is dropped. */
export class Link implements Owner {
  readonly pace;
  readonly stats;
  /** Unset while there is none that takes requests. */
  connection?: Connection;

  private readonly life = new AbortController();
  private readonly broke = new Bell();

  constructor(
    readonly server: Server,
    private readonly host: LinkHost,
    spread: boolean,
  ) {
    this.pace = host.pace;
    this.stats = host.stats;
    void this.keep(spread);
  }

  drop(): void {
    this.connection = undefined;
    this.life.abort();
  }

  advised(connection: Connection, advice: Advice): void {
    if (advice.move || advice.impaired) this.lost(connection);
    if (advice.impaired) connection.giveUp("the server is slow to reach its peers");
  }

  distrusted(connection: Connection): void {
    this.lost(connection);
  }

  lost(connection: Connection): void {
    if (connection !== this.connection) return;
    this.connection = undefined;
    this.broke.ring();
    this.host.linkFailed(this.server);
  }

  awaitAnother(silent: Connection, _why: string, signal: AbortSignal): Promise<unknown> {
    return within(signal, this.host.pingOthers(silent)).catch(() => {});
  }

  takeBack(connection: Connection): boolean {
    return connection === this.connection;
  }

  reached(): Promise<void> {
    return this.host.reached();
  }

  closed(connection: Connection): void {
    this.host.closed(connection);
  }

  private async keep(spread: boolean): Promise<void> {
    const { signal } = this.life;
    if (spread) await sleep(jitter(LINK_SPREAD_MS), signal);
    for (let failures = 0, missed = 0; !signal.aborted; failures++) {
      // A client that is away from its region gets no map, and so wouldn't hear that the server has retired.
      while (missed >= MAX_STRIKES && this.host.abroad && !signal.aborted) await sleep(MIN_RELINK_MS, signal);
      missed++;
      const connection = await this.host.openLink(this.server, this, signal);
      if (connection && !signal.aborted && !connection.retired && !connection.advice.move && !connection.advice.impaired && connection.server.id === this.server.id) {
        const began = performance.now();
        [this.connection, missed] = [connection, 0];
        await this.broke.wait(signal);
        if (performance.now() - began > MAX_RELINK_MS) failures = 0;
      }
      connection?.retire("the client no longer routes to this server");
      if (connection?.hasStalled) await sleep(AVOID_FOR_MS, signal); // the server would welcome it back, and hold more calls
      const wait = backoff(MIN_RELINK_MS, failures, MAX_RELINK_MS);
      await sleep(wait / 2 + jitter(wait / 2), signal);
    }
  }
}
