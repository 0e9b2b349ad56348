/** A browser resumes TLS sessions by itself, with each host. */
export function openSocket(url: string, _client: object): WebSocket {
  return new WebSocket(url);
}

export function dropSocket(socket: WebSocket): void {
  socket.close();
}
