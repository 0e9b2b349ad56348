import type { Connection } from "./connection.js";
import { isFinal } from "./errors.js";
import { Events } from "./events.js";
import { failure } from "./failure.js";
import { Reader, Record, View } from "./record.js";
import { MAX_WATCH_PAUSE_MS, MIN_WATCH_PAUSE_MS } from "./rules.js";
import type { Steering } from "./steering.js";
import { backoff, Bell, jitter, onAbort, sleep } from "./time.js";
import type { Request, Response } from "./wire.js";

/** A series of subscriptions, each on one connection. Each starts with a fresh read, so nothing is missed between them. */
export abstract class Feed<T> {
  /** The server's latest refusal, unless something has been received since. */
  refusal?: Error;

  private readonly news = new Bell();
  /** Ends the subscription; undefined while there is none. */
  private unsubscribe?: () => void;
  private connection?: Connection;
  private refusals = 0;

  constructor(
    private readonly steering: Steering,
    private readonly request: Request,
    protected readonly signal: AbortSignal,
    /** Restarts with each subscription. By default, nothing can overtake the feed. */
    readonly view = new View(new Record(), Reader.Place, ""),
  ) {}

  /** Is called before each subscription. Returns the fields that say what the watch has already. */
  protected abstract begin(): Partial<Request>;
  protected abstract receive(event: Response): void;
  /** Sets what has arrived aside for `take`. Returns which names that concerns, or undefined if there is nothing. */
  protected abstract gather(): ((name: string) => boolean) | undefined;
  /** Returns what may be delivered at this instant, if anything. */
  abstract take(): T | undefined;

  /** Waits for what must be shown before the result that has been gathered. */
  protected awaitOthers(concerns: (name: string) => boolean): Promise<unknown> {
    return this.view.settled(this.signal, concerns);
  }

  get over(): boolean {
    return this.signal.aborted || this.steering.stopped;
  }

  /** `present` makes an item fit for the application. A generator around this one would let other answers overtake it. */
  async *yieldAll(present = (item: T): T => item): AsyncGenerator<T, void, void> {
    const ignore = onAbort(this.signal, () => this.cancel());
    try {
      while (!this.over) {
        const concerns = this.gather();
        await (concerns ? this.awaitOthers(concerns) : this.wait());
        const item = concerns && !this.over ? this.take() : undefined;
        if (item !== undefined) yield present(item);
      }
    } finally {
      ignore();
      this.cancel();
      this.view.close();
    }
  }

  /** Waits until there may be something new to take. */
  async wait(): Promise<void> {
    if (this.unsubscribe && this.steering.router.bypasses(this.request.name, this.connection)) this.cancel();
    if (this.unsubscribe) return this.news.wait(this.signal);
    if (isFinal(this.refusal)) throw this.refusal;
    if (this.refusals > 0) await sleep(jitter(backoff(MIN_WATCH_PAUSE_MS, this.refusals, MAX_WATCH_PAUSE_MS)), this.signal);
    const connection = await this.steering.connectionFor(this.request, undefined, this.signal).catch((error) => {
      if (!this.over) throw error;
    });
    if (!connection || connection.retired || this.over) return;
    connection.checkSpace(this.request);
    this.connection = connection;
    this.view.restart();
    const [request, events] = [{ ...this.request, ...this.begin() }, new Events()];
    this.unsubscribe = connection.watch(request, { event: (frame) => this.check(events.read(frame)), dropped: () => this.cancel() });
  }

  cancel(): void {
    this.unsubscribe?.();
    this.unsubscribe = undefined;
    this.news.ring();
  }

  private check(event?: Response): void {
    if (!event) return;
    this.refusal = failure(this.request, event);
    this.refusals = this.refusal ? this.refusals + 1 : 0;
    if (this.refusal) return this.cancel();
    this.steering.pace.served();
    this.receive(event);
    this.news.ring();
  }
}
