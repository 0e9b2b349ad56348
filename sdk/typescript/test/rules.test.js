// The rules of docs/protocol.md, one hostile server at a time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ClusterClock } from "../dist/attempts.js";
import { checksum } from "../dist/checksum.js";
import { connect, InvalidError, UnavailableError, UnknownOutcomeError } from "../dist/index.js";
import { PlaceWatch } from "../dist/place.js";
import { Digests } from "../dist/digests.js";
import { listing } from "../dist/listing.js";
import { Order } from "../dist/order.js";
import { PRESENT, Reader, Record, Verdict, View } from "../dist/record.js";
import { DOUBTS_AT_ONCE } from "../dist/rules.js";
import { Deadline } from "../dist/time.js";
import * as proto from "../dist/proto/client.js";
import { Throttle } from "../dist/throttle.js";
import { Action, Code, Condition, Op } from "../dist/wire.js";
import { fakeServer } from "./fake.js";

function scripted(name, body, options) {
  test(name, { timeout: 60_000 }, async (t) => {
    const fake = await fakeServer(t);
    const db = await connect(fake.url, { timeoutMs: 30_000, ...options });
    t.after(() => db.close());
    await body(db, fake, t);
  });
}

/** Makes a call, and has the server answer it. */
async function exchange(call, fake, response) {
  const request = await fake.next();
  request.answer(response);
  return [await call, request];
}

/** A resent write would reach the server before a later read does. */
async function assertNothingResent(db, fake) {
  const [, request] = await exchange(db.get("x"), fake, { code: Code.NotFound });
  assert.equal(request.op, Op.Get);
}

test("the checksum is CRC-32C", () => assert.equal(checksum(Buffer.from("123456789")), 0xe3069283));

for (const [how, end] of Object.entries({
  "a closed connection": (request) => request.socket.terminate(),
  "the answer unknown": (request) => request.answer({ code: Code.Unknown }),
  "a code from the future": (request) => request.answer({ code: 99 }),
  "bytes that are no frame": (request) => request.socket.send(Buffer.from("HTTP/1.1 400")),
  "an abort": (_, controller) => controller.abort(),
})) {
  scripted(`after ${how}, a write is unknown and is not resent`, async (db, fake) => {
    for (const write of [(options) => db.put("x", "v", options), (options) => db.delete("x", options)]) {
      const controller = new AbortController();
      const failed = assert.rejects(write({ signal: controller.signal }), UnknownOutcomeError);
      end(await fake.next(), controller);
      await failed;
      await assertNothingResent(db, fake);
    }
  });
}

scripted("a write that certainly wasn't applied is resent, with the bytes it began with", async (db, fake) => {
  const bytes = Buffer.from("first");
  const put = db.put("x", bytes);
  bytes.fill(0);
  (await fake.next()).answer({ code: Code.Unavailable });
  (await fake.next()).answer({ code: Code.Unavailable, goodbye: true });
  const [version, request] = await exchange(put, fake, { version: 1 });
  assert.deepEqual([version, request.value], ["01", "first"]);
});

scripted("a write aborted before it leaves is unavailable, and never leaves", async (db, fake) => {
  const controller = new AbortController();
  const put = db.put("x", "v", { signal: controller.signal });
  controller.abort("changed my mind");
  await assert.rejects(put, { code: "unavailable", cause: "changed my mind" });
  await assertNothingResent(db, fake);
});

scripted("on a frozen server, reads move and writes wait for their answer", async (db, fake) => {
  const put = db.put("x", "v");
  const stuck = await fake.next();
  stuck.socket.frozen = true;
  const [, read] = await exchange(db.get("y"), fake, { code: Code.NotFound });
  assert.equal(read.op, Op.Get);
  assert.notEqual(read.socket, stuck.socket);
  stuck.answer({ version: 2 });
  assert.equal(await put, "02");
});

scripted("after a sleep, a write isn't risked on a socket that may be dead", async (db, fake, t) => {
  const [, before] = await exchange(db.get("x"), fake, { code: Code.NotFound });
  before.socket.frozen = true;
  const { now } = Date;
  t.mock.method(Date, "now", () => now() + 3_600_000);
  const [version] = await exchange(db.put("x", "v"), fake, { version: 1 });
  assert.equal(version, "01");
});

scripted("a damaged value is read again, and a frame may come in pieces", async (db, fake) => {
  const get = db.get("x");
  (await fake.next()).answer({ value: "wrong", version: 1, sum: checksum(Buffer.from("right")) });
  const again = await fake.next();
  for (const byte of again.frame({ value: "right", version: 1 })) again.socket.send(Buffer.of(byte));
  assert.equal((await get).text(), "right");
});

scripted("refusals are retried only within a budget", async (db, fake) => {
  const gets = Promise.allSettled(Array.from({ length: 50 }, () => db.get("x")));
  const began = performance.now();
  for (let request; !Array.isArray((request = await Promise.race([gets, fake.next()]))); ) request.answer({ code: Code.Unavailable });
  assert.ok((await gets).every(({ reason }) => reason instanceof UnavailableError));
  assert.ok(db.stats().retries <= 10 + (performance.now() - began) / 1000);
});

scripted("the cache is confirmed by every read, and can't be spoilt", async (db, fake) => {
  const [first] = await exchange(db.get("x"), fake, { value: "kept", version: 3 });
  first.value.fill(0);
  const [second, request] = await exchange(db.get("x"), fake, { code: Code.Unchanged, version: 3 });
  assert.deepEqual([second.text(), request.known], ["kept", 3]);
  await exchange(db.get("y"), fake, { value: "y".repeat(700), version: 1 });
  const [, evicted] = await exchange(db.get("x"), fake, { code: Code.NotFound });
  assert.equal(evicted.known, undefined);
}, { cacheBytes: 1000 });

const absent = { code: Code.NotFound };
for (const [what, seen, stale, fresh] of [
  ["an older value", { value: "new", version: 3 }, { value: "old", version: 2 }, { value: "new", version: 3 }],
  ["an absence from before the first write", { value: "new", version: 3 }, absent, { value: "new", version: 3 }],
  ["a value whose delete has been forgotten", absent, { value: "old", version: 2 }, absent],
]) {
  scripted(`a watch doesn't deliver ${what} that a read has overtaken`, async (db, fake) => {
    const next = db.watch("x").next();
    const subscription = await fake.next();
    await exchange(db.get("x"), fake, seen);
    subscription.answer(stale);
    fake.next().then((again) => again.answer(fresh));
    assert.equal((await next).value?.text(), fresh.value);
  });
}

scripted("a slow watcher skips to the last value, and a watch ends with its signal or its client", async (db, fake) => {
  const controller = new AbortController();
  const watch = db.watch("x", { signal: controller.signal });
  const [, subscription] = await exchange(watch.next(), fake, { value: "1", version: 1 });
  for (let version = 2; version <= 200; version++) subscription.answer({ value: `${version}`, version });
  await exchange(db.get("y"), fake, absent); // so those have all arrived
  assert.equal((await watch.next()).value.text(), "200");
  const [aborted, closed] = [watch.next(), db.watch("y").next()];
  await fake.next();
  controller.abort();
  assert.ok((await aborted).done);
  db.close();
  assert.ok((await closed).done);
  await assert.rejects(db.get("x"), /closed/);
});

scripted("a quiet watch notices a frozen server, and doesn't repeat itself on the next", async (db, fake) => {
  const watch = db.watch("x");
  const [, first] = await exchange(watch.next(), fake, { value: "1", version: 1 });
  first.socket.frozen = true;
  const next = watch.next();
  const second = await fake.next();
  second.answer({ value: "1", version: 1 });
  await sleep(50);
  second.answer({ value: "2", version: 2 });
  assert.equal((await next).value.text(), "2");
});

let issued = 0;
scripted("each connection gets a fresh token, and another cluster is never used", async (db, fake) => {
  fake.hello = { advice: "stranger" };
  const get = db.get("x");
  (await fake.next()).socket.terminate();
  while (fake.tokens.length < 3) await sleep(10);
  assert.deepEqual([fake.tokens.slice(0, 3), fake.requests], [["t1", "t2", "t3"], []]);
  fake.hello = { advice: "cluster" };
  await exchange(get, fake, absent);
}, { token: async () => `t${++issued}` });

scripted("what is wrong is said at once", async (db, fake) => {
  for (const call of [
    () => db.get(""), () => db.get("é".repeat(513)), () => db.get("\ud800"), () => db.getIfChanged("x", "?"), () => db.get("x", { timeoutMs: NaN }),
    () => db.put("x", "v", { ttlMs: 0 }), () => db.add("x", 0.5), () => db.put("x", { a: 1 }), () => db.put("x", new Uint8Array(2 ** 20 + 1)),
    () => db.watch("x", { maxRate: 0.5 }).next(), () => connect("localhost:7480"),
  ]) {
    await assert.rejects(call, InvalidError, String(call));
  }
  await assert.rejects(connect("http://127.0.0.1:1", { timeoutMs: 200 }), UnavailableError);
  fake.hello = { goodbye: true, code: Code.Invalid, error: "no such version" };
  await assert.rejects(connect(fake.url), { code: "invalid", message: "no such version" });
});

const [ID, BORN, FROM, UNTIL] = [1, 2, 3, 4];

/** Lets the client hear the cluster clock, which is how a server offers retries. */
async function offerRetries(db, fake) {
  fake.clock = 1e15;
  await exchange(db.get("x"), fake, { code: Code.NotFound });
}

for (const [how, end] of Object.entries({
  "a closed connection": (request) => request.socket.terminate(),
  "the answer unknown": (request) => request.answer({ code: Code.Unknown }),
  "a frozen server": (request) => (request.socket.frozen = true),
})) {
  scripted(`after ${how}, a write is retried if the server gives its clock`, async (db, fake) => {
    await offerRetries(db, fake);
    for (const write of [() => db.put("x", "v"), () => db.delete("x")]) {
      const written = write();
      const first = await fake.next();
      end(first);
      const [, { retry }] = await exchange(written, fake, { version: 1 });
      assert.equal(first.retry[FROM] ?? 0, 0); // protobuf may leave a zero out
      assert.deepEqual([retry[ID], retry[BORN], retry[FROM]], [first.retry[ID], first.retry[BORN], first.retry[UNTIL]]);
      assert.ok(retry[UNTIL] > retry[FROM]);
    }
  });
}

scripted("a write in doubt is not sent to a server that offers no retries", async (db, fake) => {
  await offerRetries(db, fake);
  const failed = assert.rejects(db.put("x", "v"), UnknownOutcomeError);
  const request = await fake.next();
  fake.clock = 0;
  request.socket.terminate();
  await failed;
  await assertNothingResent(db, fake);
});

scripted("a write in doubt stays unknown if its retry is denied", async (db, fake) => {
  await offerRetries(db, fake);
  const failed = assert.rejects(db.put("x", "v"), UnknownOutcomeError);
  (await fake.next()).answer({ code: Code.Unknown });
  (await fake.next()).answer({ code: Code.Denied });
  await failed;
});

test("a place's watch keeps nothing of names that came and went while the application was busy", async () => {
  let subscriber;
  const connection = { checkSpace() {}, watch: (_, s) => ((subscriber = s), () => {}) };
  const watch = new PlaceWatch({ pace: { served() {} }, connectionFor: async () => connection }, { op: Op.WatchPlace, name: "{p}" }, new AbortController().signal);
  await watch.wait();
  subscriber.event({ code: Code.OK });
  watch.take();
  const value = new Uint8Array(1);
  for (let i = 0; i < 1000; i++) {
    subscriber.event({ code: Code.OK, entries: [{ name: `{p}${i}`, value, sum: checksum(value), version: "01" }] });
    subscriber.event({ code: Code.OK, entries: [{ name: `{p}${i - 1}`, deleted: true }] });
  }
  assert.deepEqual([...watch.pending.keys()], ["{p}999"]);
});

test("merged writes are tried until the latest of their deadlines", async () => {
  const limits = [];
  const order = new Order(async (_, deadline) => (limits.push(Math.ceil(deadline.left / 10_000)), { version: "01" }));
  const deadlines = [1, 2, 4, 3].map((n) => new Deadline(n * 10_000));
  await Promise.all(deadlines.map((deadline) => order.run("x", { op: Op.Delete }, deadline).finally(deadline.release)));
  assert.deepEqual(limits, [1, 4]);
});

test("a value's text keeps a leading byte-order mark", async () => {
  const { Entry } = await import("../dist/entry.js");
  const entry = new Entry(new TextEncoder().encode("\ufeff1"), "01");
  assert.equal(entry.text(), "\ufeff1");
  assert.equal(entry.json(), 1);
});

test("the refusal of more merged writes than fit on the stack leaves their name usable", async () => {
  const refused = { version: "", entry: null, partial: true, verdict: new Error("not a number") };
  const [burst, later] = [new Deadline(600000), new Deadline(600000)];
  let requests = 0;
  const order = new Order(async ({ update }) => {
    if (++requests === 3) burst.expire(); // the group has been split, and the rest needn't be tried
    return update ? refused : { version: "01", entry: null };
  });
  const adds = Array.from({ length: 150000 }, () => order.run("total", { op: Op.Update, update: { action: 3, delta: 1n } }, burst));
  const ends = await Promise.allSettled(adds);
  assert.equal(ends.find(({ reason }) => reason instanceof RangeError), undefined);
  assert.equal((await order.run("total", { op: Op.Delete }, later)).version, "01");
  [burst, later].forEach((deadline) => deadline.release());
});

test("a wall clock that is set forward doesn't move the estimate of the cluster clock", (t) => {
  const [clock, start, wall] = [new ClusterClock(), 1e15, Date.now];
  clock.note({ clock: start });
  t.mock.method(Date, "now", () => wall() + 3_600_000);
  assert.ok(clock.unsure, "a write would not ping first");
  clock.note({ clock: start + 1000 });
  assert.ok(clock.now() < start + 60e6);
});

test("a listing takes in more new names than its view holds", async () => {
  for (const [created, passes] of [[11_000, 1], [21_000, 2]]) {
    const record = new Record();
    const stored = ["m", "n"];
    let [names, begun] = [[], 0];
    const ask = async (cursor) => (cursor ? { names: stored.filter((name) => name > "m") } : (begun++, { names: stored.filter((name) => name <= "m"), cursor: [1] }));
    for await (const name of listing(() => ({ view: new View(record, Reader.Listing, ""), ask, exists: assert.fail }))) {
      if (names.push(name) > 1) continue;
      for (let i = 0; i < created; i++) {
        stored.push((i % 2 ? "a" : "z") + i);
        record.noteCall(stored.at(-1), { version: "01", entry: null, partial: true }, record.now());
      }
    }
    assert.deepEqual([names.sort(), begun], [stored.sort(), passes]);
  }
});

test("a listing holds nothing back while its loop runs", async () => {
  const record = new Record();
  const view = new View(record, Reader.Listing, "p/");
  const ask = async () => {
    record.noteCall("p/new", { version: "01", entry: null, partial: true }, record.now());
    view.holdOthers(60_000);
    return { names: [] };
  };
  const names = [];
  for await (const name of listing(() => ({ view, ask, exists: assert.fail }))) {
    names.push(name);
    assert.equal(record.holdOn(name), undefined, "a write in the loop would wait for the listing, which waits for the loop");
  }
  assert.deepEqual(names, ["p/new"]);
});

test("a listing's long round of reads holds nothing back", async () => {
  const record = new Record();
  const before = record.now();
  const view = new View(record, Reader.Listing, "");
  // A call that began before the listing leaves its name in doubt.
  const doubt = (name) => record.noteCall(name, { version: "01", entry: null, partial: true }, before);
  const ask = async () => (doubt("first"), { names: [] });
  let reads = 0;
  const exists = async () => {
    assert.equal(record.holdOn("any"), undefined);
    if (reads++ === 0) for (let i = 0; i <= DOUBTS_AT_ONCE; i++) doubt(`name${i}`);
    return false;
  };
  for await (const name of listing(() => ({ view, ask, exists }))) assert.fail(name);
  assert.equal(reads, DOUBTS_AT_ONCE + 2);
});

test("a listing doesn't settle a doubt with the version of a delete", async () => {
  const record = new Record();
  const before = record.now();
  const view = new View(record, Reader.Listing, "");
  const ask = async () => {
    record.noteCall("ball", { version: "02", entry: null }, before);
    new View(record, Reader.Listing, "").show("ball", PRESENT);
    return { names: [] };
  };
  const asked = [];
  for await (const name of listing(() => ({ view, ask, exists: async (...read) => (asked.push(read), false) }))) assert.fail(name);
  assert.deepEqual(asked, [["ball", ""]]);
});

test("a page is not in doubt for what an older listing lacked", async () => {
  const record = new Record();
  const older = new View(record, Reader.Listing, "");
  const ask = async (cursor) => (cursor ? { names: ["new"] } : (older.showRest(new Set()), { names: [], cursor: [1] }));
  const names = [];
  for await (const name of listing(() => ({ view: new View(record, Reader.Listing, ""), ask, exists: assert.fail }))) names.push(name);
  assert.deepEqual(names, ["new"]);
});

scripted("getMany reads a name once, however often it is given", async (db, fake) => {
  let reads = 0;
  const serve = () => fake.next().then((request) => (request.answer({ version: ++reads, value: `${reads}` }), serve()));
  void serve();
  // The second would be sent after the first had been answered.
  const entries = await db.getMany(["ball", ...Array.from({ length: 200 }, (_, i) => `other${i}`), "ball"]);
  assert.deepEqual([reads, entries.length, entries.at(-1).text()], [201, 202, entries[0].text()]);
  assert.notEqual(entries.at(-1).value, entries[0].value);
});

test("a listing leaves out a name whose delete is answered together with its read", async () => {
  const record = new Record();
  const view = new View(record, Reader.Listing, "");
  // An absence from a call that began before the listing leaves the page's name in doubt.
  const ask = async () => (record.noteCall("x", { version: "", entry: null }, 0), { names: ["x"] });
  const exists = async (name) => {
    record.noteCall(name, { version: "01", entry: null, partial: true }, record.now());
    queueMicrotask(() => record.noteCall(name, { version: "02", entry: null }, record.now()));
    return true;
  };
  for await (const name of listing(() => ({ view, ask, exists }))) assert.fail(`${name} was listed after its delete`);
});

test("an older listing's end brings no name back", () => {
  const record = new Record();
  const [older, newer, place] = [Reader.Listing, Reader.Listing, Reader.Place].map((kind) => new View(record, kind, "p/"));
  place.showRest(new Set());
  older.showRest(new Set(["p/x"]));
  assert.notEqual(newer.judge("p/x", PRESENT)[1], Verdict.InOrder);
});

scripted("a listing that waits for another call keeps its time limit", async (db, fake) => {
  const many = db.getMany(["room/ball"]).catch(() => {});
  await fake.next();
  const page = assert.rejects(db.list("room/", { timeoutMs: 500 }).next(), UnavailableError);
  void fake.next().then((request) => request.answer({}));
  assert.equal(await Promise.race([page, many.then(() => "the getMany ended first")]), undefined);
});

scripted("a listing never gives a name after its delete has returned, however closely its loop follows the answer", async (db) => {
  for (let microtasks = 0; microtasks < 50; microtasks++) {
    const arrived = sleep(1);
    db.retrier.run = async ({ op }) => {
      if (op === Op.List) return { names: ["a", "b"] };
      await arrived;
      for (let i = 0; op === Op.Delete && i < microtasks; i++) await null; // as when it has been merged
      return { code: Code.OK, version: "02", value: new Uint8Array() };
    };
    let [returned, deleting] = [false];
    for await (const name of db.list()) {
      assert.ok(!returned, `${name} was listed after its delete, with a lag of ${microtasks} microtasks`);
      if (name !== "a") continue;
      deleting = db.delete("b").then(() => (returned = true));
      await db.put("a", "");
    }
    await deleting;
  }
});

scripted("a listing whose loop awaits another never gives a name after its delete has returned", async (db) => {
  for (let round = 0; round < 100; round++) {
    const [microtasks, fails] = [(round >> 1) - 25, round % 2 === 1];
    let arrived;
    db.retrier.run = async ({ op, name }) => {
      if (!name) return { names: ["a", "b"] };
      await arrived;
      for (let i = 0; i < (op === Op.Delete ? microtasks : -microtasks); i++) await null;
      if (op === Op.List && fails) throw new Error("refused");
      return { code: Code.OK, version: "02", value: new Uint8Array(), names: [] };
    };
    let [returned, deleting] = [false];
    for await (const name of db.list()) {
      assert.ok(!returned, `${name} was listed after its delete, with a lag of ${microtasks} microtasks; the other listing failed: ${fails}`);
      if (name !== "a") continue;
      arrived = sleep(1);
      deleting = db.delete("b").then(() => (returned = true));
      await db.list("other").next().catch(() => {});
    }
    await deleting;
  }
});

test("a listing whose loop never waits ends in the task of its last page, though calls are under way", async () => {
  const record = new Record();
  let waited = false;
  const ask = async () => {
    for (const name of ["old", "new"]) record.countCall(name, 1);
    record.noteCall("new", { version: "01", entry: null, partial: true }, record.now());
    setImmediate(() => (waited = true));
    return { names: ["old"] };
  };
  const names = [];
  for await (const name of listing(() => ({ view: new View(record, Reader.Listing, ""), ask, exists: assert.fail }))) names.push(name);
  assert.deepEqual([names, waited], [["old", "new"], false]);
});

scripted("a listing never gives a name after the return of a delete that it had held back", async (db) => {
  for (let microtasks = 0; microtasks < 10; microtasks++) {
    let [reads, returned, deleting] = [0, false];
    const show = (...names) => names.forEach((name) => db.record.note(undefined, name, { version: "", entry: null, partial: true }, 0));
    db.retrier.run = async ({ op }) => {
      await sleep(1);
      if (op === Op.List) return show("a"), { names: [] };
      if (op === Op.Delete) return { code: Code.OK, version: "02", value: new Uint8Array() };
      if (++reads === 1) show("b", "c"); // so the listing reads again, and holds back writes
      if (reads === 3) {
        deleting = db.delete("b").then(() => (returned = true));
        await sleep(5);
      }
      return { code: Code.OK, version: "01", value: new Uint8Array() };
    };
    for await (const name of db.list()) {
      assert.ok(name !== "b" || !returned, `b was listed after its delete, with a lag of ${microtasks} microtasks`);
      for (let i = 0; i < microtasks; i++) await null;
    }
    await deleting;
  }
});

test("the enums have the numbers of client.proto", () => {
  for (const [kind, ours] of Object.entries({ Action, Code, Condition, Op })) {
    for (const [name, number] of Object.entries(ours).filter(([, number]) => typeof number === "number")) {
      assert.equal(number, proto[kind][name.replace(/(?<=.)(?=[A-Z][a-z])|(?<=[a-z])(?=[A-Z])/g, "_").toUpperCase()], `${kind}.${name}`);
    }
  }
});

test("a throttle follows what its server carries", () => {
  const [throttle, bytes, refused] = [new Throttle(), 64 << 10, { code: Code.Unavailable }];
  for (const [when, now, want, answer] of [
    ["at first", 0, 100],
    ["after a lost connection", 0, 100, refused],
    ["after other refusals", 0, 100, { ...refused, overloaded: true, notReady: true }],
    ["at a server that sends its clients away", 0, 100, { ...refused, overloaded: true }],
    ["in an overload", 0, 4, { code: Code.OK }],
    ["after some successes", 0, 4, { code: Code.OK }],
    ["after as many again", 0, 8],
    ["when those are long past", 1999, 4],
    ["after the overload", 2000, 100],
  ]) {
    for (let i = 0; i < want; i++) {
      assert.doesNotThrow(() => throttle.check(bytes, false, now), when);
      throttle.begin(bytes);
    }
    if (want < 100) assert.throws(() => throttle.check(bytes, false, now), UnavailableError, when);
    for (let i = 0; i < want; i++) throttle.end(bytes, answer, now);
  }
});

test("digests hold the names that were added, and no others", () => {
  const digests = new Digests();
  for (let i = 0; i < 200_000; i++) digests.add(`p/${2 * (i % 100_000)}`);
  for (let i = 0; i < 200_000; i++) assert.equal(digests.has(`p/${i}`), i % 2 === 0);
});
