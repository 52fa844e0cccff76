// The details of one block.

import { parseBlockId } from "./api.js";
import { createBadge, createBlockLink, createElement, getElement, updateChildren } from "./dom.js";
import { formatNumber, formatTimestamp } from "./format.js";

/** @import { Block, Member, Responses } from "./api.js" */
/** @import { Child } from "./dom.js" */

/** @param {string} hash */
function createHash(hash) {
  return createElement("code", { class: "hash" }, hash);
}

/** @param {Responses["GetWitnesses"]} response */
export function formatWitnesses({ witnesses, eligible_count, truncated }) {
  return `${truncated ? "at least " : ""}${formatNumber(witnesses.length)} of ${formatNumber(eligible_count)} members`;
}

/**
 * @param {Block} block
 * @param {Member[]} members
 * @param {string} witnessText
 */
export function renderBlock(block, members, witnessText) {
  /** @param {string} id */
  const formatPosition = (id) => {
    const { creator, sequence } = parseBlockId(id);
    return `${members.find((member) => member.id === creator)?.name ?? creator} #${formatNumber(sequence)}`;
  };
  /** @param {string} id */
  const createLink = (id) => createBlockLink(id, formatPosition(id));
  /** @param {string} kind */
  const createPointerLinks = (kind) =>
    block.pointers.filter((pointer) => pointer.kind === kind).map(({ id }) => createLink(id));
  const previousSequence = Number(block.sequence) - 1;

  /** @type {Record<string, Child[]>} */
  const fields = {
    ID: [createHash(block.id)],
    Stored: [formatTimestamp(Date.parse(block.exposed_at))],
    Witnesses: [witnessText],
    Commitment: [block.commitment ? createHash(block.commitment) : "none (empty block)"],
    Previous: previousSequence > 0 ? [createLink(`${block.creator}:${previousSequence}:${block.previous_hash}`)] : [],
    References: createPointerLinks("POINTER_KIND_REFERENCE"),
    Tips: createPointerLinks("POINTER_KIND_TIP"),
    Tags: block.tags.map(createHash),
    Credential: block.credential ? ["a signing key takes effect here"] : [],
  };
  const entries = Object.entries(fields)
    .filter(([, values]) => values.length > 0)
    .flatMap(([name, values]) => [createElement("dt", {}, name), createElement("dd", {}, ...values)]);
  const warning = block.creator_convicted ? "creator convicted" : block.revoked ? "after revocation" : undefined;
  const badge = warning ? createBadge(warning, "bad") : createBadge("verified", "good");
  updateChildren(getElement("block"), [
    createElement("h3", {}, createElement("span", {}, formatPosition(block.id)), badge),
    createElement("dl", {}, ...entries),
  ]);
}

/** @param {string} message */
export function renderLookupError(message) {
  updateChildren(getElement("block"), [createElement("p", { class: "error", role: "alert" }, message)]);
}
