// The current times of the stages and of the API calls.

import { createElement, createEmptyMessage, createTable, getElement, updateChildren } from "./dom.js";
import { formatDuration, formatNumber } from "./format.js";

/** @import { Link, Status, Timing } from "./api.js" */

/** A shorter wait is simply an operation in progress. */
const MIN_SHOWN_WAIT_SECONDS = 0.1;

/** @type {Record<string, string>} */
const TITLE_BY_STAGE = {
  append: "Whole append",
  append_queue: "Queue",
  append_references: "References",
  append_commit: "Commit",
  append_agreement: "Agreement",
  append_signing: "Signing",
  append_publication: "Publication",
  block_verification: "Verification",
  block_predecessors: "Predecessors",
  block_sync_queue: "Wait for fsync",
  block_sync: "fsync",
  block_second_holder: "Second holder",
  own_sync: "fsync of the own log",
};

/** @param {Timing} timing */
export function formatWait({ longest_wait }) {
  return Number.parseFloat(longest_wait ?? "0") >= MIN_SHOWN_WAIT_SECONDS ? formatDuration(longest_wait) : "";
}

/** @param {Link} link */
export function createRoundTrip({ current_round_trip, usual_round_trip, slow }) {
  const attributes = { class: slow ? "slow" : "", title: `usually ${formatDuration(usual_round_trip)}` };
  return createElement("span", attributes, formatDuration(current_round_trip));
}

/** @param {Timing} timing */
function createStageCells(timing) {
  const attributes = { class: timing.slow ? "slow" : "", title: timing.name };
  const texts = [TITLE_BY_STAGE[timing.name] ?? timing.name, formatDuration(timing.median), formatDuration(timing.p99)];
  return [...texts, formatWait(timing) || "–"].map((text) => createElement("span", attributes, text));
}

/** @param {Status} status */
export function renderTimes({ stages, calls }) {
  const columns = { Stage: "", Median: "number", "99%": "number", Waiting: "number" };
  const blockStages = stages.filter(({ name }) => name.startsWith("block"));
  const appendStages = stages.filter((stage) => !blockStages.includes(stage));
  updateChildren(getElement("append-times"), [createTable(columns, appendStages.map(createStageCells))]);
  updateChildren(getElement("block-times"), [createTable(columns, blockStages.map(createStageCells))]);
  const rows = calls.map(({ name, count, median, p99 }) => [
    createElement("span", { title: name }, name),
    formatNumber(count),
    formatDuration(median),
    formatDuration(p99),
  ]);
  updateChildren(getElement("call-times"), [
    rows.length > 0
      ? createTable({ Call: "name", Count: "number", Median: "number", "99%": "number" }, rows)
      : createEmptyMessage("No call has ended."),
  ]);
}
