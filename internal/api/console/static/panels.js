// The summary tiles and the tables.

import { HISTORY_LENGTH } from "./activity.js";
import {
  createBadge,
  createBlockLink,
  createElement,
  createEmptyMessage,
  createSvgElement,
  createTable,
  getElement,
  getInput,
  updateChildren,
} from "./dom.js";
import { formatCount, formatNumber, formatRoundTrip } from "./format.js";

/** @import { Activity } from "./activity.js" */
/** @import { Evidence, Member, Status } from "./api.js" */

const NODE_INDEXES = [0, 1, 2];
const MIN_ROW_HEIGHT = 26;
const EXTRA_ROW_COUNT = 25;

/** @param {Status} status */
function getPeerLinks(status) {
  return status.links.filter((link) => link.member !== status.member);
}

/** @param {string} name which a narrow column may truncate */
function createName(name) {
  return createElement("span", { title: name }, name);
}

/** @param {Status} status */
export function renderIdentity(status) {
  const name = status.member_name;
  document.title = `${name} · lace console`;
  updateChildren(getElement("identity"), [
    createElement("strong", {}, name),
    createElement("span", {}, `node ${status.node_index}`),
    status.ready ? createBadge("Ready", "good") : createBadge("Not ready", "warning"),
    createElement("span", { class: "muted", title: status.network_id }, `network ${status.network_id.slice(0, 12)}`),
    createElement("span", { class: "muted" }, status.version),
  ]);
}

/**
 * @param {Status} status
 * @param {string | undefined} failure why the last refresh failed
 */
export function renderNotices(status, failure) {
  const warnings = status.waiting_for.map((reason) => `Not ready: ${reason}`);
  if (status.catch_up?.active) {
    const { source, remaining_blocks, blocks_per_second } = status.catch_up;
    const progress = `${formatNumber(remaining_blocks)} blocks left, ${formatNumber(blocks_per_second)} blocks/s`;
    warnings.push(`Catching up from ${source}: ${progress}`);
  }
  const notices = warnings.map((text) => createElement("p", { class: "warning" }, text));
  if (failure) {
    notices.unshift(createElement("p", { class: "bad" }, `The data below is stale. Refresh failed: ${failure}`));
  }
  getElement("console").classList.toggle("stale", failure !== undefined);
  updateChildren(getElement("notices"), notices);
}

/** @param {number[]} values */
function createSparkline(values) {
  const maximum = Math.max(1, ...values);
  const offset = HISTORY_LENGTH - values.length;
  const points = values.map((value, index) => `${offset + index},${(19 - (18 * value) / maximum).toFixed(1)}`);
  return createSvgElement(
    "svg",
    { class: "sparkline", viewBox: `0 0 ${HISTORY_LENGTH - 1} 20`, preserveAspectRatio: "none", "aria-hidden": "true" },
    createSvgElement("polyline", { points: points.join(" ") }),
  );
}

/**
 * @param {string} title
 * @param {string} value
 * @param {string} detail
 * @param {Element[]} decorations
 */
function createTile(title, value, detail, ...decorations) {
  return createElement(
    "div",
    { class: "panel tile" },
    createElement("h2", {}, title),
    createElement("strong", {}, value),
    createElement("span", { class: "muted" }, detail),
    ...decorations,
  );
}

/**
 * @param {Status} status
 * @param {Member[]} members
 * @param {Activity} activity
 */
export function renderSummary(status, members, activity) {
  const activeCount = members.filter(({ id }) => activity.getRate(id) > 0).length;
  const links = getPeerLinks(status);
  const maxLag = Math.max(0, ...links.map((link) => Number(link.lag_blocks)));
  const rate = activity.rateHistory.at(-1);
  const evidenceCount = status.evidence_count;
  const evidenceTile = createTile("Equivocations", formatNumber(evidenceCount), "proven against members");
  evidenceTile.classList.toggle("alarm", evidenceCount > 0);
  updateChildren(getElement("summary"), [
    createTile(
      "Blocks per second",
      rate === undefined ? "–" : formatNumber(rate),
      `${formatNumber(activity.getRate(status.member))} own`,
      createSparkline(activity.rateHistory),
    ),
    createTile(
      "Verified blocks",
      formatNumber(status.block_count),
      `${formatNumber(activity.getHeadSequence(status.member))} own`,
    ),
    createTile("Members", formatNumber(members.length), `${formatNumber(activeCount)} creating blocks now`),
    createTile("Connected peers", formatNumber(links.length), `largest lag ${formatCount(maxLag, "block")}`),
    evidenceTile,
  ]);
}

/**
 * @param {Member[]} members
 * @param {Activity} activity
 * @param {Set<string>} pinnedIds
 */
export function renderMembers(members, activity, pinnedIds) {
  const filter = getInput("member-filter").value.trim().toLowerCase();
  const maxRate = Math.max(1, ...members.map(({ id }) => activity.getRate(id)));
  const matches = members.filter(({ id, name, role }) => `${id} ${name} ${role}`.toLowerCase().includes(filter));
  // Rows far below the visible ones are left out until scrolling nears them.
  const container = getElement("members");
  const rowLimit = Math.ceil((container.scrollTop + container.clientHeight) / MIN_ROW_HEIGHT) + EXTRA_ROW_COUNT;
  const rows = matches.slice(0, rowLimit).map(({ id, name, role, convicted, revoked_after }) => {
    const [headSequence, rate] = [activity.getHeadSequence(id), activity.getRate(id)];
    const standing = convicted ? "convicted" : revoked_after ? "revoked" : undefined;
    const pinAttributes = {
      "data-pin": id,
      "aria-pressed": String(pinnedIds.has(id)),
      title: `Pin ${name} to the graph`,
    };
    return [
      createElement("button", { type: "button", class: "pin", ...pinAttributes }, name),
      standing ? createBadge(standing, "bad") : role,
      headSequence > 0 ? createBlockLink(`${id}:${headSequence}`, formatNumber(headSequence)) : "–",
      formatNumber(rate),
      createElement("progress", { value: (rate / maxRate).toFixed(2), "aria-hidden": "true" }),
    ];
  });
  const columns = { Name: "name", Role: "muted", Head: "number", "Blocks/s": "number", "": "bar" };
  const content = rows.length > 0 ? createTable(columns, rows) : createEmptyMessage("No member matches the filter.");
  updateChildren(container, [content]);
}

/** @param {Status} status */
export function renderPeers(status) {
  const rows = getPeerLinks(status)
    .toSorted((a, b) => Number(a.standby) - Number(b.standby) || a.member_name.localeCompare(b.member_name))
    .map((link) => [
      createName(link.member_name),
      link.standby ? "standby" : "primary",
      formatRoundTrip(link.round_trip),
      formatNumber(link.lag_blocks),
      formatNumber(link.subscription_count),
    ]);
  const columns = { Peer: "name", Link: "muted", RTT: "number", Lag: "number", Creators: "number" };
  const content = rows.length > 0 ? createTable(columns, rows) : createEmptyMessage("No peer is connected.");
  updateChildren(getElement("peers"), [content]);
}

/** @param {Status} status */
export function renderCluster(status) {
  const { role = "unknown", leader_index, term, committed_sequence } = status.cluster ?? {};
  const rows = NODE_INDEXES.map((index) => {
    if (index === status.node_index) {
      return [`node ${index} (this)`, createBadge(role, leader_index === undefined ? "warning" : "good"), "–", "–"];
    }
    const link = status.links.find(({ member, node_index }) => member === status.member && node_index === index);
    if (!link) {
      return [`node ${index}`, createBadge("unreachable", "bad"), "–", "–"];
    }
    const state = createBadge(index === leader_index ? "leader" : "connected", "good");
    return [`node ${index}`, state, formatRoundTrip(link.round_trip), formatNumber(link.lag_blocks)];
  });
  const caption = `term ${formatNumber(term)}, sequence ${formatNumber(committed_sequence)}`;
  getElement("cluster-caption").textContent = leader_index === undefined ? `no leader, ${caption}` : caption;
  updateChildren(getElement("cluster"), [createTable({ Node: "", State: "", RTT: "number", Lag: "number" }, rows)]);
}

/** @param {Evidence[]} evidence */
export function renderEvidence(evidence) {
  const rows = evidence.map(({ offender, offender_name, proof }) => [
    createName(offender_name),
    createElement("code", {}, offender),
    formatCount(atob(proof).length, "byte"),
  ]);
  updateChildren(getElement("evidence"), [
    rows.length > 0
      ? createTable({ Offender: "name", ID: "", Proof: "number" }, rows)
      : createEmptyMessage("This node holds no proof of equivocation."),
  ]);
}
