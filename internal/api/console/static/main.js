// Sign-in, event handlers and the refresh loop.

import { AuthorizationError, Client } from "./api.js";
import { Dashboard } from "./dashboard.js";
import { formatBlockAddress, getElement, getInput } from "./dom.js";
import { formatError } from "./format.js";
import { renderFailure } from "./panels.js";
import { finishSignOn, loadProvider, startSignOn } from "./single_sign_on.js";

const REFRESH_INTERVAL_MS = 1000;
const TOKEN_KEY = "token";
const SIGN_OUT_REASON_KEY = "signOutReason";
const SIGNED_ON_KEY = "signedOn";

/**
 * Reloading removes the token and everything that was read with it from the page.
 * @param {string} reason
 */
function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
  location.reload();
}

/** @param {string} message */
function showSignIn(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  getElement("console").hidden = true;
  getElement("sign-in-error").textContent = message;
  getElement("sign-in").hidden = false;
  getElement("token").focus();
  void loadProvider().then((provider) => {
    getElement("sign-on").hidden = !provider;
  });
}

async function signOn() {
  const provider = await loadProvider();
  if (!provider) {
    throw new Error("the node does not offer single sign-on");
  }
  sessionStorage.removeItem(TOKEN_KEY);
  await startSignOn(provider);
}

/**
 * The provider's session usually outlasts an access token, and then gives the next one without a prompt.
 * @param {unknown} error
 */
async function handleRefusal(error) {
  if (sessionStorage.getItem(SIGNED_ON_KEY) && formatError(error).endsWith("has expired")) {
    await signOn().catch((failure) => signOut(formatError(failure)));
  } else {
    signOut(formatError(error));
  }
}

/** @param {Dashboard} dashboard */
function showAddressedBlock(dashboard) {
  const id = new URLSearchParams(location.hash.slice(1)).get("block");
  if (id) {
    void dashboard.lookUpBlock(id);
  }
}

/** @param {Dashboard} dashboard */
function addEventListeners(dashboard) {
  /** @param {boolean} isPaused */
  const setPaused = (isPaused) => {
    dashboard.isGraphPaused = isPaused;
    getElement("pause").textContent = isPaused ? "Resume" : "Pause";
    getElement("pause").classList.toggle("primary", isPaused);
  };
  getElement("pause").addEventListener("click", () => setPaused(!dashboard.isGraphPaused));
  getElement("member-filter").addEventListener("input", () => dashboard.renderMembers());
  getElement("members").addEventListener("scroll", () => dashboard.renderMembers());
  getElement("lookup").addEventListener("submit", (event) => {
    event.preventDefault();
    void dashboard.lookUpBlock(getInput("lookup-id").value.trim());
  });
  // The graph must not move between the press and the release.
  getElement("graph").addEventListener("pointerdown", ({ target }) => {
    if (target instanceof Element && target.closest("[data-block]")) {
      setPaused(true);
    }
  });
  addEventListener("hashchange", () => showAddressedBlock(dashboard));
  getElement("console").addEventListener("click", (event) => {
    const { target } = event;
    if (event.ctrlKey || event.metaKey || event.shiftKey) {
      return;
    }
    const element = target instanceof Element ? target.closest("[data-block], [data-pin]") : null;
    const [blockId, memberId] = [element?.getAttribute("data-block"), element?.getAttribute("data-pin")];
    if (blockId) {
      event.preventDefault();
      if (element instanceof SVGElement) {
        setPaused(true);
      }
      getInput("lookup-id").value = "";
      void dashboard.lookUpBlock(blockId);
    } else if (memberId) {
      setPaused(false);
      dashboard.togglePin(memberId);
    }
  });
  addEventListener("resize", () => dashboard.renderGraph());
}

/**
 * Refreshes until the node refuses the token. Refreshes never overlap, and a hidden tab sends no requests.
 * @param {Dashboard} dashboard
 * @returns {Promise<never>}
 */
async function runRefreshLoop(dashboard) {
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
    if (!document.hidden) {
      await dashboard.refreshPage();
    }
    await interval;
  }
}

/**
 * Retries until the node answers. Only its refusal of the token is thrown.
 * @param {Client} client
 */
async function waitForStatus(client) {
  for (;;) {
    try {
      return await client.callMethod("GetStatus");
    } catch (error) {
      if (error instanceof AuthorizationError) {
        throw error;
      }
      getElement("console").hidden = false;
      renderFailure(`Waiting for the node: ${formatError(error)}`);
      await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
    }
  }
}

/** @param {string} token */
async function signIn(token) {
  getElement("sign-in").hidden = true;
  getInput("token").value = "";
  sessionStorage.setItem(TOKEN_KEY, token);
  const client = new Client(token);
  const status = await waitForStatus(client).catch((error) => showSignIn(formatError(error)));
  if (!status) {
    return;
  }
  getElement("console").hidden = false;
  getElement("panels").hidden = false;
  const dashboard = new Dashboard(client, status);
  addEventListeners(dashboard);
  showAddressedBlock(dashboard);
  await runRefreshLoop(dashboard).catch(handleRefusal);
}

getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.removeItem(SIGNED_ON_KEY);
  void signIn(getInput("token").value.trim());
});
getElement("use-certificate").addEventListener("click", () => void signIn(""));
getElement("sign-on").addEventListener("click", () => void signOn().catch((error) => showSignIn(formatError(error))));

const accessToken = await finishSignOn().catch((error) =>
  sessionStorage.setItem(SIGN_OUT_REASON_KEY, formatError(error)),
);
if (accessToken) {
  sessionStorage.setItem(SIGNED_ON_KEY, "true");
}
const parameters = new URLSearchParams(location.hash.slice(1));
const initialBlock = parameters.get("block");
const initialToken = accessToken ?? parameters.get(TOKEN_KEY) ?? sessionStorage.getItem(TOKEN_KEY);
const signOutReason = sessionStorage.getItem(SIGN_OUT_REASON_KEY) ?? "";
sessionStorage.removeItem(SIGN_OUT_REASON_KEY);
history.replaceState(null, "", location.pathname + (initialBlock ? formatBlockAddress(initialBlock) : ""));
if (initialToken !== null) {
  void signIn(initialToken);
} else {
  showSignIn(signOutReason);
}
