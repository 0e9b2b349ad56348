export const number = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
export const ms = (n) => `${number(n)} ms`;
export const short = (id) => id.slice(0, 6);
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${number(n / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

const are = (n) => (n === 1 ? "is" : "are");

/** Answers "is my data safe?", and then says what is going on. `dev` is null except under `theseus dev`. */
export function verdict({ self, status, flows, traffic, suspects = [] }, dev) {
  const { lost, degraded, moving, shards, replicas, servers } = status;
  if (!status.cluster) {
    return ["busy", "This server is in no cluster yet.", `It sees ${count(servers.length, "server")}. For a new cluster, run “theseus init” once they are all up.`];
  }
  if (shards === 0 || servers.find((s) => s.id === self)?.state === "waiting") {
    return ["busy", "This server is still joining.", "It can't speak for the cluster until enough other servers have answered it."];
  }
  const reports = Object.values(traffic);
  const limited = sum(reports, (t) => t.limited ?? 0);
  const rate = sum(reports, (t) => t.reads.rate + t.writes.rate) + limited;
  const failures = sum(reports, (t) => t.failures);
  const why = limited > 0 ? ` Tokens' rights and limits are refusing ${number(limited)} of those.` : "";
  const load = rate === 0 ? "" : ` Clients are making ${number(rate)} requests a second, and ${failures > 0 ? `${number(failures)} a second are` : "none is"} failing.${why}`;
  const those = (state, doing) => {
    const n = servers.filter((s) => s.state === state).length;
    return n > 0 ? `${count(n, "server")} ${are(n)} ${doing}. ` : "";
  };
  const silent = those("dead", "not answering") + those("restarting", "restarting");
  const sick = servers.filter((s) => s.sick);
  const reasons = sick.map((s) => `Server ${short(s.id)} is sick: ${s.sick}. `).join("");
  const eta = status.settles_in_seconds > 0 ? ` About ${count(Math.ceil(status.settles_in_seconds), "second")} to go.` : "";

  if (lost.length > 0) {
    const remedy = servers.some((s) => s.unreachable) && !silent
      ? "Gossip lists the servers, but calls can't reach them. Check that they run, and that firewalls pass TCP as well as UDP."
      : "Bring those servers back with their disks. Only if the disks are gone for good, see “theseus recover”.";
    const home = status.spaces?.some((s) => (s.home_dark || s.silent_home) && s.lost > 0) ? " A home that is only cut off is still serving its own region." : "";
    return ["bad", `${number(lost.length)} of ${count(shards, "shard")} can't be read or written.`,
      `${silent}Too few copies can be reached from here, so requests fail rather than give a wrong answer. ${remedy}${home}${load}`];
  }
  const bound = status.region_exposed?.length ?? 0;
  const regionRisk = bound > 0 ? `${count(bound, "shard")} would not survive the loss of a region.` : "";
  if (degraded.length > 0) {
    let repair = "No new copies are being made yet: they need a live server in the same region";
    if (!servers.some((s) => s.state === "dead")) repair = "The missing copies are expected back with their disks";
    if (status.moves.repair > 0) repair = "New copies are being made";
    const exposed = status.exposed?.length ?? 0;
    const margin = status.can_lose_another ? "Every shard can lose another server. " : `${count(exposed, "shard")} can't lose another server yet. `;
    return ["warn", `Nothing is lost, but ${count(degraded.length, "shard")} ${are(degraded.length)} short of a copy.`,
      `${silent}${reasons}${margin}${regionRisk && `${regionRisk} `}${repair}. Until then, take no other server away.${eta}${load}`];
  }
  // Gossip takes seconds to declare a server dead. Until then its copies still count, so they can't be called safe.
  const stopped = dev?.servers.filter((child) => child.frozen || !child.running).map((child) => child.id) ?? [];
  const overdue = servers.filter((s) => s.shards > 0 && (suspects.includes(s.id) || stopped.includes(s.id))).length;
  if (overdue > 0) {
    return ["warn", `${count(overdue, "server")} ${are(overdue)} not answering.`,
      `The cluster has not yet given up on the copies there. Take no other server away for now.${load}`];
  }
  const unreadable = servers.filter((s) => s.unreadable).length;
  if (unreadable > 0) {
    return ["warn", `Some values can't be read on ${count(unreadable, "server")}.`,
      `No peer has replaced them yet. Wipe no disk. If this lasts, start any server that is down, even one that has been replaced.${load}`];
  }
  if (regionRisk) {
    return ["warn", regionRisk, `Most of their copies are in one region. They move apart as soon as every region has a live server with room.${eta}${load}`];
  }
  const copies = `Every shard has its ${replicas} copies`;
  if (sick.length > 0) {
    const evicting = status.moves.evict > 0 ? `, and ${count(status.moves.evict, "shard")} ${are(status.moves.evict)} moving to healthy ones` : "";
    return ["warn", `All data is safe, but ${count(sick.length, "server")} ${are(sick.length)} sick.`, `${reasons}${copies}. Calls go around sick servers${evicting}.${load}`];
  }
  if (moving > 0) {
    const why = those("leaving", "handing shards over, and mustn't be wiped yet") || "Servers are evening out their shares.";
    const stuck = flows.length === 0 ? " None has set off yet: they need a live server in the same region." : "";
    return ["busy", `All data is safe. ${count(moving, "shard")} ${are(moving)} moving.`, `${copies}. ${why.trim()}${stuck}${eta}${load}`];
  }
  const regions = new Set(servers.map((s) => s.region)).size;
  return ["good", "All data is safe, and nothing is moving.", `${copies}, on ${count(servers.length, "server")} in ${count(regions, "region")}.${load}`];
}
