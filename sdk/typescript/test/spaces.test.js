// Spaces behind `theseus dev`: names that other languages' drivers can't spell, routing, and the dashboard.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { connect, InvalidError } from "../dist/index.js";
import { openBrowser, shows } from "./browser.js";
import { relayed, until, url } from "./cluster.js";

test("a space that is made after the client has connected", { timeout: 300_000 }, async (t) => {
  const db = await connect(url, { routing: true, timeoutMs: 30_000 });
  t.after(() => db.close());
  await promisify(execFile)(process.env.THESEUS_BIN, ["space", "create", "paris", "--shards", "5", "--addr", url]);
  const paris = db.space("paris");
  const names = ["{p}/é", "{p}/\udcff", ...Array.from({ length: 20 }, (_, i) => `n${i}`)];
  await until("calls in both spaces without a relay", async () => {
    const before = await relayed();
    await Promise.all(names.flatMap((name) => [paris.put(name, "in"), db.get(name)]));
    return (await relayed()) === before;
  });

  const listed = [];
  for await (const name of paris.list()) listed.push(name);
  assert.deepEqual(listed.sort(), names.toSorted());
  assert.deepEqual([...(await paris.getPlace("{p}/")).keys()].sort(), names.slice(0, 2));
  const qualified = "\0\udcfftheseus\0sparis\0{p}/";
  for (const call of ["get", "delete", "getPlace"]) await assert.rejects(db[call](qualified), InvalidError);
  for (const call of ["list", "watch", "watchPlace"]) await assert.rejects(db[call](qualified).next(), InvalidError);

  const busy = setInterval(() => paris.put("ball", "").catch(() => {}), 20);
  t.after(() => clearInterval(busy));
  const dashboard = await (await openBrowser(t)).newPage();
  await dashboard.goto(url);
  await shows(dashboard, "#space-rows tr:last-child", /^paris1none-no5at rest$/);
  await shows(dashboard, "#hot", "paris ball");
});
