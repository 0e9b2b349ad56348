// How a thrown ball rolls. Distances are in the plaza's units, and times in ms.

/** The throw is the pointer's movement in this time before it lets go. */
const SWING_MS = 100;
const MAX_SPEED = 2.5;
const REST_SPEED = 0.02;
/** In this time the ball slows by a factor of e. */
const FRICTION_MS = 450;

/**
 * @typedef {{x: number, y: number}} Point
 * @typedef {Point & {at: number}} Sample
 */

/** Remembers how the pointer has just moved. */
export class Swing {
  /** @type {Sample[]} */
  #samples = [];

  /** @param {Sample} sample */
  note(sample) {
    this.#samples = [...this.#samples.filter(({ at }) => sample.at - at < SWING_MS), sample];
  }

  /** @returns {Point} */
  get place() {
    return this.#samples.at(-1);
  }

  /** @returns {Point} */
  get velocity() {
    const [first, last] = [this.#samples[0], this.#samples.at(-1)];
    const [x, y] = [last.x - first.x, last.y - first.y];
    const took = Math.max(last.at - first.at, Math.hypot(x, y) / MAX_SPEED, 1);
    return { x: x / took, y: y / took };
  }
}

/**
 * Yields where the ball is, about 60 times a second, until it is at rest. It knows of no walls.
 * @param {Point} from
 * @param {Point} velocity
 * @returns {AsyncGenerator<Point>}
 */
export async function* roll(from, velocity) {
  const began = performance.now();
  const lasts = FRICTION_MS * Math.log(Math.max(1, Math.hypot(velocity.x, velocity.y) / REST_SPEED));
  for (;;) {
    const time = Math.min(performance.now() - began, lasts);
    const reach = FRICTION_MS * (1 - Math.exp(-time / FRICTION_MS));
    yield { x: from.x + velocity.x * reach, y: from.y + velocity.y * reach };
    if (time === lasts) return;
    await new Promise((resolve) => void setTimeout(resolve, 16)); // a hidden tab has no animation frames, and would keep the ball
  }
}

/**
 * Folds a coordinate back between two walls.
 * @param {number} n
 * @param {number} low
 * @param {number} high
 * @returns {number}
 */
export function bounce(n, low, high) {
  const width = high - low;
  return high - Math.abs((Math.abs(n - low) % (2 * width)) - width);
}
