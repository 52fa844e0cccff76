// DOM construction. Strings only ever become text nodes or attribute values, never markup.

/**
 * @typedef {Node | string} Child
 * @typedef {Record<string, string | number>} Attributes
 */

/** @param {string} namespace */
function createFactory(namespace) {
  /**
   * @param {string} tagName
   * @param {Attributes} attributes
   * @param {Child[]} children
   */
  return (tagName, attributes = {}, ...children) => {
    const element = document.createElementNS(namespace, tagName);
    for (const [name, value] of Object.entries(attributes)) {
      element.setAttribute(name, String(value));
    }
    element.append(...children);
    return element;
  };
}

export const createElement = createFactory("http://www.w3.org/1999/xhtml");
export const createSvgElement = createFactory("http://www.w3.org/2000/svg");

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) {
    throw new Error(`the page has no element with id "${id}"`);
  }
  return element;
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @param {Element} current
 * @param {Element} expected
 */
function updateElement(current, expected) {
  for (const name of current.getAttributeNames().filter((name) => !expected.hasAttribute(name))) {
    current.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    if (current.getAttribute(name) !== value) {
      current.setAttribute(name, value);
    }
  }
  updateChildren(current, [...expected.childNodes]);
}

/**
 * Makes the children of parent equal to children. Elements are changed in place, so focus, scroll offsets and a
 * click in progress survive a refresh. The page gets copies, so a caller can keep children and pass them again.
 * @param {Node} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const existing = [...parent.childNodes];
  children.forEach((child, index) => {
    const current = existing[index];
    if (!current) {
      parent.appendChild(child.cloneNode(true));
    } else if (current.nodeName !== child.nodeName) {
      current.replaceWith(child.cloneNode(true));
    } else if (current instanceof Element && child instanceof Element) {
      updateElement(current, child);
    } else if (current.nodeValue !== child.nodeValue) {
      current.nodeValue = child.nodeValue;
    }
  });
  for (const node of existing.slice(children.length)) {
    node.remove();
  }
}

/**
 * @param {string} text
 * @param {"good" | "warning" | "bad"} severity
 */
export function createBadge(text, severity) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

/** @param {string} text */
export function createEmptyMessage(text) {
  return createElement("p", { class: "empty" }, text);
}

/**
 * @param {string} id the block that a click looks up
 * @param {Child[]} children
 */
export function createBlockLink(id, ...children) {
  return createElement("a", { href: formatBlockAddress(id), class: "link", "data-block": id }, ...children);
}

/** @param {string} id */
export function formatBlockAddress(id) {
  return `#block=${encodeURIComponent(id).replaceAll("%3A", ":")}`;
}

/**
 * @param {Record<string, string>} columns the class of each column, by title
 * @param {Child[][]} rows
 */
export function createTable(columns, rows) {
  const classes = Object.values(columns);
  /** @type {(tagName: string, cells: Child[]) => Element} */
  const createRow = (tagName, cells) =>
    createElement(
      "tr",
      {},
      ...cells.map((cell, index) => createElement(tagName, { class: classes[index] ?? "" }, cell)),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", Object.keys(columns))),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}
