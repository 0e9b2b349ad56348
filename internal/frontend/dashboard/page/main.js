import { $, h, setText } from "./dom.js";
import { showHistory } from "./history.js";
import { showHot, showLatency, showShards, showSpaces } from "./panels.js";
import { showServers } from "./servers.js";
import { short, verdict } from "./words.js";

const REFRESH_MS = 500;
const TIMEOUT_MS = 3000;

/** Only `theseus dev` has the controls, so a real server is asked for them just once. */
let underDev = true;
let lastHeard;

function ask(path, options) {
  return fetch(path, { cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS), ...options });
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  const response = await ask("v1/overview", { headers: token ? { Authorization: `Bearer ${token}` } : {} });
  if (response.status === 401 || response.status === 403) return askForToken(token);
  if (!response.ok) throw new Error(await response.text());
  const overview = await response.json();
  const dev = await devControls();

  lastHeard = new Date();
  const { cluster } = overview.status;
  setText($("about"), `${cluster ? `cluster ${short(cluster)}, ` : ""}as seen by server ${short(overview.self)}`);
  $("plaza").hidden = !dev;
  announce(...verdict(overview, dev));
  document.querySelector("main").hidden = false;
  document.querySelector("main").classList.remove("stale");
  showServers(overview, dev);
  showLatency(overview);
  showShards(overview);
  showHot(overview);
  showSpaces(overview);
  showHistory(overview);
}

function announce(mood, headline, detail) {
  $("verdict").hidden = false;
  $("verdict").dataset.mood = mood;
  setText($("headline"), headline);
  setText($("detail"), detail);
}

/** Resolves once a token has been given. */
function askForToken(refused) {
  sessionStorage.removeItem("token");
  setText($("login-why"), refused ? "That token was refused. It may have expired, or not be an administrator's." : "Paste an administrator's token to see it.");
  $("verdict").hidden = document.querySelector("main").hidden = true;
  $("login").hidden = false;
  $("token").focus();
  return new Promise((resolve) => {
    $("login").onsubmit = (event) => {
      event.preventDefault();
      // What can't go in a header would make every request throw, and the form never return.
      sessionStorage.setItem("token", $("token").value.replace(/[^!-~]/g, ""));
      $("login").reset();
      $("login").hidden = true;
      resolve();
    };
  });
}

async function devControls() {
  const response = underDev && (await ask("dev/servers"));
  underDev = response && response.ok;
  return underDev ? { ...(await response.json()), button } : null;
}

function button(label, path) {
  const element = h("button", label);
  element.onclick = async () => {
    element.disabled = true;
    const problem = await fetch(`dev/${path}`, { method: "POST" }).then((r) => (r.ok ? "" : r.text()), String);
    element.disabled = false;
    $("problem").hidden = !problem;
    setText($("problem"), `${label}: ${problem}`);
  };
  return element;
}

for (;;) {
  // A forgotten tab shouldn't keep every server reporting.
  if (!document.hidden) {
    await refresh().catch((error) => {
      const old = lastHeard ? ` What is below is from ${lastHeard.toLocaleTimeString()}.` : "";
      announce("warn", "This server isn't answering.", `The cluster may be fine: every server has this page, so try another.${old} (${error.message.trim()})`);
      document.querySelector("main").classList.add("stale");
    });
  }
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
}
