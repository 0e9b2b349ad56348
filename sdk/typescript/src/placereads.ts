// Each state of a place that is shown can overtake the others that are on their way, so a crowd of readers would starve each other.
// Only a few begin together. The calls that come while any of those is under way share one read, which begins afterwards and so is fresh for them all.
// So do its guests: the calls that are for a part of the prefix. Guests alone don't keep a line going.
import { Entry } from "./entry.js";
import { UnavailableError } from "./errors.js";
import { encodeName, isUnder } from "./name.js";
import { MIN_GUEST_TIME_MS, PLACE_READS_AT_ONCE } from "./rules.js";
import { Deadline, within } from "./time.js";

type Place = Map<string, Entry>;

class SharedRead {
  callers = 0;
  /** One of them is no guest. */
  whole = false;
  /** Aborts when the last caller has left. */
  readonly wanted = new AbortController();
  settle!: (result: Promise<Place>) => void;
  readonly done = new Promise<Place>((resolve) => (this.settle = resolve));
}

interface Line {
  begun: number;
  running: number;
  takesGuests?: boolean;
  next?: SharedRead;
}

export class PlaceReads {
  /** For each prefix that is being read. */
  private readonly lines = new Map<string, Line>();

  constructor(private readonly read: (prefix: string, signal: AbortSignal) => Promise<Place>) {}

  async get(prefix: string, { signal, left }: Deadline): Promise<Place> {
    encodeName(prefix);
    const wider = this.widerLine(prefix);
    if (wider && left >= MIN_GUEST_TIME_MS) {
      const half = new Deadline(left / 2, signal);
      try {
        return await this.share(wider, prefix, half.signal, false);
      } catch {
        // A wider read may be slow, denied or too large.
      } finally {
        half.release();
      }
    }
    const line: Line = this.lines.get(prefix) ?? { begun: 0, running: 0 };
    line.takesGuests = true;
    this.lines.set(prefix, line);
    if (line.begun < PLACE_READS_AT_ONCE) return this.run(prefix, line, signal);
    return await this.share(line, prefix, signal, true);
  }

  private widerLine(prefix: string): Line | undefined {
    for (let end = 0; end < prefix.length && this.lines.size > 0; end++) {
      const line = this.lines.get(prefix.slice(0, end));
      if (line?.takesGuests) return line;
    }
  }

  private async share(line: Line, prefix: string, signal: AbortSignal, whole: boolean): Promise<Place> {
    const shared = line.next?.callers ? line.next : (line.next = new SharedRead());
    shared.callers++;
    shared.whole ||= whole;
    try {
      const state = [...(await within(signal, shared.done))].filter(([name]) => isUnder(name, prefix));
      return new Map(state.map(([name, { value, version }]) => [name, new Entry(value.slice(), version)])); // the application may change its bytes
    } catch (error) {
      throw error === signal.reason ? new UnavailableError("no answer came in time", { cause: error }) : error;
    } finally {
      if (--shared.callers === 0) shared.wanted.abort();
    }
  }

  /** Makes a read, and then begins the shared one if this was the last that it waited for. */
  private async run(prefix: string, line: Line, signal: AbortSignal): Promise<Place> {
    line.begun++;
    line.running++;
    try {
      return await this.read(prefix, signal);
    } finally {
      if (--line.running === 0) {
        const { next } = line;
        [line.begun, line.next, line.takesGuests] = [0, undefined, next?.whole];
        if (next?.callers) next.settle(this.run(prefix, line, next.wanted.signal));
        else this.lines.delete(prefix);
      }
    }
  }
}
