// The TypeScript client as a driver of the outside check: calls come in on standard
// input, and what the application sees goes out in that order, one JSON object a line.
import { readFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { createInterface } from "node:readline";
import tls from "node:tls";
import { pathToFileURL } from "node:url";

const { CLIENT, SERVERS, REGION, CACHE, CA, TOKEN_FILE } = process.env;
const { connect } = await import(pathToFileURL(CLIENT));
const text = (path) => readFileSync(path, "utf8");
const tell = (answer) => process.stdout.write(JSON.stringify(answer) + "\n");
const show = (entry) => (entry ? { value: entry.text(), version: entry.version } : {});

// Node reads NODE_EXTRA_CA_CERTS only once, and the authority may be rotated.
const dial = tls.connect;
tls.connect = (options) => dial({ ...options, ca: text(CA) });
syncBuiltinESMExports();

// The file lists --listen addresses, and the HTTP frontend is two ports up.
const target = () => text(SERVERS).trim().split("\n").map((line) => `${CA ? "https" : "http"}://${line.replace(/\d+$/, (port) => +port + 2)}`);
const db = await connect(target, { region: REGION, cacheBytes: +CACHE, token: CA ? () => text(TOKEN_FILE) : undefined, timeoutMs: 60_000 });

tell({ id: 0 });

const watches = new Map();
const owners = new Map();
for await (const line of createInterface({ input: process.stdin })) void serve(JSON.parse(line));
db.close();

async function serve({ id, kind, name, value, ms, options, owner }) {
  const limit = id % 2 ? { timeoutMs: ms } : { signal: AbortSignal.timeout(ms) };
  Object.assign(limit, options);
  try {
    if (kind === "add") tell({ id, value: String(await db.add(name, BigInt(value), limit)) });
    if (kind === "get") tell({ id, ...show(await db.get(name, limit)) });
    if (kind === "put") tell({ id, version: await db.put(name, value, limit) });
    if (kind === "delete") tell({ id, ...(await db.delete(name, limit)) });
    if (kind === "renew") tell({ id, version: await db.expire(name, options.ttlMs ?? null, { ...limit, ttlMs: undefined }) });
    if (kind === "own") {
      owners.set(id, await db.own(name, "", options.ttlMs, { ...limit, ttlMs: undefined }));
      tell({ id, ...show(owners.get(id).taken) });
    }
    if (kind === "owner put") tell({ id, ...(await owners.get(owner).put(value)) });
    if (kind === "release") tell({ id, ...(await owners.get(owner).release()) });
    if (kind === "unwatch") watches.get(id).abort();
    if (kind === "event") {
      const { signal } = watches.set(id, new AbortController()).get(id);
      for await (const entry of db.watch(name, { signal, maxRate: 100 })) tell({ id, ...show(entry) });
      tell({ id, error: "the watch ended" });
    }
  } catch (error) {
    tell({ id, code: error.code, error: String(error), ...show(error.current) });
  }
}
