// A snapshot of a place of any size. Each page is a snapshot by itself. The transactions since the page before are
// replayed after it, which brings the earlier pages up to the same moment.
import type { Entry } from "./entry.js";
import { UnavailableError } from "./errors.js";
import { MAX_SNAPSHOT_STARTS } from "./rules.js";
import { entryOf } from "./transaction.js";
import { Op, type Range, type Receipt } from "./wire.js";

type Ask = (op: Op, range: Omit<Range, "prefix">) => Promise<Receipt>;

export async function readPages(ask: Ask): Promise<Map<string, Entry>> {
  for (let starts = 0; starts < MAX_SNAPSHOT_STARTS; starts++) {
    const objects = await readOnce(ask);
    if (objects) return objects;
  }
  throw new UnavailableError("the place changed faster than it could be read");
}

/** Returns nothing if the servers have dropped transactions that it needs. */
async function readOnce(ask: Ask): Promise<Map<string, Entry> | undefined> {
  const objects = new Map<string, Entry>();
  const apply = (receipt: Receipt): Receipt => {
    for (const object of receipt.objects) {
      if (object.version <= (objects.get(object.name)?.version ?? "")) continue;
      if (object.deleted) objects.delete(object.name);
      else objects.set(object.name, entryOf(object));
    }
    return receipt;
  };
  let page = apply(await ask(Op.ReadPage, {}));
  for (let at = page; page.after?.length; ) {
    page = apply(await ask(Op.ReadPage, { after: page.after }));
    while (!at.startOver && at.era === page.era && at.revision < page.revision) at = apply(await ask(Op.Replay, { era: at.era, revision: at.revision, until: page.revision }));
    if (at.startOver || at.era !== page.era) return undefined;
  }
  return objects;
}
