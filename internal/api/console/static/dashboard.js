import { Activity } from "./activity.js";
import { AuthorizationError } from "./api.js";
import { formatWitnesses, renderBlock, renderLookupError } from "./block.js";
import { getElement } from "./dom.js";
import { formatCount, formatError } from "./format.js";
import { renderGraph } from "./graph.js";
import { MAX_LANE_COUNT, selectLanes } from "./lanes.js";
import * as panels from "./panels.js";

/** @import { Client, Member, Status } from "./api.js" */
/** @import { Lane } from "./lanes.js" */

/** Revocations change no count in the status, so the roster is also read again at this interval. */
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
  /** @type {string | undefined} */
  #selectedId;
  #lookupCount = 0;
  isGraphPaused = false;

  /**
   * @param {Client} client
   * @param {Status} status
   */
  constructor(client, status) {
    this.#client = client;
    this.#status = status;
    this.#pinnedIds = new Set([status.member]);
  }

  /** Reads the node's state and redraws. Throws only an AuthorizationError; other failures become a notice. */
  async refreshPage() {
    try {
      this.#status = await this.#client.callMethod("GetStatus");
      panels.renderIdentity(this.#status);
      panels.renderCluster(this.#status);
      panels.renderPeers(this.#status);
      await this.#refreshRoster();
      const { heads } = await this.#client.callMethod("GetFrontier");
      this.#activity.addFrontier(heads, performance.now());
      panels.renderSummary(this.#status, this.#members, this.#activity);
      this.renderMembers();
      if (!this.isGraphPaused) {
        await this.#refreshGraph();
      }
      panels.renderNotices(this.#status, undefined);
    } catch (error) {
      if (error instanceof AuthorizationError) {
        throw error;
      }
      panels.renderNotices(this.#status, formatError(error));
    }
  }

  renderMembers() {
    panels.renderMembers(this.#members, this.#activity, this.#pinnedIds);
  }

  renderGraph() {
    getElement("graph-caption").textContent = `${this.#lanes.length} of ${formatCount(this.#members.length, "member")}`;
    renderGraph(this.#lanes, this.#status.member, this.#selectedId);
  }

  /** @param {string} memberId */
  togglePin(memberId) {
    if (!this.#pinnedIds.delete(memberId)) {
      this.#pinnedIds = new Set([...this.#pinnedIds, memberId].slice(-MAX_LANE_COUNT));
    }
    this.renderMembers();
  }

  /** @param {string} id a block ID, or "member:sequence" */
  async lookUpBlock(id) {
    const lookupNumber = ++this.#lookupCount;
    const isSuperseded = () => lookupNumber !== this.#lookupCount;
    try {
      const { block } = await this.#client.callMethod("GetBlock", { id });
      if (isSuperseded()) {
        return;
      }
      this.#selectedId = block.id;
      this.renderGraph();
      renderBlock(block, this.#members, "…");
      const witnessText = await this.#client
        .callMethod("GetWitnesses", { id: block.id })
        .then(formatWitnesses, formatError);
      if (!isSuperseded()) {
        renderBlock(block, this.#members, witnessText);
      }
    } catch (error) {
      if (!isSuperseded()) {
        renderLookupError(formatError(error));
      }
    }
  }

  async #refreshRoster() {
    const { member: ownId, member_count, evidence_count } = this.#status;
    const version = `${member_count}/${evidence_count}`;
    if (version === this.#rosterVersion && performance.now() - this.#rosterReadTime < ROSTER_REFRESH_INTERVAL_MS) {
      return;
    }
    const [{ members }, { evidence }] = await Promise.all([
      this.#client.callMethod("GetRoster"),
      this.#client.callMethod("ListEvidence"),
    ]);
    this.#members = members.sort(
      (a, b) => Number(b.id === ownId) - Number(a.id === ownId) || nameOrder.compare(a.name, b.name),
    );
    this.#rosterVersion = version;
    this.#rosterReadTime = performance.now();
    panels.renderEvidence(evidence);
  }

  async #refreshGraph() {
    const lanes = selectLanes(this.#lanes, this.#members, this.#pinnedIds, this.#activity);
    // Waiting for every request, also after a failure, keeps two reads of one lane from overlapping.
    const results = await Promise.allSettled(
      lanes.map((lane) => lane.readNewBlocks(this.#client, this.#activity.getHeadSequence(lane.member.id))),
    );
    this.#lanes = lanes;
    this.renderGraph();
    const failure = results.find((result) => result.status === "rejected");
    if (failure) {
      throw failure.reason;
    }
  }
}
