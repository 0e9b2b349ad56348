// The client and the dashboard, against servers that want TLS and tokens.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { connect, DeniedError, UnauthenticatedError } from "../dist/index.js";
import { openBrowser, shows } from "./browser.js";
import { until, url } from "./cluster.js";

async function mint(...flags) {
  const args = ["credentials", "token", process.env.CREDENTIALS, "--subject", "ada", ...flags];
  return (await promisify(execFile)(process.env.THESEUS_BIN, args)).stdout;
}

const player = (ttl = "1h") => mint("--read", "plaza/", "--write", "plaza/ada", "--ttl", ttl);

async function open(t, options) {
  const db = await connect(url, { timeoutMs: 30_000, ...options });
  t.after(() => db.close());
  return db;
}

test("a token grants what it says, and no more", async (t) => {
  for (const token of [undefined, "forged"]) await assert.rejects(open(t, { token }), UnauthenticatedError);
  const db = await open(t, { token: await player(), region: "c" });
  assert.equal(db.stats().server.region, "c");
  await db.put("plaza/ada", "here");
  for (const call of [() => db.put("plaza/bo", "x"), () => db.get("vault"), () => db.watch("vault").next(), () => db.list("").next()]) {
    await assert.rejects(call, DeniedError, String(call));
  }
});

test("a function renews its token in place, while a fixed one runs out", async (t) => {
  const renewed = await open(t, { token: () => player("8s"), region: "c", route: () => null });
  const fixed = await open(t, { token: await player("9s") });
  const watch = renewed.watch("plaza/ada/later");
  assert.equal((await watch.next()).value, null);
  await until("the fixed token to expire", () => fixed.get("plaza/ada").then(() => false, (error) => (assert.ok(error instanceof UnauthenticatedError, error), true)));
  await renewed.put("plaza/ada/later", "still here");
  assert.equal((await watch.next()).value.text(), "still here");
  assert.equal(renewed.stats().server.region, "a", "with no route, it stays behind its target");
  assert.equal(renewed.stats().moves, 0);
});

test("the dashboard asks for a token, has no buttons, and shows a browser's hot object as text", async (t) => {
  const browser = await openBrowser(t, { ignoreHTTPSErrors: true });
  const page = await browser.newPage();
  await page.goto(url);
  for (const [prompt, token] of [["Paste", await player()], ["refused", await mint("--admin")]]) {
    await shows(page, "#login-why", prompt);
    await page.fill("#token", token.trim());
    await page.click("#login button");
  }
  await shows(page, "#headline", "All data is safe");
  assert.equal(await page.locator("main button").count(), 0);

  const app = await browser.newPage();
  await app.route("**/theseus.js", (route) => route.fulfill({ path: "../../examples/plaza/theseus.js" }));
  await app.goto(`${url}/readyz`);
  const name = "plaza/<img src=x onerror=alert(1)>";
  await app.evaluate(async ([token, name]) => {
    const db = await (await import("/theseus.js")).connect(location.origin, { token, region: "b", timeoutMs: 30_000 });
    setInterval(() => db.get(name), 50);
  }, [await player(), name]);
  await shows(page, "#hot", name);
  assert.equal(await page.locator("#hot img").count(), 0);
});
