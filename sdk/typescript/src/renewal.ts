import type { Connection } from "./connection.js";
import { MIN_RENEWAL_MS } from "./rules.js";
import { jitter, sleep } from "./time.js";
import { Code, type Hello, Op } from "./wire.js";

const MAX_WAIT_MS = 24 * 3600_000;

/**
 * Replaces a connection's token when about half of its time has gone, so that its
 * watches carry on. If that fails, the server says goodbye in the end, and the
 * client connects again.
 */
export async function renewToken(connection: Connection, hello: Hello, life: number, source: (signal: AbortSignal) => Promise<string | undefined>): Promise<void> {
  for (let ends = Date.now() + life, left = life; left > 0; left = ends - Date.now()) {
    await sleep(Math.min(Math.max(left / 2 + jitter(left / 8), MIN_RENEWAL_MS), MAX_WAIT_MS), connection.signal);
    if (connection.retired) return;
    const token = await source(connection.signal);
    if (token === undefined) continue;
    const { response } = await connection.roundTrip({ op: Op.Auth, hello: { ...hello, token } });
    if (response?.code === Code.OK) ends = Date.now() + (response.tokenLifeMs ?? 0);
  }
}
