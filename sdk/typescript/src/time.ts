/** Doubles `first` n times, up to `limit`. */
export function backoff(first: number, n: number, limit: number): number {
  return Math.min(first * 2 ** n, limit);
}

export function jitter(ms: number): number {
  return Math.random() * ms;
}

/** One listener a signal, since Node warns of a leak when many calls share one. */
const reactions = /* @__PURE__ */ new WeakMap<AbortSignal, Set<() => void>>();

/** Calls `react` if `signal` aborts before the returned function is called. */
export function onAbort(signal: AbortSignal | undefined, react: () => void): () => void {
  if (signal?.aborted) react();
  if (!signal || signal.aborted) return () => {};
  const waiting = reactions.get(signal) ?? new Set();
  if (!reactions.has(signal)) {
    reactions.set(signal, waiting);
    signal.addEventListener("abort", () => waiting.forEach((each) => each()), { once: true });
  }
  waiting.add(react);
  return () => void waiting.delete(react);
}

/** Ends early, and quietly, if `signal` aborts. */
export function sleep(ms: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(() => (ignore(), resolve()), ms);
    const ignore = onAbort(signal, () => (clearTimeout(timer), resolve()));
  });
}

/** Resumes in a task of its own, by when every promise that has been settled has reached the application. A timer would be slowed in a hidden tab. */
export function ownTask(): Promise<void> {
  return new Promise((resolve) => {
    if (typeof setImmediate === "function") return void setImmediate(resolve);
    const { port1, port2 } = new MessageChannel();
    port1.addEventListener("message", () => (port1.close(), resolve()));
    port1.start();
    port2.postMessage(0);
  });
}

/** Waits for the application's own code, which may never finish, until `signal` aborts. */
export function within<T>(signal: AbortSignal, work: T | Promise<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    const ignore = onAbort(signal, () => reject(signal.reason));
    Promise.resolve(work).then(resolve, reject).finally(ignore);
  });
}

/** setTimeout treats anything longer as no time at all. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** A time limit and the caller's signal, as one signal. Call `release` when done. */
export class Deadline {
  readonly signal: AbortSignal;
  readonly release: () => void;
  /** Ends the time early. */
  readonly expire: () => void;
  private readonly at: number;

  constructor(ms: number, outer?: AbortSignal) {
    const controller = new AbortController();
    const expire = () => controller.abort(new DOMException(`timed out after ${ms} ms`, "TimeoutError"));
    const timer = setTimeout(expire, Math.min(ms, LONGEST_TIMER_MS));
    const ignore = onAbort(outer, () => controller.abort(outer?.reason));
    this.at = performance.now() + ms;
    this.signal = controller.signal;
    this.expire = expire;
    this.release = () => (clearTimeout(timer), ignore());
  }

  get left(): number {
    return this.at - performance.now();
  }
}

/** Wakes whoever is waiting for something to change. */
export class Bell {
  private readonly waiting = new Set<() => void>();

  ring(): void {
    for (const wake of this.waiting) wake();
  }

  /** Ends at the next ring, or when `signal` aborts. */
  wait(signal?: AbortSignal): Promise<void> {
    return new Promise((resolve) => {
      let ignore = () => {};
      const wake = () => (this.waiting.delete(wake), ignore(), resolve());
      this.waiting.add(wake);
      ignore = onAbort(signal, wake);
    });
  }
}
