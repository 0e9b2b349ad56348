// Who causes the load, and where.
import { $, h, setText } from "./dom.js";
import { count, number } from "./words.js";

const MAX_ROWS = 8;

function table(title, rows, none) {
  const row = ({ space, name, calls_per_s, bytes_per_s, refusals_per_s }) =>
    h("tr", Object.assign(h("td", space && h("span.quiet", `${space} `), h("code", name)), { title: name }),
      h("td", number(calls_per_s)), h("td", number(bytes_per_s / 1000)), h("td", number(refusals_per_s)));
  const head = h("tr.quiet", ...[title, "calls/s", "kB/s", "refused/s"].map((text) => h("th", text)));
  return rows.length > 0 ? h("table", head, ...rows.slice(0, MAX_ROWS).map(row)) : h("p.quiet", none);
}

export function showTop({ top: { subjects, places, missing } }) {
  $("top-subjects").replaceChildren(table("subject", subjects, "No caller with a token lately."));
  $("top-places").replaceChildren(table("place", places, "No calls lately."));
  setText($("top-missing"), missing.length > 0 ? `This leaves out the clients of ${count(missing.length, "server")}.` : "");
}
