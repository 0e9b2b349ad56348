// A page that writes with fetch, from another origin. Chromium sends a request again if its connection breaks.
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { test } from "node:test";
import { openBrowser } from "./browser.js";
import { url } from "./cluster.js";

async function listen(t, server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return server.address().port;
}

/** Deals connections to the servers in turn. While `lose` is set, it breaks the connection of the next add that succeeds. */
function balancer(servers, state) {
  return net.createServer((page) => {
    const [host, port] = servers[state.connections++ % servers.length].split(":");
    const server = net.connect(port, host);
    const end = () => [page, server].forEach((socket) => socket.destroy());
    for (const socket of [page, server]) socket.on("error", end).on("close", end);
    page.pipe(server).on("data", (answer) => {
      if (!state.lose || !answer.toString().startsWith("HTTP/1.1 200")) return page.write(answer);
      state.lose = false;
      end();
    });
  });
}

test("an add whose answer is lost counts once", { timeout: 120_000 }, async (t) => {
  const state = { connections: 0, lose: false };
  const { servers } = await (await fetch(`${url}/v1/members`)).json();
  const api = `http://127.0.0.1:${await listen(t, balancer(servers.map((s) => s.http), state))}/v1/objects`;
  const page = await (await openBrowser(t)).newPage();
  await page.goto(`http://localhost:${await listen(t, http.createServer((_, response) => response.end("a page")))}`);
  const call = (path, init) => page.evaluate(([to, init]) => fetch(to, init).then(async (r) => (await r.text()).trim()), [`${api}/${path}`, init]);

  for (const [name, headers] of Object.entries({ plain: {}, token: { Authorization: "Bearer any" }, key: { "Idempotency-Key": crypto.randomUUID() } })) {
    await call(name, { method: "PUT", body: "10" });
    state.lose = true;
    assert.equal(await call(`${name}?add=1`, { method: "POST", headers }), "11", name);
    assert.equal(state.lose, false);
    assert.equal(await call(name), "11", name);
  }
});
