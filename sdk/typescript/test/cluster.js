// The real cluster that the Go test has started.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

export const url = process.env.THESEUS_URL;

export async function until(what, holds) {
  for (const end = Date.now() + 90_000; !(await holds()); await sleep(100)) assert.ok(Date.now() < end, `gave up waiting for ${what}`);
}

export async function running() {
  const { servers } = await (await fetch(`${url}/dev/servers`)).json();
  return servers.filter((s) => s.running);
}

export async function act(id, verb) {
  const response = await fetch(`${url}/dev/servers/${id}/${verb}`, { method: "POST" });
  assert.ok(response.ok, await response.text());
}

/** Waits until the cluster has settled without the given servers. */
export function settledWithout(...ids) {
  return until(`the cluster to settle without ${ids}`, async () => {
    const status = await fetch(`${url}/v1/status`).then((r) => r.json()).catch(() => ({}));
    return status.settled && !status.servers.some((s) => ids.includes(s.id));
  });
}

const members = async () => (await (await fetch(`${url}/v1/status`)).json()).servers.filter((s) => s.state === "live");

/** How many operations the live servers have relayed. */
export async function relayed() {
  const pages = await Promise.all((await members()).map(async (s) => (await fetch(`http://${s.http}/metrics`)).text()));
  return pages.reduce((sum, page) => sum + Number(/^theseus_relayed_total (.*)$/m.exec(page)[1]), 0);
}
