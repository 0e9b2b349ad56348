import { UnavailableError } from "./errors.js";
import { FIRST_READS, MAX_READ_BACKLOG_MS, MAX_READ_BYTES, MAX_READS, READ_RATE_PERCENT, READS_AFTER_REFUSAL } from "./rules.js";
import type { State } from "./state.js";
import { type Deadline, sleep } from "./time.js";
import type { Response } from "./wire.js";

/** Counts and paces for all of a client's gates. */
export class GatedReads {
  running = 0;
  /** When the rate will have paid for the reads so far. */
  private paidAt = 0;

  /** `rate` is the token's requests a second, if it has such a limit. */
  constructor(private readonly rate: () => number | undefined) {}

  /** Returns any wait until the token allows another read. Like a server, it allows a second's worth at once. */
  pace(deadline: Deadline): Promise<void> | undefined {
    const [now, rate] = [performance.now(), this.rate()];
    if (!rate) return undefined;
    const cost = (1000 * 100) / (rate * READ_RATE_PERCENT);
    this.paidAt = Math.max(this.paidAt, now) + cost;
    const early = this.paidAt - now - 1000;
    if (early <= 0) return undefined;
    return sleep(early, deadline.signal).then(() => {
      if (deadline.signal.aborted) this.paidAt -= cost;
    });
  }
}

/** Limits the requests of one `getMany`. They wait here with their places in the order taken. */
export class Gate {
  /** What the reads have found. It is noted only as the `getMany` returns. */
  readonly found = new Map<string, State>();
  /** The first. No request is started after it. */
  private failure?: unknown;
  private width = FIRST_READS;
  /** Of the answers so far, in bytes. */
  private largest = 1;
  /** That `width` may reach. Refusals lower it. */
  private most: number = MAX_READS;
  private answers = 0;
  private readonly began = performance.now();
  private running = 0;
  private readonly waiting: ((wide: boolean) => void)[] = [];
  private admitted = 0;

  constructor(
    private readonly all: GatedReads,
    private readonly deadline: Deadline,
  ) {}

  /** Sends a request when there is room, and once more if it is refused. A refusal that widening may have caused only ends that. */
  async read(send: () => Promise<Response>): Promise<Response> {
    for (let again = false; ; ) {
      const wide = await new Promise<boolean>((resolve) => (this.waiting.push(resolve), this.admit()));
      try {
        if (this.failure) throw this.failure;
        const paced = this.all.pace(this.deadline);
        if (paced) await paced;
        const answer = await send();
        this.largest = Math.max(this.largest, answer.value?.length ?? 0);
        this.answers++;
        return answer;
      } catch (error) {
        if (again || this.failure || !(error instanceof UnavailableError) || error.cause) throw (this.failure ??= error);
        [again, this.most] = [!wide, Math.min(this.most, wide ? FIRST_READS : READS_AFTER_REFUSAL)];
      } finally {
        this.running--;
        this.all.running--;
        const carried = (this.answers * MAX_READ_BACKLOG_MS) / Math.max(performance.now() - this.began, 1);
        this.width = Math.min(Math.max(FIRST_READS, Math.min(MAX_READ_BYTES / this.largest, carried)), this.most);
        this.admit();
      }
    }
  }

  private admit(): void {
    while (this.admitted < this.waiting.length && this.running < this.width && (this.running < FIRST_READS || this.all.running < MAX_READS)) {
      this.running++;
      this.waiting[this.admitted++](++this.all.running > FIRST_READS && this.most > FIRST_READS);
    }
  }
}
