// The message area below the header.
import { getElement, makeElement, setChildren, updateChildren } from "./dom.js";

/**
 * @param {"error" | "warning"} severity
 * @param {string} title
 * @param {import("./dom.js").Child[]} details
 */
export function showNotice(severity, title, ...details) {
  updateChildren(getElement("notice"),
    makeElement("div", { class: `notice ${severity}` }, makeElement("strong", {}, title), ...details));
}

export function clearNotice() {
  setChildren(getElement("notice"));
}
