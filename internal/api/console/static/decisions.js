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
import { formatError, formatNumber, formatReadTime } from "./format.js";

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
function createAnswer({ block_id, member_name, verdict, disputed, counts }) {
  const dispute = counts ? " (disputed, but counts: the commit names it)" : " (disputed)";
  return createBlockLink(block_id, `${member_name}: ${formatEnum(verdict)}${disputed ? dispute : ""}`);
}

/**
 * @param {Decision} decision
 * @param {boolean} omitsAnswers whether decision may lack the answers of other members
 * @returns the state, and the answers with the parties that have given none
 */
export function describeDecision({ state, overdue, verdicts, awaited_names }, omitsAnswers = false) {
  const stateName = formatEnum(state);
  const answers = [
    ...verdicts.map(createAnswer),
    ...awaited_names.map((name) => createElement("span", { class: "muted" }, `${name}: no answer`)),
    ...(omitsAnswers ? [createElement("span", { class: "muted" }, "open the proposal for all answers")] : []),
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
    // Any member may answer a proposal without a rule. Finding those answers reads its terms, so a list omits them.
    ...describeDecision(decision, !decision.rule),
  ];
}

/**
 * A button with the attribute "disabled" would lose the keyboard focus.
 * @param {string} buttonId
 * @param {boolean} isDisabled
 */
function setDisabled(buttonId, isDisabled) {
  getElement(buttonId).ariaDisabled = String(isDisabled);
}

/**
 * @param {string} buttonId
 * @param {() => Promise<void>} handler
 */
function handleClicks(buttonId, handler) {
  const button = getElement(buttonId);
  button.addEventListener("click", () => button.ariaDisabled === "true" || handler());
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
    handleClicks("decisions-next", () => this.#showPage([...this.#cursors, this.#nextCursor]));
    handleClicks("decisions-previous", () => this.#showPage(this.#cursors.slice(0, -1)));
    getElement("decisions-state").addEventListener("change", () => this.#showPage([""]));
  }

  /** Reads the shown page again if that is due. */
  async refreshPage() {
    if (performance.now() >= this.#nextRefreshTime) {
      await this.#showPage(this.#cursors);
    }
  }

  /** @param {string[]} cursors */
  async #showPage(cursors) {
    const requestNumber = ++this.#requestCount;
    this.#nextRefreshTime = performance.now() + DECISION_REFRESH_INTERVAL_MS;
    // The next refresh must not pair a new filter with the old cursors, even if this request fails.
    if (cursors !== this.#cursors) {
      this.#cursors = cursors;
      setDisabled("decisions-next", true);
      setDisabled("decisions-previous", cursors.length <= 1);
    }
    const state = getInput("decisions-state").value;
    const filter = state === "overdue" ? { overdue: true } : { states: state ? [state] : [] };
    const request = { filter, newest_first: true, cursor: cursors.at(-1), limit: PAGE_SIZE };
    /** @type {Element} */
    let content;
    try {
      const { decisions, cursor, has_more } = await this.#client.callMethod("ListDecisions", request);
      if (requestNumber !== this.#requestCount) {
        return;
      }
      this.#nextCursor = cursor;
      setDisabled("decisions-next", !has_more);
      getElement("decisions-caption").textContent = formatReadTime();
      content =
        decisions.length > 0
          ? createTable({ Proposal: "", State: "", Answers: "answers" }, decisions.map(createCells))
          : createEmptyMessage(has_more ? "No decision on this page matches." : "No decision matches.");
      getElement("decisions-panel").hidden = false;
    } catch (error) {
      if (requestNumber !== this.#requestCount) {
        return;
      }
      getElement("decisions-caption").textContent = "";
      if (error instanceof AuthorizationError) {
        this.#nextRefreshTime = Number.POSITIVE_INFINITY;
      }
      getElement("decisions-panel").hidden = error instanceof AuthorizationError;
      content = createEmptyMessage(`The decisions are unavailable: ${formatError(error)}`);
    }
    updateChildren(getElement("decisions"), [content]);
  }
}
