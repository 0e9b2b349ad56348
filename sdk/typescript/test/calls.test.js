// Each call against real servers, and the package as a user would get it.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import WebSocket from "ws";
import { ConditionFailedError, connect, InvalidError, MAX_VALUE, NotANumberError, OverflowError } from "../dist/index.js";
import { Decoder, encode } from "../dist/wire.js";
import { url } from "./cluster.js";

execFileSync(process.env.THESEUS_BIN, ["space", "create", "market", "--transactions", "--shards", "2", "--addr", url]);

async function open(t, target, options) {
  const db = await connect(target, { timeoutMs: 30_000, ...options });
  t.after(() => db.close());
  return db;
}

test("values go there and back, and unchanged ones stay put", async (t) => {
  const [db, other] = [await open(t, url, { region: "c", cacheBytes: 4 << 20 }), await open(t, [url])];
  assert.equal(db.stats().server.region, "c");
  const value = randomBytes(MAX_VALUE);
  assert.equal(await db.get("big/🌍"), null);
  const version = await other.put("big/🌍", value);
  assert.ok(value.equals((await db.get("big/🌍")).value));

  const before = db.stats().bytesReceived;
  assert.ok(value.equals((await db.get("big/🌍")).value));
  assert.equal(await db.getIfChanged("big/🌍", version), "unchanged");
  assert.ok(db.stats().bytesReceived - before < 2000);

  // More than a connection may have under way at once.
  assert.ok((await other.getMany(Array(40).fill("big/🌍"))).every((entry) => value.equals(entry.value)));

  await other.put("big/🌍", "small");
  assert.equal((await db.getIfChanged("big/🌍", version)).text(), "small");
  await other.put("big/🌍", "");
  for (const reader of [db, db, other]) assert.equal((await reader.get("big/🌍")).text(), "");
  for await (const entry of db.watch("big/🌍")) if (entry.text() === "") break;
  await other.delete("big/🌍");
  assert.equal(await db.get("big/🌍"), null);
});

test("conditions, adds and expiry", async (t) => {
  const [db, other] = [await open(t, url, { region: "a", cacheBytes: 1 << 20 }), await open(t, url, { region: "c" })];
  const blockedBy = (text, version) => (error) =>
    error instanceof ConditionFailedError && error.current?.text() === text && error.current?.version === version;
  const first = await db.put("lock", "ana", { ifAbsent: true, ttlMs: 60_000 });
  await assert.rejects(other.put("lock", "bo", { ifAbsent: true }), blockedBy("ana", first));
  await assert.rejects(other.put("lock", "bo", { ifVersion: undefined }), InvalidError);
  const renewed = await db.expire("lock", 600_000, { ifVersion: first });
  for (const reader of [db, db, other]) assert.ok((await reader.get("lock")).ttlMs > 60_000);
  await assert.rejects(db.delete("lock", { ifVersion: first }), blockedBy("ana", renewed));
  await assert.rejects(db.add("lock", 1), NotANumberError);
  await db.expire("lock", null);
  assert.equal((await db.get("lock")).ttlMs, null);
  await db.expire("lock", 100);
  for await (const entry of other.watch("lock")) if (!entry) break;
  await assert.rejects(db.expire("lock", 100), blockedBy(undefined, undefined));

  const totals = await Promise.all(Array.from({ length: 20 }, (_, i) => (i % 2 ? db : other).add("score", -1)));
  assert.equal(new Set(totals).size, 20);
  assert.equal(await db.add("score", 2n ** 63n - 1n), 2n ** 63n - 21n);
  await assert.rejects(db.add("score", 21), OverflowError);

  await Promise.all([..."abcd"].map((letter, i) => (i % 2 ? db : other).update("word", (word) => (word?.text() ?? "") + letter)));
  assert.deepEqual([...(await db.update("word", () => undefined)).text()].sort(), [..."abcd"]);
});

test("a mistake that types would catch changes nothing in a transaction or a log", async (t) => {
  const db = (await open(t, url)).space("market");
  const [name, put] = ["{typo}/a", { op: "put", name: "{typo}/b", value: "" }];
  for (const [step, message] of [
    [{ op: "delete", name, if_absent: true }, /takes no "if_absent"/], [{ op: "delete", name, ifVersion: undefined }, /ifVersion/], [{ op: "set", name }, /op is one of/],
    [{ op: "put", name, value: {} }, /JSON.stringify/], [{ op: "add", name, delta: "1" }, /whole number/], [{ op: "trim", name }, /through/],
  ]) await assert.rejects(db.transact([name], () => [put, step]), { code: "invalid", message, step: { index: 1, name } });
  await assert.rejects(db.commit(put, put), /in an array/);
  await assert.rejects(db.commit([put, null]), InvalidError);
  await assert.rejects(db.snapshot(name), /in an array/);
  await assert.rejects(db.append(name, "", { ifAbsent: true }), /takes no "ifAbsent"/);
  await assert.rejects(db.append(name, "", { keep: 5 }), /takes no "keep"/);
  await assert.rejects(db.retain(name, 5), /\{ keep: 100 \}/);
  await assert.rejects(db.retain(name, { count: 5 }), /takes no "count"/);
  await assert.rejects(db.add(name, 1, { max: undefined }), /max is a whole number/);
  await assert.rejects(db.put(name, "1", { min: 0 }), /only an add/);
  await assert.rejects(db.readLog(name, { after: 1, last: 1 }), /either/);
  await assert.rejects(db.follow(name, 3).next(), /\{ after: 3 \}/);
  await assert.rejects(db.readLog(name, { after: "3" }), /not a string/);
  assert.deepEqual([await db.getPlace("{typo}/"), await db.listLogs(name)], [new Map(), []]);
});

test("list and getMany", async (t) => {
  const db = await open(t, async () => [url]);
  const names = Array.from({ length: 300 }, (_, i) => `many/${i}`);
  await Promise.all(names.map((name) => db.put(name, name)));
  const listed = [];
  for await (const name of db.list("many/", { pageSize: 70 })) listed.push(name);
  assert.deepEqual(listed.sort(), [...names].sort());
  assert.deepEqual((await db.getMany([...names, "many/none"])).map((entry) => entry?.text()), [...names, undefined]);
});

test("the packed package type-checks and runs the documents' snippets", () => {
  const app = join(process.env.SCRATCH, "app");
  const installed = join(app, "node_modules/@theseus-mem/client");
  const run = (command, args, cwd = app) => execFileSync(command, args, { cwd, encoding: "utf8" }).trim();
  mkdirSync(installed, { recursive: true });
  const tarball = run("npm", ["pack", "--silent", "--ignore-scripts", "--pack-destination", app], ".");
  run("tar", ["-xzf", tarball, "--strip-components=1", "-C", installed]);
  // It gets only the dependencies that it declares, and with no registry.
  for (const name of Object.keys(JSON.parse(readFileSync(join(installed, "package.json"))).dependencies)) {
    mkdirSync(join(app, "node_modules", name, ".."), { recursive: true });
    symlinkSync(resolve("node_modules", name), join(app, "node_modules", name));
  }

  const snippets = ["../../docs/guide.md", join(installed, "README.md")].flatMap((page) => {
    const found = [...readFileSync(page, "utf8").matchAll(/^```ts\n(.*?)^```\s+^```text\n(.*?)^```/gms)];
    assert.ok(found.length > 0, `${page} has no snippet`);
    return found;
  });
  snippets.forEach(([, code, output], i) => {
    for (const extension of ["mjs", "mts"]) writeFileSync(join(app, `${i}.${extension}`), code.replaceAll("http://127.0.0.1:7480", url));
    assert.equal(run(process.execPath, [`${i}.mjs`]), output.trim());
  });
  run(resolve("node_modules/.bin/tsc"), ["--noEmit", "--strict", "--module", "nodenext", "--target", "es2022", ...snippets.map((_, i) => `${i}.mts`)]);
});

test("a name that is not UTF-8 is listed as itself, and can be read", async (t) => {
  const db = await open(t, url);
  for (const byte of ["FE", "FF"]) await fetch(`${url}/v1/objects/bytes/%${byte}`, { method: "PUT", body: byte });
  const values = [];
  for await (const name of db.list("bytes/")) values.push(Buffer.from((await db.get(name)).value).toString());
  assert.deepEqual(values.sort(), ["FE", "FF"]);
  await assert.rejects(db.get("\udcc3\udca9"), /well-formed/); // a second spelling of "é"
});

test("a bit that is flipped on the way changes no outcome", async (t) => {
  const db = await open(t, url);
  for (const i of [0, 1]) await db.put(`acct/${i}`, `old ${i}`);
  // Flips the low bit of the pattern's last byte, in the next message that any socket sends with it.
  let pattern;
  const send = WebSocket.prototype.send;
  t.mock.method(WebSocket.prototype, "send", function (bytes) {
    const at = pattern ? Buffer.from(bytes).indexOf(pattern) : -1;
    if (at >= 0) (bytes[at + pattern.length - 1] ^= 1), (pattern = undefined);
    return send.call(this, bytes);
  });
  const text = async (name) => Buffer.from((await db.get(name))?.value ?? "absent").toString();
  for (const flipped of ["acct/0", "\x10\x04"]) { // the name, and the put's op
    pattern = flipped;
    await db.put("acct/0", `new ${flipped.length}`);
    assert.deepEqual([pattern, await text("acct/0"), await text("acct/1")], [undefined, `new ${flipped.length}`, "old 1"]);
  }
  pattern = "acct/1";
  assert.equal(await text("acct/1"), "old 1");
});

test("the decoder catches every flipped bit of a checksummed frame at once", () => {
  const frame = encode(7, { op: 0, value: Uint8Array.of(1, 2, 3) }, true); // reads as a response too
  assert.equal([...new Decoder().read(frame)][0].id, 7);
  for (let bit = 0; bit < 8 * frame.length; bit++) {
    const damaged = frame.slice();
    damaged[bit >> 3] ^= 1 << (bit & 7);
    assert.throws(() => [...new Decoder().read(damaged)], `bit ${bit}`);
  }
});
