import { UnavailableError } from "./errors.js";
import { FIRST_READS, MAX_READ_BACKLOG_MS, MAX_READ_BYTES, MAX_READS, READS_AFTER_REFUSAL } from "./rules.js";
import type { State } from "./state.js";
import type { Deadline } from "./time.js";
import type { Response } from "./wire.js";

/** Limits the requests of one `getMany`, whose answers may be large. They wait here with their places in the order taken. */
export class Gate {
  /** What its reads have found, by name. That is noted only as the `getMany` returns. */
  readonly found = new Map<string, State>();
  /** Likewise, these give its answers to earlier calls of `getMany`. */
  readonly shares: (() => void)[] = [];
  /** The first. No request is started after it. */
  private failure?: unknown;
  private width: number = FIRST_READS;
  /** That `width` may reach. Refusals lower it. */
  private most: number = MAX_READS;
  /** Of the answers so far, in bytes. */
  private largest = 1;
  private answers = 0;
  private readonly began = performance.now();
  private running = 0;
  private readonly waiting: (() => void)[] = [];
  private admitted = 0;

  /** Its reads share the `getMany`'s time limit, since a timer and a signal for each would be much of their cost. */
  constructor(
    readonly deadline: Deadline,
    /** Is told of each answer as it comes, before that waits for anything. */
    readonly answered: (name: string, state: State) => void,
  ) {}

  /** Sends a request when there is room, and once more if it is refused. A refusal that widening may have caused only ends that. */
  async read(send: () => Promise<Response>): Promise<Response> {
    for (let again = false; ; ) {
      await new Promise<void>((resolve) => (this.waiting.push(resolve), this.admit()));
      const wide = this.width > FIRST_READS;
      try {
        if (this.failure) throw this.failure;
        const answer = await send();
        this.largest = Math.max(this.largest, answer.value?.length ?? 0);
        this.answers++;
        return answer;
      } catch (error) {
        if (again || this.failure || !(error instanceof UnavailableError) || error.cause) throw (this.failure ??= error);
        [again, this.most] = [!wide, Math.min(this.most, wide ? FIRST_READS : READS_AFTER_REFUSAL)];
      } finally {
        this.running--;
        const carried = (this.answers * MAX_READ_BACKLOG_MS) / Math.max(performance.now() - this.began, 1);
        this.width = Math.min(Math.max(FIRST_READS, Math.min(MAX_READ_BYTES / this.largest, carried)), this.most);
        this.admit();
      }
    }
  }

  private admit(): void {
    for (; this.running < this.width && this.admitted < this.waiting.length; this.running++) this.waiting[this.admitted++]();
  }
}
