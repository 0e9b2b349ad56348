// Passes the pages of a listing through the client's record.
import { ABSENT, isAbsent, PRESENT, Verdict, type View } from "./record.js";
import { MAX_SIGHTINGS } from "./rules.js";
import type { Response } from "./wire.js";

export async function* listing(
  view: View,
  ask: (cursor?: Uint8Array) => Promise<Response>,
  exists: (name: string) => Promise<boolean>,
  signal?: AbortSignal,
): AsyncGenerator<string, void, void> {
  /** The names so far, unless they are too many. */
  let listed: Set<string> | undefined = new Set();
  let cursor: Uint8Array | undefined;
  do {
    if (view.full || Math.max(view.seen.size, listed?.size ?? 0) > MAX_SIGHTINGS / 2) {
      listed = undefined;
      view.restart();
    }
    const page = await ask(cursor);
    await view.settled(signal);
    cursor = page.cursor;
    const found = new Set(page.names);
    const leftOut = cursor?.length ? [] : [...view.seen.keys()].filter((name) => listed && !listed.has(name) && !found.has(name));
    for (const name of [...page.names, ...leftOut]) {
      const [state, verdict] = view.judge(name, found.has(name) ? PRESENT : ABSENT);
      if (verdict === Verdict.Doubtful ? !(await exists(name)) : isAbsent(state)) continue;
      if (verdict !== Verdict.Doubtful) view.show(name, PRESENT);
      listed?.add(name);
      yield name;
    }
  } while (cursor?.length);
  view.showRest(listed);
}
