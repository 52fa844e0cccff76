// The graph's data: a bounded suffix of a bounded number of chains.

/** @import { Activity } from "./activity.js" */
/** @import { Block, Client, Member, Pointer } from "./api.js" */

/**
 * Consecutive blocks of one creator that the node stored at the same time; normally one signed range.
 * blockId is the first of them that has pointers, or else the first.
 * @typedef {{blockId: string, first: number, last: number, time: number, pointers: Pointer[]}} Mark
 */

export const MAX_LANE_COUNT = 10;
export const MAX_MARKS_PER_LANE = 48;
/** A faster chain is sampled: each refresh reads only its newest blocks. */
const MAX_BLOCKS_PER_REFRESH = 256;

export class Lane {
  /** @type {Mark[]} in sequence order */
  marks = [];
  #lastReadSequence = 0;

  /** @param {Member} member */
  constructor(member) {
    this.member = member;
  }

  /**
   * @param {Client} client
   * @param {number} headSequence
   */
  async readNewBlocks(client, headSequence) {
    if (headSequence <= this.#lastReadSequence) {
      return;
    }
    const firstSequence = Math.max(this.#lastReadSequence + 1, headSequence - MAX_BLOCKS_PER_REFRESH + 1);
    const { blocks } = await client.callMethod("ListBlocks", {
      filter: { creators: [this.member.id], first_sequence: firstSequence, last_sequence: headSequence },
      limit: MAX_BLOCKS_PER_REFRESH,
    });
    this.#lastReadSequence = headSequence;
    for (const block of blocks) {
      this.#addBlock(block);
    }
    this.marks = this.marks.slice(-MAX_MARKS_PER_LANE);
  }

  /** @param {number} sequence */
  findMark(sequence) {
    return this.marks.find((mark) => mark.first <= sequence && sequence <= mark.last);
  }

  /** @param {Block} block */
  #addBlock({ id, sequence: sequenceText, exposed_at, pointers }) {
    const [sequence, time] = [Number(sequenceText), Date.parse(exposed_at)];
    const mark = this.marks.at(-1);
    if (mark?.time === time && mark.last === sequence - 1) {
      mark.last = sequence;
      if (mark.pointers.length === 0 && pointers.length > 0) {
        mark.blockId = id;
      }
      mark.pointers.push(...pointers);
    } else if (!mark || sequence > mark.last) {
      this.marks.push({ blockId: id, first: sequence, last: sequence, time, pointers });
    }
  }
}

/**
 * Selects the pinned members, then active ones. A lane that is already shown keeps its slot while it is
 * active, so that the rows do not change with every fluctuation in rate.
 * @param {Lane[]} currentLanes
 * @param {Member[]} members in display order
 * @param {Set<string>} pinnedIds
 * @param {Activity} activity
 */
export function selectLanes(currentLanes, members, pinnedIds, activity) {
  const lanesById = new Map(currentLanes.map((lane) => [lane.member.id, lane]));
  /** @param {Member} member */
  const getPriority = ({ id }) =>
    (pinnedIds.has(id) ? 8 : 0) +
    (activity.getRate(id) > 0 ? 4 : 0) +
    (activity.getHeadSequence(id) > 0 ? 2 : 0) +
    (lanesById.has(id) ? 1 : 0);
  const ranking = members.toSorted(
    (a, b) => getPriority(b) - getPriority(a) || activity.getHeadSequence(b.id) - activity.getHeadSequence(a.id),
  );
  const selected = new Set(ranking.slice(0, MAX_LANE_COUNT));
  return members
    .filter((member) => selected.has(member))
    .map((member) => Object.assign(lanesById.get(member.id) ?? new Lane(member), { member }));
}
