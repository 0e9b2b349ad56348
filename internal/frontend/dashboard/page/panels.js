// Latency, shards, spaces and hot objects.
import { $, h, setText } from "./dom.js";
import { byRegion, regionName } from "./servers.js";
import { gaveLately, LATELY_S } from "./lately.js";
import { count, ms, number, short, sum } from "./words.js";

const MAX_FLOWS = 5;
const MAX_NUMBERS = 8;

/** Percentiles can't be added up, so a region shows its servers' mean median and their worst p99. */
function combine(latencies) {
  const rate = sum(latencies, (l) => l.rate);
  return { rate, median: sum(latencies, (l) => l.median_ms * l.rate) / (rate || 1), p99: Math.max(0, ...latencies.map((l) => l.p99_ms)) };
}

export function showLatency({ status, traffic }) {
  const rows = [];
  for (const [region, servers] of byRegion(status.servers)) {
    const reports = servers.map((s) => traffic[s.id]).filter(Boolean);
    if (reports.length === 0) continue;
    const floor = reports.map((t) => t.floor_ms).sort((a, b) => a - b)[reports.length >> 1];
    rows.push({ region, floor, reads: combine(reports.map((t) => t.reads)), writes: combine(reports.map((t) => t.writes)) });
  }
  const scale = 1.1 * Math.max(1, ...rows.flatMap((r) => [r.floor, r.reads.p99, r.writes.p99]));
  const share = (element, property, time) => ((element.style[property] = `${(100 * time) / scale}%`), element);
  const bar = (label, { rate, median, p99 }, floor) =>
    h("div.latency", h("span.quiet", label),
      h("div.track", share(h("div.p99"), "width", p99), share(h("div.median"), "width", median), share(h("div.floor"), "left", floor)),
      h(rate > 0 ? "span" : "span.quiet", rate > 0 ? `${number(median)} / ${ms(p99)}` : "none lately"));
  $("latency").replaceChildren(...rows.map(({ region, floor, reads, writes }) => {
    const median = (reads.median * reads.rate + writes.median * writes.rate) / (reads.rate + writes.rate);
    // The floor rises at once when a near server dies, while the median still covers the last five seconds.
    // A median well below the floor was measured against an earlier one, so their ratio means nothing.
    const ratio = floor >= 1 && median > 0.9 * floor ? `${(median / floor).toFixed(2)}× the floor of ` : "floor ";
    return h("div.group", h("div.title", h("b", regionName(region)), h("span", floor > 0 ? ratio + ms(floor) : "no floor measured")),
      bar("reads", reads, floor), bar("writes", writes, floor));
  }));
}

export function showShards({ status, moving, flows }) {
  const kinds = new Array(status.shards).fill("good");
  for (const [kind, shards] of [["busy", moving], ["warn", status.degraded], ["bad", status.lost]]) {
    for (const shard of shards) kinds[shard] = kind;
  }
  drawShards($("shards"), kinds);
  const labels = { good: "at rest", busy: "moving", warn: "short of a copy", bad: "out of reach" };
  const legend = Object.entries(labels).map(([kind, label]) => h(`span.key.${kind}`, `${number(kinds.filter((k) => k === kind).length)} ${label}`));
  $("legend").replaceChildren(...legend);
  $("shards").ariaLabel = legend.map((key) => key.textContent).join(", ");

  const risky = [...status.lost, ...status.degraded];
  const more = risky.length > MAX_NUMBERS ? ` and ${number(risky.length - MAX_NUMBERS)} more` : "";
  setText($("at-risk"), risky.length > 0 ? `At risk: ${risky.slice(0, MAX_NUMBERS).join(", ")}${more}.` : "None is at risk.");

  const why = { repair: "to restore a copy", drain: "as a server leaves", balance: "for balance" };
  const rest = sum(flows.slice(MAX_FLOWS), (f) => f.shards);
  const ended = gaveLately(status).filter((gave) => !flows.some((f) => f.from === gave.from));
  $("flows").replaceChildren(
    ...flows.slice(0, MAX_FLOWS).map((f) =>
      h("li", h("code", f.from ? short(f.from) : "new"), " → ", h("code", short(f.to)), ` ${count(f.shards, "shard")} `, h("span.quiet", why[f.reason]))),
    ...(rest > 0 ? [h("li.quiet", `and ${count(rest, "shard")} between other servers`)] : []),
    ...ended.slice(0, MAX_FLOWS).map((gave) =>
      h("li.quiet", h("code", short(gave.from)), ` → others: ${count(gave.shards, "shard")} in the last ${LATELY_S} s`)),
  );
}

function drawShards(canvas, kinds) {
  const columns = Math.max(16, Math.ceil(Math.sqrt(kinds.length * 3)));
  const cell = Math.ceil(1000 / columns);
  canvas.width = columns * cell;
  canvas.height = Math.ceil(kinds.length / columns) * cell;
  const pen = canvas.getContext("2d");
  const style = getComputedStyle(canvas);
  for (const kind of new Set(kinds)) {
    pen.fillStyle = style.getPropertyValue(`--${kind}`);
    pen.globalAlpha = kind === "good" ? 0.35 : 1;
    kinds.forEach((k, i) => k === kind && pen.fillRect((i % columns) * cell, Math.floor(i / columns) * cell, cell * 0.8, cell * 0.8));
  }
}

export function showHot({ hot }) {
  const row = ({ space, name, reads, writes }) =>
    h("tr", Object.assign(h("td", space && h("span.quiet", `${space} `), h("code", name)), { title: name }), h("td", number(reads)), h("td", number(writes)));
  const head = h("tr.quiet", h("th", "name"), h("th", "reads/s"), h("th", "writes/s"));
  $("hot").replaceChildren(hot.length > 0 ? h("table", head, ...hot.map(row)) : h("p.quiet", "No object stands out."));
}

export function showSpaces({ status: { spaces = [] } }) {
  const state = (space) => {
    const worst = [
      [space.lost, "bad", space.home_dark ? "out of reach: the home is dark" : "out of reach"], [space.without_far_copy, "warn", "without a far copy"],
      [space.moving, "busy", "moving"], [space.away, "warn", "without a majority at home"],
    ].find(([shards]) => shards > 0);
    return worst ? h(`span.key.${worst[1]}`, `${number(worst[0])} ${worst[2]}`) : h("span.key.good", "at rest");
  };
  const cells = (space) => [
    h("code", space.name), String(space.number), space.home || "none", space.survive || "-",
    space.transactions ? "yes" : "no", number(space.shards), state(space),
  ];
  $("spaces").hidden = spaces.length === 0;
  $("space-rows").replaceChildren(
    h("tr.quiet", ...["name", "number", "home", "survives", "transactions", "shards", "state"].map((title) => h("th", title))),
    ...spaces.map((space) => h("tr", ...cells(space).map((cell) => h("td", cell)))),
  );
}
