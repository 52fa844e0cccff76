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
import { formatCount, formatDuration, formatNumber, formatSince } from "./format.js";
import { createStateBadge, formatLag, formatLinkLag, formatQuota, listNotices, listUnreachableMembers } from "./lag.js";
import { createRoundTrip, formatWait } from "./times.js";

/** @import { Activity } from "./activity.js" */
/** @import { Evidence, Member, Status } from "./api.js" */

const NODE_INDEXES = [0, 1, 2];
const MIN_ROW_HEIGHT = 26;
const EXTRA_ROW_COUNT = 25;

/** @param {Status} status */
function getPeerLinks(status) {
  return status.links.filter((link) => link.member !== status.member);
}

/** @param {Status} status */
function getDownPeerLinks(status) {
  return status.down_links.filter((link) => link.member !== status.member);
}

/** @param {string | undefined} since at the earliest this node's start, so the outage can be older */
function createDownBadge(since) {
  return createBadge(`seen down since\n${formatSince(since)}`, "bad");
}

/** @param {string} name which a narrow column may truncate */
function createName(name) {
  return createElement("span", { title: name }, name);
}

/**
 * @param {Status} status
 * @param {boolean} isAnswering
 */
export function renderIdentity(status, isAnswering) {
  const name = status.member_name;
  document.title = `${name} · lace console`;
  updateChildren(getElement("identity"), [
    createElement("strong", {}, name),
    createElement("span", {}, `node ${status.node_index}`),
    isAnswering ? createStateBadge(status) : createBadge("No answer", "bad"),
    createElement("span", { class: "muted", title: status.network_id }, `network ${status.network_id.slice(0, 12)}`),
    createElement("span", { class: "muted" }, status.version),
  ]);
}

/** @param {string} text why the node's status could not be read */
export function renderFailure(text) {
  getElement("console").classList.add("stale");
  updateChildren(getElement("notices"), [createElement("p", { class: "bad" }, text)]);
}

/** @param {Status} status */
export function renderNotices(status) {
  getElement("console").classList.remove("stale");
  updateChildren(
    getElement("notices"),
    listNotices(status).map(({ text, severity }) => createElement("p", { class: severity }, text)),
  );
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

/** @param {Status} status */
function createAppendTile(status) {
  const timing = status.stages.find(({ name }) => name === "append");
  const wait = timing && formatWait(timing);
  const detail = timing?.p99 ? `99% within ${formatDuration(timing.p99)}` : "none at this node";
  const tile = createTile("Append time", formatDuration(timing?.median), wait ? `one waits for ${wait}` : detail);
  tile.classList.toggle("alarm", timing?.slow ?? false);
  return tile;
}

/**
 * @param {Status} status
 * @param {Member[]} members
 * @param {Activity} activity
 */
export function renderSummary(status, members, activity) {
  const activeCount = members.filter(({ id }) => activity.getRate(id) > 0).length;
  const isReceiving = !status.stale_reason && !status.stall_reason && !status.peers_lost_at;
  const activityDetail = isReceiving ? `${formatNumber(activeCount)} creating blocks now` : "activity unknown";
  const links = getPeerLinks(status);
  const downCount = getDownPeerLinks(status).length;
  const peerTile = createTile("Connected peers", formatNumber(links.length), `${formatNumber(downCount)} down`);
  peerTile.classList.toggle("alarm", links.length === 0 && downCount > 0);
  const unreachableCount = listUnreachableMembers(status).length;
  const lagDetail = `${formatCount(unreachableCount, "member")} unreachable`;
  const lagTile = createTile("Blocks behind", status.peers_lost_at ? "unknown" : formatLag(status.members), lagDetail);
  lagTile.classList.toggle("alarm", status.peers_lost_at !== undefined);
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
    createTile("Members", formatNumber(status.member_count), activityDetail),
    createAppendTile(status),
    lagTile,
    peerTile,
    evidenceTile,
  ]);
}

/**
 * @param {Status} status
 * @param {Member[]} members
 * @param {Activity} activity
 * @param {Set<string>} pinnedIds
 */
export function renderMembers(status, members, activity, pinnedIds) {
  const filter = getInput("member-filter").value.trim().normalize().toLowerCase();
  const statusById = new Map(status.members.map((member) => [member.id, member]));
  const matches = members.filter(({ id, name, role }) =>
    `${id} ${name} ${role}`.normalize().toLowerCase().includes(filter),
  );
  // Rows far below the visible ones are left out until scrolling nears them.
  const container = getElement("members");
  const rowLimit = Math.ceil((container.scrollTop + container.clientHeight) / MIN_ROW_HEIGHT) + EXTRA_ROW_COUNT;
  const rows = matches.slice(0, rowLimit).map(({ id, name, role, convicted, revoked_after }) => {
    const [headSequence, rate] = [activity.getHeadSequence(id), activity.getRate(id)];
    const current = statusById.get(id);
    const standing = convicted ? "convicted" : revoked_after ? "revoked" : current?.barred ? "barred" : undefined;
    const state = current?.unreachable_since ? createDownBadge(current.unreachable_since) : role;
    const pinAttributes = {
      "data-pin": id,
      "aria-pressed": String(pinnedIds.has(id)),
      title: `Pin ${name} to the graph`,
    };
    return [
      createElement("button", { type: "button", class: "pin", ...pinAttributes }, name),
      standing ? createBadge(standing, "bad") : state,
      headSequence > 0 ? createBlockLink(`${id}:${headSequence}`, formatNumber(headSequence)) : "–",
      !current || current.barred ? "–" : formatLag([current]),
      formatNumber(rate),
      current ? formatQuota(current) : "–",
    ];
  });
  const columns = {
    Name: "name",
    State: "muted",
    Head: "number",
    Behind: "number",
    "Blocks/s": "number minor",
    Quota: "number minor",
  };
  const content = rows.length > 0 ? createTable(columns, rows) : createEmptyMessage("No member matches the filter.");
  updateChildren(container, [content]);
}

/** @param {Status} status */
export function renderPeers(status) {
  const downRows = getDownPeerLinks(status).map((link) => [
    createName(link.member_name),
    formatNumber(link.node_index),
    createDownBadge(link.since),
    "–",
    "–",
    "–",
    "–",
  ]);
  const openRows = getPeerLinks(status)
    .toSorted(
      (a, b) =>
        Number(b.slow) - Number(a.slow) ||
        Number(a.standby) - Number(b.standby) ||
        a.member_name.localeCompare(b.member_name),
    )
    .map((link) => [
      createName(link.member_name),
      formatNumber(link.node_index),
      link.standby ? "standby" : "primary",
      createRoundTrip(link),
      formatLinkLag(status, link),
      formatNumber(link.subscription_count),
      formatNumber(link.protocol_version),
    ]);
  const rows = [...downRows, ...openRows];
  const columns = {
    Peer: "name",
    Node: "number",
    Link: "muted",
    RTT: "number",
    Ahead: "number",
    Creators: "number minor",
    Version: "number minor",
  };
  const content = rows.length > 0 ? createTable(columns, rows) : createEmptyMessage("This node has no peers.");
  updateChildren(getElement("peers"), [content]);
}

/** @param {Status} status */
export function renderCluster(status) {
  const { role = "unknown", leader_index, term, committed_sequence } = status.cluster ?? {};
  const rows = NODE_INDEXES.map((index) => {
    if (index === status.node_index) {
      const ownState = createBadge(role, leader_index === undefined ? "warning" : "good");
      return [`node ${index} (this)`, ownState, "–", "–", formatNumber(status.protocol_version)];
    }
    const link = status.links.find(({ member, node_index }) => member === status.member && node_index === index);
    if (!link) {
      const down = status.down_links.find(({ member, node_index }) => member === status.member && node_index === index);
      return [`node ${index}`, down ? createDownBadge(down.since) : createBadge("unreachable", "bad"), "–", "–", "–"];
    }
    const state = createBadge(index === leader_index ? "leader" : "connected", "good");
    const version = formatNumber(link.protocol_version);
    return [`node ${index}`, state, createRoundTrip(link), formatLinkLag(status, link), version];
  });
  const caption = `term ${formatNumber(term)}, sequence ${formatNumber(committed_sequence)}${status.cluster?.paired ? ", paired" : ""}`;
  getElement("cluster-caption").textContent = leader_index === undefined ? `no leader, ${caption}` : caption;
  const columns = { Node: "", State: "", RTT: "number", Ahead: "number", Version: "number minor" };
  updateChildren(getElement("cluster"), [createTable(columns, rows)]);
}

/** @param {Evidence[] | undefined} evidence undefined if the node cannot list it */
export function renderEvidence(evidence) {
  if (!evidence) {
    updateChildren(getElement("evidence"), [createEmptyMessage("Unknown until the node is current.")]);
    return;
  }
  const rows = evidence.map(({ offender, offender_name, proof }) => [
    createName(offender_name),
    createElement("code", {}, offender),
    formatCount(atob(proof).length, "byte"),
  ]);
  updateChildren(getElement("evidence"), [
    rows.length > 0
      ? createTable({ Offender: "name", ID: "minor", Proof: "number" }, rows)
      : createEmptyMessage("This node holds no proof of equivocation."),
  ]);
}
