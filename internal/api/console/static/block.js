// The details of one block. Witnesses, references and the creator's standing change, so they are read again.

import { AuthorizationError, parseBlockId, RequestError } from "./api.js";
import { describeDecision } from "./decisions.js";
import { createBadge, createBlockLink, createElement, getElement, updateChildren } from "./dom.js";
import { formatError, formatNumber, formatReadTime, formatTimestamp } from "./format.js";
import { LIST_REFRESH_INTERVAL_MS } from "./paged_panel.js";

/** @import { Block, Client, Member, Responses } from "./api.js" */
/** @import { Child } from "./dom.js" */

const REFRESH_INTERVAL_MS = 1500;
const MAX_REFERENCING_BLOCKS = 50;

/**
 * Converts the page's own notation, "Alder Bank #1,234", to the API's, and leaves other text unchanged.
 * @param {string} text
 */
function normalizePosition(text) {
  const [, member, sequence] = text.match(/^(.*\S)\s*[#:]\s*(\d[\d,]{0,25})$/) ?? [];
  return member && sequence ? `${member}:${sequence.replaceAll(",", "")}` : text;
}

/** @param {string} hash */
function createHash(hash) {
  return createElement("code", { class: "hash" }, hash);
}

/** @param {Responses["GetWitnesses"]} response */
function describeWitnesses({ witnesses, eligible_count, truncated }) {
  const count = `${truncated ? "at least " : ""}${formatNumber(witnesses.length)}`;
  const links = witnesses
    .toSorted((a, b) => a.member_name.localeCompare(b.member_name))
    .map((witness) => createBlockLink(witness.block_id, witness.member_name));
  return [`${count} of ${formatNumber(eligible_count)} members`, createElement("div", { class: "names" }, ...links)];
}

/**
 * A new row shifts the links below it, so the focused element can vanish or name another block.
 * @param {HTMLElement} panel
 * @param {Element[]} children
 */
function updateKeepingFocus(panel, children) {
  const focusedId = panel.querySelector(":focus")?.getAttribute("data-block");
  updateChildren(panel, children);
  if (focusedId && document.activeElement?.getAttribute("data-block") !== focusedId) {
    const link = [...panel.querySelectorAll("a")].find((candidate) => candidate.dataset.block === focusedId);
    (link ?? panel).focus({ preventScroll: true });
  }
}

export class BlockPanel {
  #client;
  #getMembers;
  /** @type {string | undefined} the ID of the block that is shown */
  selectedId;
  /** @type {string | undefined} the text of the last lookup, if that has failed */
  #failedText;
  /** @type {{Witnesses: Child[], "Referenced by": Child[]}} */
  #relations = { Witnesses: [], "Referenced by": [] };
  /** @type {Child[]} */
  #decision = [];
  #nextDecisionTime = 0;
  #lookupCount = 0;
  #nextRefreshTime = 0;

  /**
   * @param {Client} client
   * @param {() => Member[]} getMembers
   */
  constructor(client, getMembers) {
    this.#client = client;
    this.#getMembers = getMembers;
  }

  /**
   * @param {string} text a block ID or a position
   * @returns {Promise<boolean>} whether the block is now shown
   */
  async openBlock(text) {
    const lookupNumber = ++this.#lookupCount;
    this.#failedText = undefined;
    this.#nextRefreshTime = Number.POSITIVE_INFINITY;
    try {
      const { block } = await this.#client.callMethod("GetBlock", { id: normalizePosition(text) });
      if (lookupNumber !== this.#lookupCount) {
        return false;
      }
      this.selectedId = block.id;
      this.#relations = { Witnesses: ["…"], "Referenced by": ["…"] };
      this.#decision = [];
      this.#nextDecisionTime = 0;
      this.#renderBlock(block);
      void this.#readRelations(block);
      return true;
    } catch (error) {
      if (lookupNumber === this.#lookupCount) {
        this.selectedId = undefined;
        this.#failedText = text;
        this.#nextRefreshTime = performance.now() + REFRESH_INTERVAL_MS;
        updateChildren(getElement("block"), [
          createElement("p", { class: "error", role: "alert" }, formatError(error)),
        ]);
      }
      return false;
    }
  }

  /** @returns {string | undefined} the text of a failed lookup, if it is time to repeat that */
  getDueLookup() {
    return performance.now() < this.#nextRefreshTime ? undefined : this.#failedText;
  }

  /** Reads the shown block again if that is due. Two refreshes never overlap. */
  async refreshBlock() {
    if (!this.selectedId || performance.now() < this.#nextRefreshTime) {
      return;
    }
    const lookupNumber = this.#lookupCount;
    this.#nextRefreshTime = Number.POSITIVE_INFINITY;
    const response = await this.#client.callMethod("GetBlock", { id: this.selectedId }).catch(() => undefined);
    if (lookupNumber !== this.#lookupCount) {
      return;
    }
    getElement("block").classList.toggle("outdated", !response);
    if (response) {
      await this.#readRelations(response.block);
    } else {
      this.#nextRefreshTime = 0;
    }
  }

  /** @param {Block} block */
  async #readRelations(block) {
    const lookupNumber = this.#lookupCount;
    /** @param {unknown} error */
    const describeFailure = (error) => [`unknown: ${formatError(error)}`];
    const request = { filter: { references: block.id }, limit: MAX_REFERENCING_BLOCKS };
    const [witnesses, references, decision] = await Promise.all([
      this.#client.callMethod("GetWitnesses", { id: block.id }).then(describeWitnesses, describeFailure),
      this.#client.callMethod("ListBlocks", request).then((page) => this.#describeReferences(page), describeFailure),
      this.#readDecision(block).catch(describeFailure),
    ]);
    if (lookupNumber === this.#lookupCount) {
      this.#relations = { Witnesses: witnesses, "Referenced by": references };
      this.#decision = decision;
      this.#renderBlock(block);
      this.#nextRefreshTime = performance.now() + REFRESH_INTERVAL_MS;
    }
  }

  /**
   * @param {Block} block
   * @returns {Promise<Child[]>} nothing if the block is known to be no proposal that the organization keeps
   */
  async #readDecision({ id, tags }) {
    if (tags.length === 0 || performance.now() < this.#nextDecisionTime) {
      return this.#decision;
    }
    this.#nextDecisionTime = performance.now() + LIST_REFRESH_INTERVAL_MS;
    try {
      const { decision } = await this.#client.callMethod("GetDecision", { proposal: { id } });
      return [...describeDecision(decision), createElement("div", { class: "muted" }, formatReadTime())];
    } catch (error) {
      if (error instanceof AuthorizationError) {
        const hint = `If this is a proposal, its state and answers are hidden: ${formatError(error)}`;
        return [createElement("div", { class: "muted" }, hint)];
      }
      if (error instanceof RequestError) {
        return [];
      }
      throw error;
    }
  }

  /** @param {Responses["ListBlocks"]} page */
  #describeReferences({ blocks, has_more }) {
    const links = blocks.map(({ id }) => this.#createLink(id));
    if (has_more) {
      return [...links, "lace list --references lists any others"];
    }
    return links.length > 0 ? links : ["no block"];
  }

  /** @param {string} id */
  #formatPosition(id) {
    const { creator, sequence } = parseBlockId(id);
    return `${this.#getMembers().find((member) => member.id === creator)?.name ?? creator} #${formatNumber(sequence)}`;
  }

  /** @param {string} id */
  #createLink(id) {
    return createBlockLink(id, this.#formatPosition(id));
  }

  /** @param {Block} block */
  #renderBlock(block) {
    /** @param {string} kind */
    const createPointerLinks = (kind) =>
      block.pointers.filter((pointer) => pointer.kind === kind).map(({ id }) => this.#createLink(id));
    const previousSequence = Number(block.sequence) - 1;
    const previousId = `${block.creator}:${previousSequence}:${block.previous_hash}`;

    /** @type {Record<string, Child[]>} */
    const fields = {
      Decision: this.#decision,
      ID: [createHash(block.id)],
      Stored: [formatTimestamp(Date.parse(block.exposed_at))],
      Commitment: [block.commitment ? createHash(block.commitment) : "none (empty block)"],
      Previous: previousSequence > 0 ? [this.#createLink(previousId)] : [],
      References: createPointerLinks("POINTER_KIND_REFERENCE"),
      Tips: createPointerLinks("POINTER_KIND_TIP"),
      Tags: block.tags.map(createHash),
      Credential: block.credential ? ["a signing key takes effect here"] : [],
      "Referenced by": this.#relations["Referenced by"],
      Witnesses: this.#relations.Witnesses,
    };
    const entries = Object.entries(fields)
      .filter(([, values]) => values.length > 0)
      .flatMap(([name, values]) => [createElement("dt", {}, name), createElement("dd", {}, ...values)]);
    const warning = block.creator_convicted ? "creator convicted" : block.revoked ? "after revocation" : undefined;
    const badge = warning ? createBadge(warning, "bad") : createBadge("verified", "good");
    getElement("block").classList.remove("outdated");
    updateKeepingFocus(getElement("block"), [
      createElement("h3", {}, createElement("span", {}, this.#formatPosition(block.id)), badge),
      createElement("dl", {}, ...entries),
    ]);
  }
}
