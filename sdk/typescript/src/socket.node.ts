// Node 20 has no WebSocket of its own.
import { isIP } from "node:net";
import { connect, type ConnectionOptions } from "node:tls";
import NodeWebSocket from "ws";

/** The latest TLS session of each client. Every server of its cluster can resume it. */
const sessions = new WeakMap<object, Buffer>();

export function openSocket(url: string, client: object): WebSocket {
  const resume = ({ host = "", port }: ConnectionOptions) =>
    connect({ host, port, servername: isIP(host) ? "" : host, session: sessions.get(client) }).on("session", (session) => sessions.set(client, session));
  const secure = url.startsWith("wss:") ? { createConnection: resume as never } : {};
  return new NodeWebSocket(url, { perMessageDeflate: false, ...secure }) as unknown as WebSocket;
}

// A polite close would wait half a minute for a frozen server, and keep the process alive.
export function dropSocket(socket: WebSocket): void {
  (socket as unknown as NodeWebSocket).terminate();
}
