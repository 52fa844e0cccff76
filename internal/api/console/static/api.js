// The client of the node's JSON API, which writes 64-bit integers as strings.

/**
 * @typedef {{id: string, kind: "POINTER_KIND_TIP" | "POINTER_KIND_REFERENCE"}} Pointer
 * @typedef {{id: string, creator: string, sequence: string, previous_hash: string, commitment: string,
 *   pointers: Pointer[], tags: string[], credential: string, exposed_at: string, creator_convicted: boolean,
 *   revoked: boolean}} Block
 * @typedef {{id: string, name: string, role: string, revoked_after: string, convicted: boolean}} Member
 * @typedef {{offender: string, offender_name: string, proof: string}} Evidence
 * @typedef {{member: string, member_name: string, node_index: number, standby: boolean, round_trip?: string,
 *   lag_blocks: string, subscription_count: number}} Link
 * @typedef {{role: string, leader_index?: number, term: string, committed_sequence: string}} Cluster
 * @typedef {{active: boolean, source: string, remaining_blocks: string, blocks_per_second: number}} CatchUp
 * @typedef {{network_id: string, member: string, member_name: string, node_index: number, version: string,
 *   ready: boolean, waiting_for: string[], cluster?: Cluster, block_count: string, member_count: number,
 *   evidence_count: number, links: Link[], catch_up?: CatchUp}} Status
 */

/**
 * The response of each method that the console calls. All need only the right read_headers.
 * @typedef {object} Responses
 * @property {Status} GetStatus
 * @property {{members: Member[]}} GetRoster
 * @property {{evidence: Evidence[]}} ListEvidence
 * @property {{heads: string[]}} GetFrontier
 * @property {{blocks: Block[]}} ListBlocks
 * @property {{block: Block}} GetBlock
 * @property {{witnesses: unknown[], eligible_count: number, truncated: boolean}} GetWitnesses
 */

const REQUEST_TIMEOUT_MS = 5000;

/** The node refused the token, or the token lacks the right read_headers. */
export class AuthorizationError extends Error {}

export class Client {
  #token;

  /** @param {string} token */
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
      headers: { Authorization: `Bearer ${encodeURI(this.#token)}`, "Content-Type": "application/json" },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.ok) {
      return response.json();
    }
    const { message = `HTTP status ${response.status}` } = await response.json().catch(() => ({}));
    throw response.status === 401 || response.status === 403 ? new AuthorizationError(message) : new Error(message);
  }
}

/** @param {string} id a block ID, "creator:sequence:hash" */
export function parseBlockId(id) {
  const [creator = "", sequence = "0", hash = ""] = id.split(":");
  return { creator, sequence: Number(sequence), hash };
}
