// A panel that shows one page of a list, and appears only if the token may read it.

import { AuthorizationError, RequestError } from "./api.js";
import { createEmptyMessage, getElement, getInput, updateChildren } from "./dom.js";
import { formatError, formatReadTime } from "./format.js";

const PAGE_SIZE = 25;
/** Each read adds an entry to the node's access log. */
export const LIST_REFRESH_INTERVAL_MS = 10_000;

/**
 * Reads one page. A RequestError for the first one hides the panel.
 * @typedef {(state: string, page: {cursor: string | undefined, limit: number}) =>
 *   Promise<{content: Element[], cursor: string, has_more: boolean}>} ReadPage
 */

/**
 * A button with the attribute "disabled" would lose the keyboard focus.
 * @param {string} buttonId
 * @param {boolean} isDisabled
 */
function setDisabled(buttonId, isDisabled) {
  getElement(buttonId).ariaDisabled = String(isDisabled);
}

/**
 * @param {string} buttonId
 * @param {() => Promise<void>} handler
 */
function handleClicks(buttonId, handler) {
  const button = getElement(buttonId);
  button.addEventListener("click", () => button.ariaDisabled === "true" || handler());
}

export class PagedPanel {
  #name;
  #readPage;
  /** @type {string[]} the cursor of each page up to the one that is shown */
  #cursors = [""];
  #nextCursor = "";
  #requestCount = 0;
  #nextRefreshTime = 0;

  /**
   * @param {string} name the ID of the content, and the prefix of the IDs of the panel and its controls
   * @param {ReadPage} readPage
   */
  constructor(name, readPage) {
    this.#name = name;
    this.#readPage = readPage;
    handleClicks(`${name}-next`, () => this.#showPage([...this.#cursors, this.#nextCursor]));
    handleClicks(`${name}-previous`, () => this.#showPage(this.#cursors.slice(0, -1)));
    getElement(`${name}-state`).addEventListener("change", () => this.#showPage([""]));
  }

  /** Reads the shown page again if that is due. */
  async refreshPage() {
    if (performance.now() >= this.#nextRefreshTime) {
      await this.#showPage(this.#cursors);
    }
  }

  /** @param {string[]} cursors */
  async #showPage(cursors) {
    const name = this.#name;
    const requestNumber = ++this.#requestCount;
    this.#nextRefreshTime = performance.now() + LIST_REFRESH_INTERVAL_MS;
    // The next refresh must not pair a new filter with the old cursors, even if this request fails.
    if (cursors !== this.#cursors) {
      this.#cursors = cursors;
      setDisabled(`${name}-next`, true);
      setDisabled(`${name}-previous`, cursors.length <= 1);
    }
    /** @type {Element[]} */
    let content;
    try {
      const page = await this.#readPage(getInput(`${name}-state`).value, { cursor: cursors.at(-1), limit: PAGE_SIZE });
      if (requestNumber !== this.#requestCount) {
        return;
      }
      this.#nextCursor = page.cursor;
      setDisabled(`${name}-next`, !page.has_more);
      getElement(`${name}-caption`).textContent = formatReadTime();
      content = page.content;
      getElement(`${name}-panel`).hidden = false;
    } catch (error) {
      if (requestNumber !== this.#requestCount) {
        return;
      }
      getElement(`${name}-caption`).textContent = "";
      if (error instanceof AuthorizationError) {
        this.#nextRefreshTime = Number.POSITIVE_INFINITY;
      }
      getElement(`${name}-panel`).hidden =
        error instanceof AuthorizationError || (error instanceof RequestError && cursors.length === 1);
      content = [createEmptyMessage(`The list is unavailable: ${formatError(error)}`)];
    }
    updateChildren(getElement(name), content);
  }
}
