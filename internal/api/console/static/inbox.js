// The proposals to this organization that it has not answered. The panel appears only once the inbox is enabled.

import { parseBlockId } from "./api.js";
import { createBadge, createBlockLink, createElement, createEmptyMessage, createTable } from "./dom.js";
import { formatCount, formatEnum, formatNumber, formatTimestamp } from "./format.js";
import { PagedPanel } from "./paged_panel.js";

/** @import { Client, InboxEntry } from "./api.js" */

/** @param {InboxEntry} entry */
function createCells({ id, proposer_name, state, exposed_at, reference, reference_hash, decision_id }) {
  const stateName = formatEnum(state);
  return [
    createBlockLink(id, `${proposer_name} #${formatNumber(parseBlockId(id).sequence)}`),
    formatTimestamp(Date.parse(exposed_at)),
    createBadge(stateName, stateName === "mismatched" ? "bad" : "warning"),
    reference || createElement("span", { class: "muted" }, `hash ${reference_hash}`),
    decision_id ? createBlockLink(decision_id, `#${formatNumber(parseBlockId(decision_id).sequence)}`) : "",
  ];
}

/** @param {Client} client */
export function createInboxPanel(client) {
  return new PagedPanel("inbox", async (state, position) => {
    const page = await client.callMethod("ListInbox", { filter: { states: state ? [state] : [] }, ...position });
    const warnings = Object.entries(page.dropped_counts).map(([name, count]) =>
      createElement(
        "p",
        { class: "error" },
        `The full inbox dropped ${formatCount(Number(count), "proposal")} of ${name}.`,
      ),
    );
    const columns = { Proposal: "", Received: "", State: "", Reference: "", "Held by": "" };
    const list =
      page.entries.length > 0
        ? createTable(columns, page.entries.map(createCells))
        : createEmptyMessage(page.has_more ? "No proposal on this page matches." : "No open proposal matches.");
    return { ...page, content: [...warnings, list] };
  });
}
