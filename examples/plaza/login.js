// How a visitor gets in. With `theseus dev --tokens`, backend.go says what their token allows.

/** @type {() => Promise<{ id: string, options: import("../../sdk/typescript/src/index.js").ConnectOptions }>} */
export async function logIn() {
  const answer = await fetch("../dev/plaza", { method: "POST" });
  if (!answer.ok) throw new Error(await answer.text());
  const { id, token } = await answer.json();
  // A browser doesn't trust the throwaway cluster's certificate, so `theseus dev` passes its connections on.
  return { id, options: token ? { token, route: (server) => `${location.origin}/dev/via/${server.id}/v1/ws` } : {} };
}

/**
 * An id begins with the visitor's name, so nobody can show another's. Without tokens, a client may have written anything.
 * @type {(id: unknown) => string}
 */
export const nameOf = (id) => (typeof id === "string" ? id.slice(0, 40).split("-").slice(0, 2).join(" ") : "");
