// What the plaza asks of Theseus. market.js has its trades and its chat, and scene.js only draws.
//
// It lives in a space whose home is region a, so a call from there needn't leave that region:
//
//   theseus space create plaza --home a --survive zone --shards 1
//
// Its objects are in one place, so one watch follows them all.
//
//   {plaza}/things/N      where a thing lies. Anyone writes it, and the last write wins.
//   {plaza}/ball          where the ball is. Only its owner writes it.
//   {plaza}/ball/owner    the id of that visitor. `own` keeps this.
//   {plaza}/score         the coins in the fountain. Everyone adds to it.
//   {plaza}/visitors/ID   where a visitor is. It expires unless that visitor keeps writing it.
//
// No write is awaited. The client keeps each object's writes in order, and skips those that a later one replaces.
import { ConditionFailedError, connect, OWNER_SUFFIX, TheseusError } from "./theseus.js";
import { logIn, nameOf } from "./login.js";
import { openMarket } from "./market.js";
import { parse } from "./parse.js";
import * as scene from "./scene.js";

const HEARTBEAT_MS = 1500;
/** How long a visitor, and their hold on the ball, outlast a tab that has vanished. */
const PRESENCE_MS = 5000;
const CATCH_UP_MS = 400;

const region = new URLSearchParams(location.search).get("region") ?? "a";
let shownOut = false;
const onConnectionChange = (connected) => shownOut || scene.showTrouble(connected ? "" : "Reconnecting…");
const giveUp = (error) => {
  scene.showTrouble(`Can't enter the plaza: ${error.message} Reload to try again.`);
  throw error;
};
const { id, options } = await logIn().catch(giveUp);
const cluster = await connect(location.origin, { ...options, region, onConnectionChange }).catch(giveUp);
const client = cluster.space("plaza");
const market = cluster.space("plaza-market");

const me = { id, name: nameOf(id), ...scene.newVisitor(region), score: 0 };
const tally = { writes: 0, failed: 0, took: [] };

/** Times a write, and returns its result. Returns null if its condition failed, or it isn't known to have landed. */
async function counted(write) {
  const began = performance.now();
  try {
    const result = await write;
    tally.writes++;
    tally.took = [...tally.took.slice(-19), performance.now() - began];
    return result;
  } catch (error) {
    if (!(error instanceof TheseusError)) throw error;
    if (!(error instanceof ConditionFailedError)) tally.failed++;
    return null;
  }
}

const put = (name, value, options) => counted(client.put(name, JSON.stringify(value), options));

/** What to do with each object's value, or with null. Visitors have no entry. */
const followers = new Map();
const follow = (name, show) => (followers.set(name, show), show(null));

// Visitors: the servers delete one that has stopped writing, and the watchers see that.
const VISITORS = "{plaza}/visitors/";
const ME = VISITORS + me.id;
const publish = () => put(ME, me, { ttlMs: PRESENCE_MS });

// Things: shared by all. While this tab is moving one, it shows its own idea of
// it. Once its writes are over, the watch has the last word, as in every other tab.
for (const thing of scene.things) {
  const name = `{plaza}/things/${thing.id}`;
  let stored = null;
  let moves = 0; // those whose result the watch may not have shown yet
  thing.onMove = async (place) => {
    moves++;
    await put(name, place);
    setTimeout(() => --moves || thing.show(stored), CATCH_UP_MS);
  };
  follow(name, (place) => ((stored = place), moves || thing.show(stored)));
}

// The ball: its owner writes it in every frame, while carrying it and then until it has stopped rolling.
const BALL = "{plaza}/ball";
let ball = null; // the ownership, while this tab has it
let holding = false; // the pointer is down on the ball
let turns = Promise.resolve(); // a quick throw can end before `own` has returned, so grabs and throws wait for each other
const moveBall = ({ x, y }) => ball && counted(ball.put(JSON.stringify({ x, y })));
async function grab() {
  if (ball) return; // it has caught its own throw
  ball = await counted(client.own(BALL, me.id, PRESENCE_MS));
  ball?.lost.addEventListener("abort", () => (ball = null));
}
async function letGo(path) {
  for await (const place of path) {
    if (!ball || holding) return;
    moveBall(place);
  }
  if (ball) await counted(ball.release());
}
follow(BALL, scene.placeBall);

follow("{plaza}/score", scene.showTotal);

scene.start(region, {
  onGrab: () => ((holding = true), (turns = turns.then(grab))),
  onThrow: (path) => ((holding = false), (turns = turns.then(() => letGo(path)))),
  onWalk: (place) => (Object.assign(me, place), publish(), holding && moveBall(place)),
  onScore: () => (me.score++, publish(), counted(client.add("{plaza}/score", 1))),
});
setInterval(() => scene.showConnection(client.stats(), tally), 250);
openMarket(market, me);

publish();
let heartbeat = setInterval(publish, HEARTBEAT_MS);
// If the tab closes before this delete is sent, the visitor expires instead.
addEventListener("pagehide", () => (clearInterval(heartbeat), counted(client.delete(ME))));
addEventListener("pageshow", ({ persisted }) => persisted && (heartbeat = setInterval(publish, HEARTBEAT_MS)));

try {
  for await (const changes of client.watchPlace("{plaza}/")) {
    for (const [name, entry] of changes) {
      const value = parse(entry);
      const visitor = name.startsWith(VISITORS) && name.slice(VISITORS.length);
      if (visitor) scene.showVisitor(name, value && { ...value, id: visitor, name: nameOf(visitor) }, visitor === me.id);
      else if (name === BALL + OWNER_SUFFIX) scene.showOwner(nameOf(entry?.text()), entry?.text() === me.id);
      else followers.get(name)?.(value);
    }
  }
} catch (error) {
  if (!(error instanceof TheseusError)) throw error;
  shownOut = true; // as when the visitor's token has been revoked
  scene.showTrouble(`You have been shown out: ${error.message}`);
}
