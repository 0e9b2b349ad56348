// The plaza's trades and chat, used as a person would in Chromium.
import assert from "node:assert/strict";
import { test } from "node:test";
import { connect } from "../dist/index.js";
import { openBrowser, shows } from "./browser.js";
import { act, running, until, url } from "./cluster.js";
import { lines, say, visit } from "./stall.js";

test("of two visitors who buy at once, one pays and gets the souvenir, and can sell it on", { timeout: 120_000 }, async (t) => {
  const browser = await openBrowser(t);
  const pages = await Promise.all([visit(browser, "a"), visit(browser, "c")]); // both are the first visit
  // Each buys at the first price, even if the other's trade is on its screen by then.
  await Promise.all(pages.map((page) => page.locator("#item-kite button").evaluate((button) => Object.assign(button, { value: 5 }).click())));
  for (const page of pages) await shows(page, "#item-kite button", "for 10");
  const [winner, loser] = (await pages[0].isDisabled("#item-kite button")) ? pages : pages.toReversed();
  await shows(loser, "#notice", "Somebody was quicker");
  const gold = () => Promise.all([winner, loser].map((page) => page.textContent("#gold")));
  assert.deepEqual(await gold(), ["45", "50"]);

  await loser.click("#item-kite button");
  for (const page of pages) await shows(page, "#item-kite button", "for 15");
  assert.deepEqual(await gold(), ["55", "40"]);
  assert.match(await loser.textContent("#item-kite"), /yours/);
  await shows(winner, "#chat", "for 10");
  assert.deepEqual(await lines(winner), ["bought the kite for 5", "bought the kite for 10"]);
});

test("no value that a visitor writes stops another's plaza", { timeout: 120_000 }, async (t) => {
  const plaza = (await connect(url)).space("plaza");
  t.after(() => plaza.close());
  const odd = { toString: 0, valueOf: 0 };
  const names = ["things/0", "things/1", "ball", "visitors/eve"].map((name) => `{plaza}/${name}`);
  const values = [{ x: odd, y: [odd] }, odd, { x: odd }, { hue: odd, score: odd, region: odd }];
  await Promise.all(names.map((name, i) => plaza.put(name, JSON.stringify(values[i]))));
  const page = await visit(await openBrowser(t), "a");
  await shows(page, "#scores", "eve");
  await plaza.put("{plaza}/visitors/later", "{}", { ttlMs: 60_000 });
  await shows(page, "#scores", "later");
  await Promise.all([...names, "{plaza}/visitors/later"].map((name) => plaza.delete(name)));
});

test("everyone has the chat's lines as text, once and in one order, while a server dies", { timeout: 120_000 }, async (t) => {
  const browser = await openBrowser(t);
  const pages = [await visit(browser, "a"), await visit(browser, "c")];
  const market = (await connect(url)).space("plaza-market");
  t.after(() => market.close());
  await shows(pages[1], "#chat", "bought");
  await market.deleteLog("{market}/chat");
  for (const junk of ["not JSON", "7", '{"who":3,"text":{"toString":1}}']) await market.append("{market}/chat", junk);

  const said = ['<img src=x onerror="throw 1"> &amp; <b>bold</b>', "שלום 👋 “é”", "x".repeat(200)];
  for (const text of said) await say(pages[0], text);
  await shows(pages[1], "#server", "in c");
  const prefix = (await pages[1].textContent("#server")).slice(0, 6);
  for (let i = 0; i < 6; i++) {
    if (i === 3) await act((await running()).find((s) => s.id.startsWith(prefix)).id, "kill");
    said.push(`0 says ${i}`, `1 says ${i}`);
    await Promise.all(pages.map((page, who) => say(page, `${who} says ${i}`)));
  }
  pages.push(await visit(browser, "b"));
  for (const page of pages) await until("every line", async () => (await lines(page)).length >= said.length);
  const [first, ...others] = await Promise.all(pages.map(lines));
  assert.deepEqual(first.toSorted(), said.toSorted());
  assert.deepEqual(others, [first, first]);
  for (const who of ["0", "1"]) assert.deepEqual(first.filter((text) => text.startsWith(who)), said.filter((text) => text.startsWith(who)));
  assert.equal(await pages[1].locator("#chat img, #chat b").count(), 0);
  assert.ok(await pages[1].locator("#chat").evaluate((chat) => chat.scrollWidth <= chat.clientWidth), "a long word widens the chat");
});
