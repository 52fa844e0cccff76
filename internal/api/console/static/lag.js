// How far behind the node is. A lower bound is never shown as if it were exact.

import { createBadge } from "./dom.js";
import { formatCount, formatNumber, formatSince } from "./format.js";

/** @import { Link, MemberStatus, Status } from "./api.js" */

/** @param {MemberStatus[]} members */
export function formatLag(members) {
  const lagBlocks = members.reduce((sum, member) => sum + Number(member.lag_blocks), 0);
  const isExact = members.every((member) => member.lag_known || member.barred);
  return formatLagBlocks(lagBlocks, isExact);
}

/**
 * A stale or stalled node may not have read what the neighbor advertises.
 * @param {Status} status
 * @param {Link} link
 */
export function formatLinkLag(status, link) {
  return formatLagBlocks(Number(link.lag_blocks), !status.stale_reason && !status.stall_reason);
}

/**
 * @param {number} lagBlocks
 * @param {boolean} isExact
 */
function formatLagBlocks(lagBlocks, isExact) {
  if (isExact) {
    return formatNumber(lagBlocks);
  }
  return lagBlocks > 0 ? `≥ ${formatNumber(lagBlocks)}` : "unknown";
}

/** @param {MemberStatus} member */
export function formatQuota({ quota }) {
  const baseBytes = Number(quota?.base_bytes ?? 0);
  return baseBytes > 0 ? `${Math.floor((100 * Number(quota?.used_bytes)) / baseBytes)}%` : "–";
}

/** @param {Status} status */
export function listUnreachableMembers(status) {
  return status.members.filter((member) => member.unreachable_since);
}

/**
 * Only a node that is ready, current, connected to all its neighbors and not slow is green.
 * @param {Status} status
 */
export function createStateBadge(status) {
  if (status.barred_reason || status.stall_reason) {
    return createBadge(status.barred_reason ? "Barred" : "Stalled", "bad");
  }
  if (!status.ready) {
    const isOnlyStale = status.stale_reason && status.waiting_for.length === 0;
    return createBadge(isOnlyStale ? "Behind" : "Not ready", "warning");
  }
  if (status.peers_lost_at) {
    return createBadge("Isolated", "bad");
  }
  if (status.catch_up?.active) {
    return createBadge("Behind", "warning");
  }
  if (status.down_links.length > 0 || listNotices(status).some(({ severity }) => severity === "bad")) {
    return createBadge("Ready, degraded", "warning");
  }
  return status.slowdowns.length > 0 ? createBadge("Ready, slow", "warning") : createBadge("Ready", "good");
}

const MAX_NAMED_MEMBERS = 3;

/** @param {[name: string, since: string | undefined][]} outages */
function formatOutages(outages) {
  const named = outages.slice(0, MAX_NAMED_MEMBERS).map(([name, since]) => `${name} since ${formatSince(since)}`);
  const remainingCount = outages.length - named.length;
  return `${named.join("; ")}${remainingCount > 0 ? `; and ${remainingCount} more` : ""}`;
}

/**
 * @param {Status} status
 * @returns {{text: string, severity: "warning" | "bad"}[]}
 */
export function listNotices(status) {
  const errors = [...status.problems];
  const warnings = [
    ...status.slowdowns.map(({ description }) => `Slow: ${description}`),
    ...status.waiting_for.map((reason) => `Not ready: waiting for ${reason}`),
  ];
  if (status.cluster?.alarm) {
    errors.push(`Signing has stopped: ${status.cluster.alarm}`);
  }
  if (status.barred_reason) {
    errors.push(`Barred: ${status.barred_reason}`);
  }
  if (status.stall_reason) {
    errors.push(`Stalled ${status.stall_reason}`);
  }
  for (const { node_index, since } of status.down_links.filter(({ member }) => member === status.member)) {
    errors.push(`No link to node ${node_index} since ${formatSince(since)}. Appends need two of the three nodes.`);
  }
  const repairCount = Number(status.damaged_range_count) + Number(status.cluster?.pending_repairs ?? 0);
  if (repairCount > 0) {
    warnings.push(`Repairing ${formatCount(repairCount, "corrupted region")}`);
  }
  if (status.finalized_version < status.protocol_version) {
    warnings.push(`The upgrade to version ${status.protocol_version} is not finalized`);
  }
  for (const { key } of status.retired_keys.filter(({ removable }) => removable)) {
    warnings.push(`Remove the retired signing key ${key.slice(0, 16)}`);
  }
  if (status.void_amendments.length > 0) {
    warnings.push(`${formatCount(status.void_amendments.length, "amendment")} without effect: see lace status`);
  }
  for (const { name } of status.members.filter(({ quota }) => quota?.exhausted).slice(0, MAX_NAMED_MEMBERS)) {
    warnings.push(`${name} has spent its storage quota, so its new blocks are deferred`);
  }
  const unreachable = listUnreachableMembers(status);
  if (status.peers_lost_at) {
    const since = formatSince(status.peers_lost_at);
    errors.push(`No link to any other organization since ${since}. The node cannot know how far behind it is.`);
  } else if (unreachable.length > 0) {
    warnings.push(
      `Unreachable: ${formatOutages(unreachable.map((member) => [member.name, member.unreachable_since]))}`,
    );
  }
  const unlinked = status.down_links.filter(
    ({ member }) => member !== status.member && !unreachable.some(({ id }) => id === member),
  );
  if (unlinked.length > 0 && !status.peers_lost_at) {
    warnings.push(`No link to ${formatOutages(unlinked.map((link) => [link.member_name, link.since]))}`);
  }
  if (status.stale_reason && status.waiting_for.length === 0) {
    warnings.push(status.stale_reason);
  }
  if (status.catch_up?.active) {
    const { source, remaining_blocks, blocks_per_second } = status.catch_up;
    const progress = `${formatNumber(remaining_blocks)} blocks left, ${formatNumber(blocks_per_second)} blocks/s`;
    warnings.push(`Catching up from ${source}: ${progress}`);
  }
  return [
    ...errors.map((text) => ({ text, severity: /** @type {const} */ ("bad") })),
    ...warnings.map((text) => ({ text, severity: /** @type {const} */ ("warning") })),
  ];
}
