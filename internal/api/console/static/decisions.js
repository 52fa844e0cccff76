// The organization's decisions, newest first, one page at a time. The panel appears only if the token may list them.

import { parseBlockId } from "./api.js";
import { createBadge, createBlockLink, createElement, createEmptyMessage, createTable } from "./dom.js";
import { formatEnum, formatNumber } from "./format.js";
import { PagedPanel } from "./paged_panel.js";

/** @import { Client, Decision, MemberVerdict } from "./api.js" */

/** @type {Record<string, "good" | "bad">} */
const SEVERITY_BY_STATE = { approved: "good", committed: "good", rejected: "bad", disputed: "bad", expired: "bad" };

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
export function describeDecision({ state, overdue, verdicts, awaited_names, rule }, omitsAnswers = false) {
  const stateName = formatEnum(state);
  const notaryNames = rule?.notary_names ?? [];
  const describeWait = (/** @type {string} */ name) => `${name}: no ${notaryNames.includes(name) ? "vote" : "answer"}`;
  const answers = [
    ...verdicts.map(createAnswer),
    ...awaited_names.map((name) => createElement("span", { class: "muted" }, describeWait(name))),
    ...(omitsAnswers ? [createElement("span", { class: "muted" }, "open the proposal for all answers")] : []),
  ];
  return [
    createElement(
      "div",
      {},
      createBadge(overdue ? `${stateName}, overdue` : stateName, SEVERITY_BY_STATE[stateName] ?? "warning"),
      ...(notaryNames.length > 0
        ? [createElement("div", { class: "muted" }, `deadline ${rule?.deadline}, by ${notaryNames.join(", ")}`)]
        : []),
    ),
    createElement("div", { class: "names" }, ...(answers.length > 0 ? answers : ["none"])),
  ];
}

/** @param {Decision} decision */
function createCells(decision) {
  const { id, proposer_name, kind } = decision;
  return [
    createElement(
      "div",
      { class: "names" },
      createBlockLink(id, `${proposer_name} #${formatNumber(parseBlockId(id).sequence)}`),
      ...(kind ? [createElement("span", { class: "muted" }, kind)] : []),
    ),
    // Any member may answer a proposal without a rule. Finding those answers reads its terms, so a list omits them.
    ...describeDecision(decision, !decision.rule),
  ];
}

/** @param {Client} client */
export function createDecisionPanel(client) {
  return new PagedPanel("decisions", async (state, position) => {
    const filter = state === "overdue" ? { overdue: true } : { states: state ? [state] : [] };
    const page = await client.callMethod("ListDecisions", { filter, newest_first: true, ...position });
    const content =
      page.decisions.length > 0
        ? createTable({ Proposal: "", State: "", Answers: "answers" }, page.decisions.map(createCells))
        : createEmptyMessage(page.has_more ? "No decision on this page matches." : "No decision matches.");
    return { ...page, content: [content] };
  });
}
