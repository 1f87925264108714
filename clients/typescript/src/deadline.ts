/** The calls of each signal share one listener, since Node.js warns of a leak at eleven. */
const deadlinesBySignal = new WeakMap<AbortSignal, Set<Deadline>>();

function getDeadlines(signal: AbortSignal): Set<Deadline> {
  let deadlines = deadlinesBySignal.get(signal);
  if (deadlines === undefined) {
    const created = (deadlines = new Set<Deadline>());
    deadlinesBySignal.set(signal, created);
    signal.addEventListener("abort", () => {
      for (const deadline of created) deadline.expire(signal.reason);
    });
  }
  return deadlines;
}

/** Ends the waits of one call, at its timeout or when one of its signals aborts. The call has one wait at a time. */
export class Deadline {
  /** In the clock of `performance.now`. */
  readonly time: number;
  /** Why the call must end, or undefined. */
  expiry: { cause: unknown } | undefined;
  readonly #timer: NodeJS.Timeout;
  #interrupt: (() => void) | undefined;

  constructor(
    timeoutMs: number,
    private readonly signals: AbortSignal[],
  ) {
    this.time = performance.now() + timeoutMs;
    this.#timer = setTimeout(() => this.expire(new DOMException(`the timeout of ${timeoutMs} ms has passed`, "TimeoutError")), timeoutMs);
    for (const signal of signals) {
      if (signal.aborted) this.expire(signal.reason);
      else getDeadlines(signal).add(this);
    }
  }

  expire(cause: unknown): void {
    this.expiry ??= { cause };
    this.#interrupt?.();
  }

  release(): void {
    clearTimeout(this.#timer);
    for (const signal of this.signals) deadlinesBySignal.get(signal)?.delete(this);
  }

  /** Returns what `start` passes to `resolve`, or undefined at the expiry. In that case, it calls the function that `start` has returned. */
  waitFor<Value>(start: (resolve: (value: Value) => void) => (() => void) | undefined): Promise<Value | undefined> {
    return new Promise((resolve) => {
      if (this.expiry) {
        resolve(undefined);
        return;
      }
      let isResolved = false;
      const cancel = start((value) => {
        isResolved = true;
        resolve(value);
      });
      this.#interrupt = () => {
        resolve(undefined);
        if (!isResolved) cancel?.();
      };
    });
  }

  async sleep(delayMs: number): Promise<void> {
    await this.waitFor<undefined>((resolve) => {
      const timer = setTimeout(resolve, delayMs, undefined);
      return () => clearTimeout(timer);
    });
  }
}
