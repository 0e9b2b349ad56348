// Passes the pages of a listing through the client's record.
//
// Its view collects the names that other calls show, and that it hasn't given. Those come after the server's last page,
// or sooner if they are many. If the view overflows all the same, the listing makes another pass through the server's pages.
import { Digests } from "./digests.js";
import { UnavailableError } from "./errors.js";
import { ABSENT, PRESENT, Verdict, type View } from "./record.js";
import type { Version } from "./options.js";
import { DOUBTS_AT_ONCE, FIRST_PAGE, MAX_LIST_PASSES, MAX_LIST_ROUNDS, MAX_PAGE, MAX_SIGHTINGS, PAGE_TIME_MS, READS_AFTER_REFUSAL } from "./rules.js";
import { isAbsent, type State } from "./state.js";
import { ownTask } from "./time.js";
import type { Response } from "./wire.js";

const tooBusy = () => new UnavailableError("this client creates names faster than its listing can take them in; list with another");

export interface Source {
  /** The listing closes it. */
  view: View;
  /** Returns a page once the view is `settled`. */
  ask(cursor: Uint8Array | undefined, limit: number): Promise<Response>;
  exists(name: string, known?: Version): Promise<boolean>;
}

/**
 * Yields names without their first `skip` characters. `open` is called when the first is asked for.
 * Only this generator runs for each name, since every further one would cost as much again.
 */
export async function* listing(open: () => Source, skip = 0): AsyncGenerator<string, void, void> {
  const { view, ask, exists } = open();
  const [listed, began] = [(view.listed = new Digests()), view.began];
  const { record } = view;
  /** The record's count when the listing last had a task of its own. While it stays the same, no other answer is being delivered. */
  let returned = record.returned;
  /** A later call on the name may be answered together with the read, and reach the application first. */
  async function stillExists(name: string): Promise<boolean> {
    const reading: View["reading"] = (view.reading = { name });
    const found = await exists(name);
    await ownTask();
    return !(reading.absent ?? !found);
  }
  /** Yields names that may belong in the listing, and what the servers have said of them. */
  async function* candidates(): AsyncGenerator<[string[], State]> {
    for (let pass = 1, forgot = true, hurried = false; forgot; pass++) {
      if (pass > MAX_LIST_PASSES) throw tooBusy();
      if (pass > 1) {
        view.restart();
        view.releaseOthers();
      }
      forgot = false;
      let cursor: Uint8Array | undefined;
      let limit: number = FIRST_PAGE;
      do {
        const certain = view.seen.size > MAX_SIGHTINGS / 2 ? [...view.seen.keys()].filter((name) => view.judge(name, ABSENT)[1] === Verdict.Unrelated) : [];
        hurried ||= certain.length > 0;
        yield [certain, ABSENT];
        if ((forgot ||= view.full)) view.restart();
        else view.dropAbsences();
        const asked = performance.now();
        const page = await ask(cursor, limit);
        [cursor, returned] = [page.cursor, record.returned];
        yield [pass > 1 || hurried ? page.names.filter((name) => !listed.has(name)) : page.names, PRESENT];
        const pace = page.names.length / Math.max(performance.now() - asked, 1);
        limit = Math.min(Math.max(Math.floor(pace * PAGE_TIME_MS), FIRST_PAGE), MAX_PAGE);
      } while (cursor?.length);
      if (!forgot && (await settleDoubts(view, exists))) returned = record.returned;
      forgot ||= view.full;
    }
    view.releaseOthersSoon(); // the application's loop may write, or take its time
    yield [[...view.seen.keys()], ABSENT];
  }
  try {
    for await (const [names, found] of candidates()) {
      for (const name of names) {
        // An answer that is already on its way to the application could arrive between the check and the name.
        // A needless wait would let the client be shown new names that the listing's end then lacks.
        if (record.hasCalls(name) && record.returned !== returned) {
          await ownTask();
          returned = record.returned;
        }
        const [state, verdict] = view.judge(name, found); // a read settles any doubt
        if (verdict === Verdict.Doubtful ? !(await stillExists(name)) : isAbsent(state)) continue;
        if (verdict !== Verdict.Doubtful) view.show(name, PRESENT);
        listed.add(name);
        view.seen.delete(name);
        yield name.slice(skip);
      }
    }
    view.began = began;
    view.showRest(listed);
  } finally {
    view.close();
  }
}

/**
 * Reads the names that may belong at the listing's end, which leaves their states in the view. More may be shown meanwhile,
 * so it goes on until none is in doubt. A later round holds back what would cause another, but only if it will be quick,
 * or if the rounds aren't getting any shorter. Returns whether it has read any, and so ends in a task of its own.
 */
async function settleDoubts(view: View, read: (name: string, known: Version) => Promise<unknown>): Promise<boolean> {
  for (let round = 0, took = 0; ; round++) {
    const doubts = [...view.seen].filter(([name]) => view.judge(name, ABSENT)[1] === Verdict.Doubtful);
    if (doubts.length === 0) return round > 0;
    if (round === MAX_LIST_ROUNDS) throw tooBusy();
    if (round > 0 && (doubts.length <= DOUBTS_AT_ONCE || round >= MAX_LIST_ROUNDS / 2)) view.holdOthers(took);
    for (const [name] of doubts) view.seen.delete(name);
    const began = performance.now();
    const known = (state: State) => (isAbsent(state) ? "" : state.version); // whatever has replaced an absence comes whole
    const width = doubts.every(([, { state }]) => known(state)) ? DOUBTS_AT_ONCE : READS_AFTER_REFUSAL;
    for (let i = 0; i < doubts.length; i += width) await Promise.all(doubts.slice(i, i + width).map(([name, { state }]) => read(name, known(state))));
    took = performance.now() - began;
    await ownTask();
  }
}
