// The client of the node's JSON API, which writes 64-bit integers as strings.

/**
 * @typedef {{id: string, kind: "POINTER_KIND_TIP" | "POINTER_KIND_REFERENCE"}} Pointer
 * @typedef {{id: string, creator: string, sequence: string, previous_hash: string, commitment: string,
 *   pointers: Pointer[], tags: string[], credential: string, exposed_at: string, creator_convicted: boolean,
 *   revoked: boolean}} Block
 * @typedef {{id: string, name: string, role: string, revoked_after: string, convicted: boolean}} Member
 * @typedef {{offender: string, offender_name: string, proof: string}} Evidence
 * @typedef {{member: string, member_name: string, node_index: number, standby: boolean, current_round_trip?: string,
 *   usual_round_trip?: string, slow: boolean, lag_blocks: string, subscription_count: number,
 *   protocol_version: number}} Link
 * @typedef {{name: string, count: string, median?: string, p99?: string, longest_wait?: string, slow: boolean}} Timing
 * @typedef {{role: string, leader_index?: number, term: string, committed_sequence: string, alarm: string,
 *   paired: boolean, pending_repairs: string}} Cluster
 * @typedef {{member: string, member_name: string, node_index: number, since: string}} DownLink
 * @typedef {{id: string, name: string, head_sequence: string, lag_blocks: string, lag_known: boolean,
 *   unreachable_since?: string, barred: boolean,
 *   quota?: {base_bytes: string, used_bytes: string, exhausted: boolean}}} MemberStatus
 * @typedef {{member_name: string, verdict: string, block_id: string, disputed: boolean,
 *   counts: boolean}} MemberVerdict
 * @typedef {{id: string, proposer_name: string, state: string, overdue: boolean, verdicts: MemberVerdict[],
 *   awaited_names: string[], rule?: {deadline?: string, notary_names?: string[]}, kind?: string}} Decision
 * @typedef {{id: string, proposer_name: string, state: string, exposed_at: string, reference: string,
 *   reference_hash: string, decision_id: string}} InboxEntry
 * @typedef {{active: boolean, source: string, remaining_blocks: string, blocks_per_second: number}} CatchUp
 * @typedef {{network_id: string, member: string, member_name: string, node_index: number, version: string,
 *   ready: boolean, waiting_for: string[], cluster?: Cluster, block_count: string, member_count: number,
 *   evidence_count: number, links: Link[], catch_up?: CatchUp, problems: string[], stale_reason: string,
 *   stall_reason: string, barred_reason: string, damaged_range_count: string, void_amendments: string[],
 *   retired_keys: {key: string, removable: boolean}[], protocol_version: number, finalized_version: number,
 *   peers_lost_at?: string, down_links: DownLink[], members: MemberStatus[], stages: Timing[], calls: Timing[],
 *   slowdowns: {description: string}[]}} Status
 */

/**
 * The response of each method that the console calls. All but those of decisions and the inbox need only the right read_headers.
 * @typedef {object} Responses
 * @property {Status} GetStatus
 * @property {{members: Member[], cursor: string, has_more: boolean}} GetRoster
 * @property {{evidence: Evidence[], cursor: string, has_more: boolean}} ListEvidence
 * @property {{decisions: Decision[], cursor: string, has_more: boolean}} ListDecisions
 * @property {{decision: Decision}} GetDecision
 * @property {{entries: InboxEntry[], cursor: string, has_more: boolean,
 *   dropped_counts: Record<string, string>}} ListInbox
 * @property {{blocks: Block[], has_more: boolean}} ListBlocks
 * @property {{block: Block}} GetBlock
 * @property {{witnesses: {member_name: string, block_id: string}[], eligible_count: number,
 *   truncated: boolean}} GetWitnesses
 */

const REQUEST_TIMEOUT_MS = 5000;

/** The node refused the token, or the token lacks the right for the call. */
export class AuthorizationError extends Error {}

/** The request names nothing that the node could return, so repeating it does not help. */
export class RequestError extends Error {}

/**
 * A browser reveals no more about a failed request than whether it timed out.
 * @param {unknown} cause
 * @returns {never}
 */
function explainNetworkError(cause) {
  if (cause instanceof DOMException && cause.name === "TimeoutError") {
    throw new Error(`${location.host} did not answer within ${REQUEST_TIMEOUT_MS / 1000} s`, { cause });
  }
  throw new Error(`cannot reach ${location.host}: the node or the network is down, or its certificate is invalid`, {
    cause,
  });
}

export class Client {
  #token;

  /** @param {string} token is empty if a client certificate or a proxy identifies the user */
  constructor(token) {
    this.#token = token;
  }

  /**
   * @template {keyof Responses} Method
   * @param {Method} method
   * @param {object} request
   * @returns {Promise<Responses[Method]>}
   */
  async callMethod(method, request = {}) {
    const response = await fetch(`../lace.v1.LaceService/${method}`, {
      method: "POST",
      // Encoding keeps a token with characters that a header cannot hold from failing as a network error.
      headers: {
        ...(this.#token && { Authorization: `Bearer ${encodeURI(this.#token)}` }),
        "Content-Type": "application/json",
        // It applies only to ListBlocks, whose marks the page does not show.
        "Lace-Accept-Stale-Marks": "true",
      },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    }).catch(explainNetworkError);
    if (response.ok) {
      return response.json().catch(explainNetworkError);
    }
    const { message = `HTTP status ${response.status}` } = await response.json().catch(() => ({}));
    if (response.status === 401 || response.status === 403) {
      throw new AuthorizationError(message);
    }
    throw response.status === 400 || response.status === 404 ? new RequestError(message) : new Error(message);
  }
}

/** @param {string} id a block ID, "creator:sequence:hash" */
export function parseBlockId(id) {
  const [creator = "", sequence = "0", hash = ""] = id.split(":");
  return { creator, sequence: Number(sequence), hash };
}
