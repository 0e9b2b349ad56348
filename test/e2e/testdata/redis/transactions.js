// The transactions of Node's Redis libraries, in a database 1 that has them. usage: node transactions.js PORT
const assert = require("node:assert/strict");
const { test } = require("node:test");

const url = `redis://127.0.0.1:${process.argv[2]}/1`;

test("node-redis", async (t) => {
  const { createClient, WatchError } = require("redis");
  const client = await createClient({ url }).connect();
  t.after(() => client.destroy());
  await client.mSet({ "{node}/ada": "10", "{node}/bob": "0" });
  const pay = () => client.multi().decr("{node}/ada").incr("{node}/bob").get("{node}/ada").exec();
  assert.deepEqual(await Promise.all([pay(), pay()]), [[9, 1, "9"], [8, 2, "8"]]);
  await client.watch("{node}/ada");
  await client.set("{node}/ada", "8");
  await assert.rejects(pay(), WatchError);
  await assert.rejects(client.multi().incr("{node}/bob").incr("elsewhere").exec(), /not in one place/);
  assert.deepEqual(await client.mGet(["{node}/ada", "{node}/bob"]), ["8", "2"]);
});

test("ioredis", async (t) => {
  const client = new (require("ioredis"))(url);
  t.after(() => client.disconnect());
  const [set, incr, get] = await client.multi().set("{io}/a", "x").incr("{io}/a").get("{io}/a").exec();
  assert.deepEqual([set, get], [[null, "OK"], [null, "x"]]);
  assert.match(incr[0].message, /not an integer/);
  await client.watch("{io}/a");
  await client.del("{io}/a");
  assert.equal(await client.multi().set("{io}/b", "y").exec(), null);
  assert.equal(await client.exists("{io}/a", "{io}/b"), 0);
});

for (const library of ["ioredis", "ioredis5"]) {
  test(`${library} commits nothing once it has lost its watch, with the guide's setting`, async (t) => {
    const shared = new (require(library))(url);
    const client = shared.duplicate({ retryStrategy: null });
    t.after(() => shared.disconnect());
    t.after(() => client.disconnect());
    await client.watch("{lost}/a");
    await new Promise((closed) => client.once("close", closed).stream.destroy());
    await assert.rejects(client.multi().set("{lost}/a", "x").exec());
    assert.equal(await shared.exists("{lost}/a"), 0);
  });
}
