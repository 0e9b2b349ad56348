// The TypeScript client's driver: see ../README.md. It is copied beside a build of the client.
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "./dist/index.js";

let connected;
const cancels = new Map();
const owners = new Map();
let paused; // a promise, while the application takes no changes of places
let resume;

const hex = (bytes) => Buffer.from(bytes).toString("hex");
const object = (entry) => (entry ? { value: hex(entry.value), version: entry.version, ttl: entry.ttlMs } : {});
const place = (entries) => Object.fromEntries([...entries].map(([name, entry]) => [`@${name}`, entry ? hex(entry.value) : "-"]));

function say(id, status, fields = {}) {
  const pairs = Object.entries(fields).filter(([, value]) => value != null);
  console.log([id, status, ...pairs.map((pair) => pair.map(encodeURIComponent).join("="))].join(" "));
}

const committed = (done) => (done ? { version: done.version, totals: done.totals.join(" ") } : {});

function optionsOf(args) {
  const options = "if" in args ? { ifAbsent: args.if === "absent", ifPresent: args.if === "present" } : {};
  if ("if_version" in args) options.ifVersion = args.if_version;
  if ("ttl" in args) options.ttlMs = Number(args.ttl);
  if ("keep_ttl" in args) options.keepTtl = true;
  if ("keep" in args) options.keep = Number(args.keep);
  for (const bound of ["min", "max"]) if (bound in args) options[bound] = BigInt(args[bound]);
  return options;
}

function steps(args) {
  const all = [];
  for (const [key, text] of Object.entries(args)) {
    const [i, own] = key.split(".");
    if (own) (all[i] ??= {})[own] = text;
  }
  return all.map((step) => ({
    op: step.op, name: step.name, ...optionsOf(step),
    ...("value" in step && { value: Buffer.from(step.value, "hex") }),
    ...("delta" in step && { delta: BigInt(step.delta) }),
  }));
}

async function call(id, verb, args) {
  const { name } = args;
  const client = "space" in args ? connected.space(args.space) : connected;
  const value = Buffer.from(args.value ?? "", "hex");
  const ttlMs = args.ttl && Number(args.ttl);
  const start = { after: args.after && Number(args.after), last: args.last && Number(args.last) };
  const { signal } = cancels.set(id, new AbortController()).get(id);
  const options = { signal, ...optionsOf(args) };
  switch (verb) {
    case "connect":
      connected = await connect(args.target?.startsWith("file:") ? () => readFile(args.target.slice("file:".length), "utf8") : args.target, {
        region: args.region,
        routing: "routing" in args,
        timeoutMs: Number(args.timeout),
        token: args.token_file && (() => readFile(args.token_file, "utf8")),
        onWarning: (message) => say(0, "warning", { message }),
        onConnectionChange: (is) => say(1, "changed", { connected: is }),
      });
      return {};
    case "server": return { id: client.stats().server?.id, connected: client.connected };
    case "refresh_token": return client.refreshToken();
    case "get": return object(await client.get(name));
    case "put": return { version: await client.put(name, value, options) };
    case "delete": return client.delete(name, options);
    case "add": return { total: await client.add(name, BigInt(args.delta), options) };
    case "expire": return { version: await client.expire(name, ttlMs ?? null, options) };
    case "append": {
      const change = (old) => Buffer.concat([old?.value ?? Buffer.alloc(0), value]);
      return { ttl: (await client.update(name, args.delay ? (old) => sleep(Number(args.delay), change(old)) : change, { signal, ttlMs })).ttlMs };
    }
    case "get_place": return place(await client.getPlace(name));
    case "get_many":
    case "snapshot": {
      const names = name.split(",");
      return place((await client[verb === "snapshot" ? verb : "getMany"](names)).flatMap((entry, i) => (entry ? [[names[i], entry]] : [])));
    }
    case "commit": return committed(await client.commit(steps(args), { signal }));
    case "move":
      return committed(await client.transact([name, args.to], ([item, taken]) =>
        (item && !taken ? [...steps(args), { op: "delete", name }, { op: "put", name: args.to, value: item.value }] : [])));
    case "log_append": return { number: await client.append(name, value, options) };
    case "read_log": {
      const { entries, last, keep = 0, ttlMs: ttl = 0 } = await client.readLog(name, { ...start, limit: args.limit && Number(args.limit) });
      return { ...place(entries.map((entry) => [entry.number, entry])), last, keep, ttl };
    }
    case "follow":
      for await (const entry of client.follow(name, { ...start, signal, skipGaps: "skip_gaps" in args })) {
        await paused;
        say(id, "event", { number: entry.number, time: entry.time, writer: entry.writer, value: hex(entry.value) });
      }
      return {};
    case "retain": return client.retain(name, options);
    case "trim": return client.trim(name, Number(args.through));
    case "delete_log": return client.deleteLog(name);
    case "list_logs": return { names: await client.listLogs(name) };
    case "list": {
      const names = {};
      for await (const found of client.list(name)) names[`@${found}`] = "";
      return names;
    }
    case "watch":
      for await (const entry of client.watch(name, { signal })) say(id, "event", object(entry));
      return {};
    case "watch_place":
      for await (const changes of client.watchPlace(name, { signal, maxRate: args.rate && Number(args.rate) })) {
        await paused;
        say(id, "event", place(changes));
      }
      return {};
    case "own": {
      const owner = await client.own(name, args.label, ttlMs);
      owners.set(id, owner);
      say(id, "event", { value: hex(owner.taken.value) });
      return void (await once(owner.lost, "abort"));
    }
    case "owner_put": return owners.get(args.id).put(value);
    case "release": return owners.get(args.id).release();
    case "pause": return void (paused = new Promise((resolve) => (resume = resolve)));
    case "resume": return resume();
    case "cancel": return cancels.get(args.id)?.abort();
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const [id, verb, ...pairs] = line.split(" ");
  call(id, verb, Object.fromEntries(pairs.map((pair) => pair.split("=").map(decodeURIComponent)))).then(
    (fields) => say(id, "ok", fields),
    (error) => say(id, error.code ?? "crashed", { message: error.message, next: error.next, step: error.step?.index, name: error.step?.name, ...object(error.current) }),
  ).finally(() => cancels.delete(id));
}
process.exit();
