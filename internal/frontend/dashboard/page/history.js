// The last quarter of an hour: three charts on one time axis, with replacements and deaths marked.
import { $, h } from "./dom.js";
import { regionName } from "./servers.js";
import { bytes, ms, number, short } from "./words.js";

const STEP_S = 5;
const SPAN_S = 15 * 60;
const CHARTS = [["p99 of the slowest server", ms], ["failed calls", (n) => `${number(n)}/s`], ["copying", (n) => `${bytes(n)}/s`]];

const x = (ago) => 100 * (1 - ago / SPAN_S);

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function drawMark({ server, region, died, ago_seconds: ago }) {
  const title = `${short(server)} in ${region} ${died ? "died" : "began to leave"} about ${number(ago)} s ago`;
  return svg("line", { x1: x(ago), x2: x(ago), y1: 0, y2: 100, class: died ? "bad" : "warn" }, svg("title", {}, title));
}

export function showHistory({ history, marks }) {
  const regions = Object.entries(history);
  const charts = CHARTS.map(([label, unit], column) => {
    const top = Math.max(0, ...regions.flatMap(([, steps]) => steps.map((step) => step[column])));
    const points = (steps) => steps.map((step, i) => `${x(i * STEP_S)},${98 - (94 * step[column]) / (top || 1)}`).join(" ");
    const lines = regions.map(([, steps], i) => svg("polyline", { points: points(steps), class: `region${i % 3}` }));
    return h("div", h("div.title", h("span", label), h("span.quiet", top > 0 ? `at most ${unit(top)}` : "none")),
      svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": label }, ...(marks ?? []).map(drawMark), ...lines));
  });
  const axis = h("div.axis.quiet", ...["15 minutes ago", "10", "5", "now"].map((text) => h("span", text)));
  const keys = regions.map(([region], i) => h(`span.key.region${i % 3}`, regionName(region)));
  $("history").replaceChildren(...charts, axis, h("p.keys", ...keys, h("span.key.warn", "a server leaves"), h("span.key.bad", "a server dies")));
}
