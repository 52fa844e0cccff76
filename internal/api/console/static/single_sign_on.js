// Gets an access token from the node's OIDC provider, by the authorization code flow with PKCE.

/** @typedef {{issuer: string, client_id: string, scope: string, audience: string}} Provider */

const PENDING_KEY = "pendingSignOn";
const REDIRECT_URI = location.origin + location.pathname;

/** @param {ArrayBuffer | Uint8Array} bytes */
function encodeBase64Url(bytes) {
  const text = btoa(String.fromCharCode(...new Uint8Array(bytes)));
  return text.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

function drawSecret() {
  return encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));
}

/**
 * @param {string} url
 * @param {RequestInit} [options]
 */
async function fetchJson(url, options) {
  const response = await fetch(url, options).catch((cause) => {
    throw new Error(`cannot reach ${url}, or it does not allow the origin ${location.origin}`, { cause });
  });
  const body = await response.json().catch(() => ({}));
  if (!response.ok) {
    throw new Error(`${url}: ${body.error_description ?? body.error ?? `HTTP status ${response.status}`}`);
  }
  return body;
}

/** @returns {Promise<Provider | null>} null unless the node is configured for single sign-on */
export function loadProvider() {
  return fetchJson("provider.json").catch(() => null);
}

/**
 * Leaves the page for the provider, which returns to it with a code.
 * @param {Provider} provider
 */
export async function startSignOn({ issuer, client_id, scope, audience }) {
  const metadata = await fetchJson(`${issuer.replace(/\/$/, "")}/.well-known/openid-configuration`);
  const [state, verifier] = [drawSecret(), drawSecret()];
  const pending = { state, verifier, client_id, tokenEndpoint: metadata.token_endpoint, hash: location.hash };
  sessionStorage.setItem(PENDING_KEY, JSON.stringify(pending));
  const address = new URL(metadata.authorization_endpoint);
  const parameters = {
    response_type: "code",
    client_id,
    scope,
    audience,
    state,
    redirect_uri: REDIRECT_URI,
    code_challenge: encodeBase64Url(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier))),
    code_challenge_method: "S256",
  };
  for (const [name, value] of Object.entries(parameters)) {
    address.searchParams.set(name, value);
  }
  location.assign(address);
}

/** @returns {Promise<string | null>} the access token, or null unless the provider has just returned to this page */
export async function finishSignOn() {
  const answer = new URLSearchParams(location.search);
  const pending = JSON.parse(sessionStorage.getItem(PENDING_KEY) ?? "null");
  sessionStorage.removeItem(PENDING_KEY);
  if (!pending || answer.get("state") !== pending.state) {
    return null;
  }
  history.replaceState(null, "", location.pathname + pending.hash);
  const code = answer.get("code");
  if (!code) {
    throw new Error(`the provider refuses the sign-in: ${answer.get("error_description") ?? answer.get("error")}`);
  }
  const body = new URLSearchParams({
    grant_type: "authorization_code",
    code,
    client_id: pending.client_id,
    redirect_uri: REDIRECT_URI,
    code_verifier: pending.verifier,
  });
  return (await fetchJson(pending.tokenEndpoint, { method: "POST", body })).access_token;
}
