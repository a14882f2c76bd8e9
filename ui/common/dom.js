// Builds DOM nodes. A string always becomes a text node or an attribute value, never markup.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: Event) => void)>} Attributes */

/**
 * @template {HTMLElement | SVGElement} T
 * @param {T} element
 * @param {Attributes} attributes A function under "onNAME" listens to the event NAME. False omits an attribute.
 * @param {Child[]} children
 */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") Reflect.set(element, name, value);
    // The Content-Security-Policy refuses style attributes, but allows the style object.
    else if (name === "style") element.style.cssText = String(value);
    else if (value !== false && value !== undefined) element.setAttribute(name, value === true ? "" : String(value));
  }
  setChildren(element, ...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function makeElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function makeSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {Child} label
 * @param {() => void} onClick
 * @param {Attributes} attributes
 */
export function makeButton(label, onClick, attributes = {}) {
  return makeElement("button", { type: "button", onclick: () => onClick(), ...attributes }, label);
}

/**
 * A label after a square in the colour that `attributes` select.
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function makeLegendEntry(attributes, ...children) {
  return makeElement("span", { class: "legend-entry" }, makeElement("i", attributes), ...children);
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 * @param {number[]} numericColumns Indexes of the columns to align right.
 */
export function makeTable(headings, rows, numericColumns = []) {
  /** @type {(tag: "th" | "td", cells: Child[]) => HTMLElement} */
  const makeRow = (tag, cells) =>
    makeElement("tr", {}, ...cells.map((cell, index) =>
      makeElement(tag, { class: numericColumns.includes(index) && "numeric" }, cell)));
  return makeElement("table", {}, makeElement("thead", {}, makeRow("th", headings)),
    makeElement("tbody", {}, ...rows.map((cells) => makeRow("td", cells))));
}

/**
 * @param {Element} parent
 * @param {Child[]} children Empty ones are skipped.
 */
export function setChildren(parent, ...children) {
  parent.replaceChildren(...children.filter((child) => child instanceof Node || typeof child === "string"));
}

/**
 * @param {HTMLElement} element
 * @param {HTMLElement} template Loses the children that `element` lacks.
 */
function updateElement(element, template) {
  for (const name of new Set([...element.getAttributeNames(), ...template.getAttributeNames()])) {
    const value = template.getAttribute(name);
    if (value === element.getAttribute(name)) continue;
    if (value === null) element.removeAttribute(name);
    else if (name === "style") element.style.cssText = value;
    else element.setAttribute(name, value);
  }
  element.onclick = template.onclick;
  updateChildren(element, ...template.childNodes);
}

/**
 * Like setChildren, but keeps each node whose index, tag and id are unchanged, and with it the focus, the selection,
 * the scroll position and a click in progress. Of the listeners of `children`, a kept node gets only "onclick".
 * @param {Element} parent
 * @param {Child[]} children
 */
export function updateChildren(parent, ...children) {
  const oldNodes = [...parent.childNodes];
  const newNodes = children.map((child) => (typeof child === "string" ? new Text(child) : child))
    .filter((child) => child instanceof Node);
  for (const [index, node] of newNodes.entries()) {
    const oldNode = oldNodes[index];
    if (oldNode === undefined) {
      parent.append(node);
    } else if (oldNode instanceof Text && node instanceof Text) {
      if (oldNode.data !== node.data) oldNode.data = node.data;
    } else if (oldNode instanceof HTMLElement && node instanceof HTMLElement && oldNode.tagName === node.tagName &&
      oldNode.id === node.id) {
      updateElement(oldNode, node);
    } else {
      oldNode.replaceWith(node);
    }
  }
  for (const node of oldNodes.slice(newNodes.length)) node.remove();
}

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no ${type.name} with the id ${id}`);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/**
 * Opens a modal dialog, which is removed when it closes.
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function openDialog(attributes, ...children) {
  const dialog = makeElement("dialog", { ...attributes, onclose: () => dialog.remove() }, ...children);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * @param {string} text
 * @returns {Promise<boolean>} False if the browser refuses.
 */
async function writeClipboard(text) {
  try {
    await navigator.clipboard.writeText(text);
    return true;
  } catch {
    // navigator.clipboard is absent on plain HTTP beyond loopback, as behind a proxy.
    const setData = (/** @type {ClipboardEvent} */ event) => {
      event.clipboardData?.setData("text/plain", text);
      event.preventDefault();
    };
    document.addEventListener("copy", setData);
    const isCopied = document.execCommand("copy");
    document.removeEventListener("copy", setData);
    return isCopied;
  }
}

/** @param {string} text */
export async function copyText(text) {
  const message = (await writeClipboard(text)) ? "Copied" : "The browser refused to copy";
  const toast = makeElement("div", { class: "toast", role: "status" }, message);
  (document.querySelector("dialog[open]") ?? document.body).append(toast);
  setTimeout(() => toast.remove(), 1500);
}
