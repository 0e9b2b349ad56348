// The plaza with tokens on, in Chromium: a visitor can play, and one with a client of their own can't cheat.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { connect, DeniedError, UnauthenticatedError } from "../dist/index.js";
import { openBrowser, shows } from "./browser.js";
import { until, url } from "./cluster.js";
import { lines, say, visit } from "./stall.js";

async function revoke(subject) {
  const headers = { Authorization: `Bearer ${(await readFile(`${process.env.CREDENTIALS}/admin.token`, "utf8")).trim()}` };
  await until("the revocation", async () => (await fetch(`${url}/v1/revoke?${new URLSearchParams({ subject })}`, { method: "POST", headers })).ok);
}

test("visitors trade and chat, and can't forge, erase, overspend or outlast a ban", { timeout: 240_000 }, async (t) => {
  await assert.rejects(connect(url, { timeoutMs: 60_000 }), UnauthenticatedError);
  const browser = await openBrowser(t);
  const [ada, bo] = [await visit(browser, "a"), await visit(browser, "c")];
  await shows(bo, "#server", "in c");
  await ada.click("#item-kite button");
  await shows(bo, "#item-kite button", "Buy for 10");
  await bo.click("#item-kite button");
  await shows(ada, "#gold", "55");
  await shows(bo, "#gold", "40");
  await say(bo, "thanks");
  await shows(ada, "#chat", "thanks");

  const hers = (await ada.locator("#visitors > g", { hasText: "you" }).getAttribute("id")).slice("visitor-".length);
  const { id, token } = await (await fetch(`${url}/dev/plaza`, { method: "POST" })).json();
  const eve = await connect(url, { token, route: () => null, timeoutMs: 60_000, onWarning() {} });
  t.after(() => eve.close());
  const [plaza, market] = [eve.space("plaza"), eve.space("plaza-market")];
  for (const cheat of [
    () => market.add(`{market}/gold/${id}`, 1000),
    () => market.put("{market}/items/kite", JSON.stringify({ owner: id })),
    () => market.deleteLog("{market}/chat"),
    () => market.trim("{market}/orders", 1),
    () => plaza.put("{plaza}/ball", "{}"),
    () => plaza.own("{plaza}/ball", hers, 5000),
    () => plaza.put("{plaza}/score", "0"),
    () => plaza.delete(`{plaza}/visitors/${hers}`),
  ]) await assert.rejects(cheat, DeniedError, String(cheat));

  // She outbids herself in Ada's name, until the price is more than she has.
  await market.append("{market}/chat", JSON.stringify({ who: hers, deed: "gave up" }));
  for (let price = 5; price <= 50; price += 5) await market.append("{market}/orders", JSON.stringify({ buyer: hers, item: "drum", price }));
  await until("her last order to be served", async () => (await market.get("{market}/served")).text().startsWith("12 "));
  await shows(ada, "#item-drum button", "Buy for 50");
  await market.append("{market}/chat", JSON.stringify({ who: hers, text: "it is me" }));
  await shows(ada, "#chat", "it is me");
  assert.equal(await ada.locator("#chat li:last-child > :first-child").textContent(), id.split("-").slice(0, 2).join(" "));
  assert.equal(await ada.textContent("#gold"), "55");
  assert.ok(!(await lines(ada)).includes("gave up"));

  await revoke(hers);
  await shows(ada, "#trouble", "revoked");
  await say(bo, "alone");
  await shows(bo, "#chat", "alone");
  assert.ok(!(await lines(ada)).includes("alone"));
});
