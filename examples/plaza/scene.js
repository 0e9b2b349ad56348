// Draws the plaza and follows the pointer. It knows nothing of Theseus.
import { bounce, roll, Swing } from "./flight.js";

const WIDTH = 900;
const HEIGHT = 620;
const MARGIN = 24;
const FOUNTAIN = { x: WIDTH / 2, y: HEIGHT / 2, radius: 78 };

const $ = (id) => document.getElementById(id);
const plaza = $("plaza");
const clamp = (n, low, high) => Math.round(Math.min(Math.max(Number(n) || 0, low), high));
const inside = ({ x, y }) => ({ x: clamp(x, MARGIN, WIDTH - MARGIN), y: clamp(y, MARGIN, HEIGHT - MARGIN) });
const moveTo = (element, { x, y }) => (element.style.transform = `translate(${x}px, ${y}px)`);
const colour = ({ hue }) => `hsl(${Number(hue) || 0} 65% 42%)`;
const stamp = (id, layer) => $(layer).appendChild($(id).cloneNode(true)); // from the <defs>

function onRing(turns, distance) {
  const angle = turns * 2 * Math.PI;
  return inside({ x: FOUNTAIN.x + 1.4 * distance * Math.cos(angle), y: FOUNTAIN.y + distance * Math.sin(angle) });
}

function pointer(event) {
  return inside(new DOMPoint(event.clientX, event.clientY).matrixTransform(plaza.getScreenCTM().inverse()));
}

export function newVisitor(region) {
  const hue = ({ a: 190, b: 330, c: 100 }[region] ?? 260) + Math.floor(Math.random() * 50);
  return { region, hue, ...onRing(Math.random(), 130) };
}

let handlers;

class Thing {
  onMove;
  #held = false;
  #place;

  constructor(id, kind, home) {
    this.id = id;
    this.kind = kind;
    this.home = home;
    this.element = stamp(kind, "things");
    this.element.id = `thing-${id}`;
    this.element.onpointerdown = (event) => (this.element.setPointerCapture(event.pointerId), (this.#held = true));
    this.element.onpointermove = (event) => this.#held && this.#move(pointer(event));
    this.element.onlostpointercapture = () => this.#drop();
    this.show(null);
  }

  show(place) {
    if (this.#held) return;
    if (this.#place && place?.splash && place.splash !== this.#place.splash) splash();
    this.#draw(place ? { ...inside(place), splash: place.splash } : this.home);
  }

  #draw(place) {
    this.#place = place;
    this.element.classList.toggle("held", this.#held);
    moveTo(this.element, place);
  }

  #move(place) {
    this.#draw(place);
    this.onMove(place);
  }

  #drop() {
    this.#held = false;
    const { x, y } = this.#place;
    if (this.kind !== "coin" || Math.hypot(x - FOUNTAIN.x, y - FOUNTAIN.y) > FOUNTAIN.radius) return this.#move({ x, y });
    splash();
    handlers.onScore();
    this.#move({ ...onRing(Math.random(), 160 + 80 * Math.random()), splash: Math.random() });
  }
}

const furniture = ["bench", "planter", "parasol", "bench", "planter", "parasol"];
export const things = [
  ...furniture.map((kind, i) => new Thing(i, kind, onRing(i / 6 + 1 / 4, 245))),
  ...[0, 1, 2, 3, 4, 5].map((i) => new Thing(furniture.length + i, "coin", onRing(i / 6 + 0.02, 165))),
];

function splash() {
  const ripple = stamp("ripple", "ripples");
  ripple.removeAttribute("id");
  setTimeout(() => ripple.remove(), 1000);
}

const visitors = new Map();

export function showVisitor(key, visitor, isMe) {
  if (!visitor) {
    visitors.get(key)?.element.remove();
    visitors.delete(key);
    return showScores();
  }
  const element = visitors.get(key)?.element ?? stamp("visitor", "visitors");
  element.id = `visitor-${visitor.id}`;
  element.style.color = colour(visitor);
  element.querySelector("text").textContent = isMe ? "you" : `${visitor.name} · ${visitor.region}`;
  moveTo(element, inside(visitor));
  visitors.set(key, { ...visitor, score: Number(visitor.score) || 0, isMe, element });
  showScores();
}

export function showTotal(total) {
  $("total").textContent = Number(total) || 0;
}

const BALL_HOME = { x: WIDTH / 2, y: HEIGHT / 2 + 112 };
const ball = stamp("ball", "things");
const swing = new Swing();
ball.id = "the-ball";
ball.onpointerdown = (event) => (ball.setPointerCapture(event.pointerId), noteSwing(event), handlers.onGrab());
ball.onpointermove = ball.onpointerup = noteSwing;
ball.onlostpointercapture = () => handlers.onThrow(offTheWalls(roll(swing.place, swing.velocity)));

function noteSwing(event) {
  swing.note({ ...pointer(event), at: event.timeStamp });
}

async function* offTheWalls(path) {
  for await (const { x, y } of path) yield inside({ x: bounce(x, MARGIN, WIDTH - MARGIN), y: bounce(y, MARGIN, HEIGHT - MARGIN) });
}

export function showOwner(name, isMe) {
  $("holder").textContent = isMe ? "you" : name || "nobody";
}

export function placeBall(place) {
  moveTo(ball, place ? inside(place) : BALL_HOME);
}

function showScores() {
  const all = [...visitors.values()].sort((a, b) => b.score - a.score || (a.id < b.id ? -1 : 1));
  $("scores").replaceChildren(...all.slice(0, 8).map((visitor) => {
    const row = $("score-row").content.firstElementChild.cloneNode(true);
    const [dot, name, region, score] = row.children;
    dot.style.background = colour(visitor);
    name.textContent = visitor.isMe ? `${visitor.name} (you)` : visitor.name;
    region.textContent = `region ${visitor.region}`;
    score.textContent = visitor.score;
    return row;
  }));
}

let server;

export function showConnection(stats, { writes, failed, took }) {
  server = stats.server;
  const median = [...took].sort((a, b) => a - b)[took.length >> 1];
  $("server").textContent = server ? `${server.id.slice(0, 6)} in ${server.region}` : "reconnecting…";
  $("moves").textContent = stats.moves;
  $("writes").textContent = writes;
  $("failed").textContent = failed;
  $("took").textContent = median ? `${Math.round(median)} ms` : "–";
}

export function showTrouble(text) {
  $("trouble").textContent = text;
}

export function start(region, given) {
  handlers = given;
  document.title = `Plaza · region ${region}`;
  $("region").textContent = region;
  plaza.addEventListener("pointermove", (event) => handlers.onWalk(pointer(event)));
  for (const verb of ["replace", "kill"]) {
    $(verb).onclick = async () => showTrouble(await fetch(`../dev/servers/${server?.id}/${verb}`, { method: "POST" }).then((r) => r.text(), String));
  }
}
