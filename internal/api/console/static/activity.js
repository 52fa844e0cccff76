/** @import { MemberStatus } from "./api.js" */

/** @typedef {{time: number, sequences: Map<string, number>}} Sample */

const RATE_SAMPLE_COUNT = 4;
export const HISTORY_LENGTH = 60;

/** Derives block rates from successive heads, so that the cost does not depend on the rates. */
export class Activity {
  /** @type {Sample[]} */
  #samples = [];
  /** @type {number[]} the network's blocks per second at each of the last refreshes */
  rateHistory = [];

  /**
   * @param {MemberStatus[]} members
   * @param {number} time in milliseconds, from a monotonic clock
   */
  addSample(members, time) {
    const sequences = new Map(members.map(({ id, head_sequence }) => [id, Number(head_sequence)]));
    this.#samples = [...this.#samples, { time, sequences }].slice(-RATE_SAMPLE_COUNT);
    if (this.#samples.length > 1) {
      const totalRate = [...sequences.keys()].reduce((sum, creator) => sum + this.getRate(creator), 0);
      this.rateHistory = [...this.rateHistory, totalRate].slice(-HISTORY_LENGTH);
    }
  }

  /** @param {string} creator */
  getHeadSequence(creator) {
    return this.#samples.at(-1)?.sequences.get(creator) ?? 0;
  }

  /**
   * @param {string} creator
   * @returns {number} blocks per second
   */
  getRate(creator) {
    const [first, last] = [this.#samples[0], this.#samples.at(-1)];
    if (!first || !last || first === last) {
      return 0;
    }
    const blockCount = this.getHeadSequence(creator) - (first.sequences.get(creator) ?? 0);
    return Math.max(0, (blockCount * 1000) / (last.time - first.time));
  }
}
