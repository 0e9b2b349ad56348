// An application server in Node routes by the shard map, and headsets in Chromium
// follow their place, while the servers that they use are replaced and killed.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { connect } from "../dist/index.js";
import { openBrowser } from "./browser.js";
import { act, relayed, settledWithout, until, url } from "./cluster.js";
import { startWorkload } from "./workload.js";

async function startHeadsets(t) {
  const page = await (await openBrowser(t)).newPage();
  await page.route("**/workload.js", (route) => route.fulfill({ path: fileURLToPath(new URL("workload.js", import.meta.url)) }));
  await page.goto(`${url}/readyz`);
  const workload = await page.evaluateHandle(async () => {
    const [{ connect }, { startWorkload }] = await Promise.all([import("/plaza/theseus.js"), import("/workload.js")]);
    return startWorkload(connect, location.origin, "world/{plaza}");
  });
  return { progress: () => workload.evaluate((w) => w.progress()), stop: () => workload.evaluate((w) => w.stop()) };
}

test("requests go straight to the holder, whoever that is", { timeout: 300_000 }, async (t) => {
  const routing = (target, options) => connect(target, { ...options, routing: true });
  const workloads = { routing: await startWorkload(routing, url, "é"), headsets: await startHeadsets(t) };
  const progress = () => Promise.all(Object.values(workloads).map((w) => w.progress()));
  /** Waits for a stretch of work, watches included, in which nothing is relayed. */
  const direct = () =>
    until("work without a relay", async () => {
      const [count, before] = [await relayed().catch(() => NaN), await progress()];
      await until("more work", async () => (await progress()).every((p, i) => p.done > before[i].done + 100));
      return (await relayed().catch(() => NaN)) === count;
    });

  await direct();
  const [replaced, , killed] = (await workloads.headsets.progress()).servers;
  await act(replaced.id, "replace");
  await settledWithout(replaced.id);
  await direct();
  assert.deepEqual((await progress()).flatMap((p) => p.failures), [], "replacing a server failed operations");

  await act(killed.id, "kill");
  await settledWithout(killed.id);
  await direct();
  const failed = (await progress()).flatMap((p) => p.failures);
  assert.deepEqual(failed.filter((f) => f.op === "get" || f.outcome !== "unknown"), []);

  for (const [kind, workload] of Object.entries(workloads)) {
    const file = join(process.env.SCRATCH, `${kind}.jsonl`);
    writeFileSync(file, (await workload.stop()).map((line) => `${JSON.stringify(line)}\n`).join(""));
    t.diagnostic(`${kind}: ${execFileSync(process.env.THESEUS_BIN, ["check", file], { encoding: "utf8" }).trim()}`);
  }
});
