import type { Connection } from "./connection.js";
import type { Lineup } from "./lineup.js";
import { MAX_STAGGER_MS, MIN_STAGGER_MS } from "./rules.js";
import { backoff, jitter, onAbort } from "./time.js";

export interface Dialer {
  /** Connects and exchanges hellos. */
  open(url: string, signal: AbortSignal): Promise<Connection>;
  failed(url: string, error: unknown): void;
  /** The client's region, or "" if it has yet to learn that. */
  readonly home: string;
}

/**
 * Tries addresses in order, without waiting long for any. Returns the first
 * server that welcomes clients, or else any that answered, or else nothing.
 */
export function race(line: Lineup, dialer: Dialer, signal: AbortSignal): Promise<Connection | undefined> {
  return new Promise((resolve) => {
    const pending = new Map<number, { url: string; controller: AbortController }>();
    let next = 0;
    let over = false;
    let fallback: Connection | undefined;
    let staggerTimer: ReturnType<typeof setTimeout> | undefined;
    let ignore = () => {};

    function end(winner: Connection | undefined) {
      over = true;
      ignore();
      clearTimeout(staggerTimer);
      for (const { controller } of pending.values()) controller.abort();
      if (winner !== fallback) fallback?.close("another server answered");
      resolve(winner);
    }

    function advance() {
      clearTimeout(staggerTimer);
      const url = line.take();
      if (url) {
        const stagger = backoff(MIN_STAGGER_MS, pending.size, MAX_STAGGER_MS);
        staggerTimer = setTimeout(advance, stagger + jitter(stagger / 2));
        void attempt(next++, url);
      } else if (pending.size === 0) {
        end(fallback);
      }
    }

    async function attempt(index: number, url: string) {
      const began = performance.now();
      const controller = new AbortController();
      pending.set(index, { url, controller });
      const connection = await dialer.open(url, controller.signal).catch((error) => {
        if (!over) dialer.failed(url, error);
        line.failed(url, performance.now() - began);
      });
      pending.delete(index);
      if (over) return connection?.close("another server answered");
      if (connection && !connection.advice.move) {
        // To avoid those that a far server has outrun would keep the client abroad. They may only be busy with a crowd.
        const abroad = dialer.home !== "" && connection.server.region !== dialer.home;
        for (const [i, slower] of pending) {
          if (i < index && !abroad) dialer.failed(slower.url, "another server answered sooner");
        }
        return end(connection);
      }
      if (connection) {
        dialer.failed(url, "the server is leaving or not ready");
        fallback?.close("another server answered");
        fallback = connection;
        line.answered();
      }
      advance();
    }

    ignore = onAbort(signal, () => end(undefined));
    if (!over) advance();
  });
}
