// Each state of a place that is shown can overtake the others that are on their way, so a crowd of readers would starve each other.
// Only a few begin together. The calls that come while any of those is under way share one read, which begins afterwards and so is fresh for them all.
import { Entry } from "./entry.js";
import { UnavailableError } from "./errors.js";
import { PLACE_READS_AT_ONCE } from "./rules.js";
import { within } from "./time.js";

type Place = Map<string, Entry>;

class SharedRead {
  callers = 0;
  /** Aborts when the last caller has left. */
  readonly wanted = new AbortController();
  settle!: (result: Promise<Place>) => void;
  readonly done = new Promise<Place>((resolve) => (this.settle = resolve));
}

interface Line {
  begun: number;
  running: number;
  next?: SharedRead;
}

export class PlaceReads {
  /** For each prefix that is being read. */
  private readonly lines = new Map<string, Line>();

  constructor(private readonly read: (prefix: string, signal: AbortSignal) => Promise<Place>) {}

  async get(prefix: string, signal: AbortSignal): Promise<Place> {
    const line = this.lines.get(prefix) ?? { begun: 0, running: 0 };
    this.lines.set(prefix, line);
    if (line.begun < PLACE_READS_AT_ONCE) return this.run(prefix, line, signal);
    const shared = line.next?.callers ? line.next : (line.next = new SharedRead());
    shared.callers++;
    try {
      const state = await within(signal, shared.done);
      return new Map([...state].map(([name, { value, version }]) => [name, new Entry(value.slice(), version)])); // the application may change its bytes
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
        [line.begun, line.next] = [0, undefined];
        if (next?.callers) next.settle(this.run(prefix, line, next.wanted.signal));
        else this.lines.delete(prefix);
      }
    }
  }
}
