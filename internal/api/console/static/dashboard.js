import { Activity } from "./activity.js";
import { AuthorizationError } from "./api.js";
import { BlockPanel } from "./block.js";
import { createDecisionPanel } from "./decisions.js";
import { formatBlockAddress, getElement } from "./dom.js";
import { formatCount, formatError, formatSince } from "./format.js";
import { renderGraph } from "./graph.js";
import { createInboxPanel } from "./inbox.js";
import { MAX_LANE_COUNT, selectLanes } from "./lanes.js";
import * as panels from "./panels.js";
import { renderTimes } from "./times.js";

/** @import { Client, Evidence, Member, Status } from "./api.js" */
/** @import { Lane } from "./lanes.js" */

/** The revocation of a convicted member changes no count in the status, so the roster is also read again at this interval. */
const ROSTER_REFRESH_INTERVAL_MS = 30_000;

const nameOrder = new Intl.Collator("en", { numeric: true });

/** The state of the signed-in page. */
export class Dashboard {
  #client;
  #status;
  #activity = new Activity();
  /** @type {Member[]} the own member, then the others by name */
  #members = [];
  #rosterReadTime = Number.NEGATIVE_INFINITY;
  #rosterVersion = "";
  /** @type {Lane[]} */
  #lanes = [];
  /** @type {Set<string>} in the order of pinning */
  #pinnedIds;
  #blockPanel;
  #pagedPanels;
  #answeredAt = new Date();
  isGraphPaused = false;

  /**
   * @param {Client} client
   * @param {Status} status
   */
  constructor(client, status) {
    this.#client = client;
    this.#status = status;
    this.#pinnedIds = new Set([status.member]);
    this.#blockPanel = new BlockPanel(client, () => this.#members);
    this.#pagedPanels = [createDecisionPanel(client), createInboxPanel(client)];
  }

  /** Reads the node's state and redraws. Throws only an AuthorizationError; other failures become a notice. */
  async refreshPage() {
    try {
      this.#status = await this.#client.callMethod("GetStatus");
    } catch (error) {
      if (error instanceof AuthorizationError) {
        throw error;
      }
      const since = formatSince(this.#answeredAt.toISOString());
      panels.renderIdentity(this.#status, false);
      panels.renderFailure(`The data below is from ${since}: ${formatError(error)}`);
      return;
    }
    this.#answeredAt = new Date();
    this.#activity.addSample(this.#status.members, performance.now());
    panels.renderIdentity(this.#status, true);
    panels.renderNotices(this.#status);
    panels.renderCluster(this.#status);
    panels.renderPeers(this.#status);
    renderTimes(this.#status);
    for (const panel of this.#pagedPanels) {
      void panel.refreshPage();
    }
    // A node that recovers reports its status but refuses other reads, so those only affect their own panels.
    await this.#refreshRoster().catch(() => this.#takeMembersFromStatus());
    panels.renderSummary(this.#status, this.#members, this.#activity);
    this.renderMembers();
    const dueLookup = this.#blockPanel.getDueLookup();
    void (dueLookup === undefined ? this.#blockPanel.refreshBlock() : this.#openBlock(dueLookup));
    if (!this.isGraphPaused) {
      const failure = await this.#refreshGraph().then(() => "", formatError);
      getElement("graph").classList.toggle("outdated", failure !== "" || this.#status.stale_reason !== "");
      getElement("graph-error").textContent = failure;
    }
  }

  renderMembers() {
    panels.renderMembers(this.#status, this.#members, this.#activity, this.#pinnedIds);
  }

  renderGraph() {
    getElement("graph-caption").textContent = `${this.#lanes.length} of ${formatCount(this.#members.length, "member")}`;
    renderGraph(this.#lanes, this.#status, this.#blockPanel.selectedId);
  }

  /** @param {string} memberId */
  togglePin(memberId) {
    if (!this.#pinnedIds.delete(memberId)) {
      this.#pinnedIds = new Set([...this.#pinnedIds, memberId].slice(-MAX_LANE_COUNT));
    }
    this.renderMembers();
  }

  /** @param {string} text a block ID or a position */
  async lookUpBlock(text) {
    await this.#openBlock(text);
    // A link may have left the page, and the next Tab must reach the links of its target.
    if (!getElement("lookup").contains(document.activeElement)) {
      getElement("block").focus({ preventScroll: true });
    }
    getElement("lookup-panel").scrollIntoView({ block: "nearest" });
  }

  /**
   * Shows a block and gives the page its address.
   * @param {string} text a block ID or a position
   */
  async #openBlock(text) {
    const isShown = await this.#blockPanel.openBlock(text);
    const address = formatBlockAddress(this.#blockPanel.selectedId ?? "");
    if (isShown && location.hash !== address) {
      // The full ID replaces a position in the history, so that going back does not return to it forever.
      const isAddressed = new URLSearchParams(location.hash.slice(1)).get("block") === text;
      history[isAddressed ? "replaceState" : "pushState"](null, "", address);
    }
    this.renderGraph();
  }

  async #listEvidence() {
    /** @type {Evidence[]} */
    const evidence = [];
    for (let page = { cursor: "", has_more: true }; page.has_more;) {
      const next = await this.#client.callMethod("ListEvidence", { cursor: page.cursor });
      evidence.push(...next.evidence);
      page = next;
    }
    return evidence;
  }

  /** The pages after the last member hold only updates, which the console does not show. */
  async #listMembers() {
    let page = await this.#client.callMethod("GetRoster");
    const members = [...page.members];
    while (page.has_more && members.length < this.#status.member_count) {
      page = await this.#client.callMethod("GetRoster", { cursor: page.cursor });
      members.push(...page.members);
    }
    return members;
  }

  /** @param {Member[]} members */
  #setMembers(members) {
    const ownId = this.#status.member;
    this.#members = members.sort(
      (a, b) => Number(b.id === ownId) - Number(a.id === ownId) || nameOrder.compare(a.name, b.name),
    );
  }

  /** A node that is not current refuses its roster, but its status names the members that it knows. */
  #takeMembersFromStatus() {
    const knownById = new Map(this.#members.map((member) => [member.id, member]));
    this.#setMembers(
      this.#status.members.map(
        ({ id, name }) => knownById.get(id) ?? { id, name, role: "–", revoked_after: "", convicted: false },
      ),
    );
    this.#rosterVersion = "";
    panels.renderEvidence(undefined);
  }

  async #refreshRoster() {
    const { member_count, evidence_count } = this.#status;
    const version = `${member_count}/${evidence_count}/${this.#status.members.filter(({ barred }) => barred).length}`;
    if (version === this.#rosterVersion && performance.now() - this.#rosterReadTime < ROSTER_REFRESH_INTERVAL_MS) {
      return;
    }
    const [members, evidence] = await Promise.all([this.#listMembers(), this.#listEvidence()]);
    this.#setMembers(members);
    this.#rosterVersion = version;
    this.#rosterReadTime = performance.now();
    panels.renderEvidence(evidence);
  }

  async #refreshGraph() {
    // A convicted member can have any number of blocks at one sequence, so it has no chain to draw.
    const barredIds = new Set(this.#status.members.filter(({ barred }) => barred).map(({ id }) => id));
    const members = this.#members.filter(
      ({ id, convicted, revoked_after }) => !convicted && (revoked_after || !barredIds.has(id)),
    );
    const lanes = selectLanes(this.#lanes, members, this.#pinnedIds, this.#activity);
    // Waiting for every request, also after a failure, keeps two reads of one lane from overlapping.
    const results = await Promise.allSettled(
      lanes.map((lane) => lane.readNewBlocks(this.#client, this.#activity.getHeadSequence(lane.member.id))),
    );
    this.#lanes = lanes;
    if (!this.isGraphPaused) {
      this.renderGraph();
    }
    const failure = results.find((result) => result.status === "rejected");
    if (failure) {
      throw failure.reason;
    }
  }
}
