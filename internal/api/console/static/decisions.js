// The organization's decisions, newest first, one page at a time. The panel appears only if the token may list them.

import { AuthorizationError, parseBlockId } from "./api.js";
import {
  createBadge,
  createBlockLink,
  createElement,
  createEmptyMessage,
  createTable,
  getElement,
  getInput,
  updateChildren,
} from "./dom.js";
import { formatError, formatNumber } from "./format.js";

/** @import { Client, Decision, MemberVerdict } from "./api.js" */

const PAGE_SIZE = 25;
/** Each read adds an entry to the node's access log. */
export const DECISION_REFRESH_INTERVAL_MS = 10_000;

/** @type {Record<string, "good" | "bad">} */
const SEVERITY_BY_STATE = { approved: "good", committed: "good", rejected: "bad", disputed: "bad" };

/** @param {string} value such as "DECISION_STATE_PENDING" */
function formatEnum(value) {
  return value.slice(value.lastIndexOf("_") + 1).toLowerCase();
}

/** @param {MemberVerdict} verdict */
function createAnswer({ block_id, member_name, verdict, disputed }) {
  return createBlockLink(block_id, `${member_name}: ${formatEnum(verdict)}${disputed ? " (disputed)" : ""}`);
}

/**
 * @param {Decision} decision
 * @returns the state, and the answers with the parties that have given none
 */
export function describeDecision({ state, overdue, verdicts, awaited_names }) {
  const stateName = formatEnum(state);
  const answers = [
    ...verdicts.map(createAnswer),
    ...awaited_names.map((name) => createElement("span", { class: "muted" }, `${name}: no answer`)),
  ];
  return [
    createElement(
      "div",
      {},
      createBadge(overdue ? `${stateName}, overdue` : stateName, SEVERITY_BY_STATE[stateName] ?? "warning"),
    ),
    createElement("div", { class: "names" }, ...(answers.length > 0 ? answers : ["none"])),
  ];
}

/** @param {Decision} decision */
function createCells(decision) {
  const { id, proposer_name } = decision;
  return [
    createBlockLink(id, `${proposer_name} #${formatNumber(parseBlockId(id).sequence)}`),
    ...describeDecision(decision),
  ];
}

export class DecisionPanel {
  #client;
  /** @type {string[]} the cursor of each page up to the one that is shown */
  #cursors = [""];
  #nextCursor = "";
  #requestCount = 0;
  #nextRefreshTime = 0;

  /** @param {Client} client */
  constructor(client) {
    this.#client = client;
    getElement("decisions-next").addEventListener("click", () => this.#showPage([...this.#cursors, this.#nextCursor]));
    getElement("decisions-previous").addEventListener("click", () => this.#showPage(this.#cursors.slice(0, -1)));
    getElement("decisions-state").addEventListener("change", () => this.#showPage([""]));
  }

  /** Reads the shown page again if that is due. */
  async refreshPage() {
    if (performance.now() >= this.#nextRefreshTime) {
      await this.#showPage(this.#cursors);
    }
  }

  /**
   * Any member may answer a proposal without a rule, and a list omits those answers.
   * @param {Decision} decision
   */
  async #completeAnswers(decision) {
    if (decision.rule) {
      return decision;
    }
    return (await this.#client.callMethod("GetDecision", { proposal: { id: decision.id } })).decision;
  }

  /** @param {string[]} cursors */
  async #showPage(cursors) {
    const requestNumber = ++this.#requestCount;
    this.#nextRefreshTime = performance.now() + DECISION_REFRESH_INTERVAL_MS;
    const state = getInput("decisions-state").value;
    const filter = state === "overdue" ? { overdue: true } : { states: state ? [state] : [] };
    const request = { filter, newest_first: true, cursor: cursors.at(-1), limit: PAGE_SIZE };
    /** @type {Element} */
    let content;
    try {
      const { decisions: listed, cursor, has_more } = await this.#client.callMethod("ListDecisions", request);
      const decisions = await Promise.all(listed.map((decision) => this.#completeAnswers(decision)));
      if (requestNumber !== this.#requestCount) {
        return;
      }
      this.#cursors = cursors;
      this.#nextCursor = cursor;
      getElement("decisions-next").toggleAttribute("disabled", !has_more);
      getElement("decisions-previous").toggleAttribute("disabled", cursors.length <= 1);
      content =
        decisions.length > 0
          ? createTable({ Proposal: "", State: "", Answers: "answers" }, decisions.map(createCells))
          : createEmptyMessage(has_more ? "No decision on this page matches." : "No decision matches.");
      getElement("decisions-panel").hidden = false;
    } catch (error) {
      if (error instanceof AuthorizationError) {
        this.#nextRefreshTime = Number.POSITIVE_INFINITY;
      }
      getElement("decisions-panel").hidden = error instanceof AuthorizationError;
      content = createEmptyMessage(`The decisions are unavailable: ${formatError(error)}`);
    }
    updateChildren(getElement("decisions"), [content]);
  }
}
