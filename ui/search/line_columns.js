// The headings and widths of the columns of a list of lines.
import { getElement, makeButton, makeElement, setChildren } from "../common/dom.js";
import { abbreviateText } from "./log_text.js";

// East Asian characters and emoji take about two cells of a monospace font.
const WIDE_CHARACTER = /[\u{2e80}-\u{10ffff}]/gu;

/**
 * @param {number} index 0 for the service, and from 1 for the chosen fields.
 * @param {string} title
 * @param {import("../common/dom.js").Child[]} children
 */
export function makeColumnCell(index, title, ...children) {
  return makeElement("span",
    { class: index === 0 ? "service" : "column", "data-column": index, style: `width: var(--column-${index})`, title },
    ...children);
}

/**
 * Makes each column as wide as its longest value.
 * @param {HTMLElement} container
 */
export function fitColumns(container) {
  const cells = [...container.querySelectorAll("[data-column]")];
  for (const [index, members] of Map.groupBy(cells, (cell) => cell.getAttribute("data-column"))) {
    const width = members.reduce((max, cell) =>
      Math.max(max, cell.textContent.replace(WIDE_CHARACTER, "xx").length), 0);
    container.style.setProperty(`--column-${index}`, `${width + 0.5}ch`);
  }
}

/** @param {import("./search.js").Search} search */
export function showColumnHeadings({ rowOptions: { columns }, fieldActions }) {
  setChildren(getElement("line-headings"),
    makeElement("span", { class: "time" }, "time"), makeElement("span", { class: "level" }, "level"),
    makeColumnCell(0, "service", "service"),
    ...columns.map((label, index) => makeColumnCell(index + 1, "Remove this column",
      makeButton(`${abbreviateText(label)} ×`, () => fieldActions.toggleColumn(label), { class: "link" }))),
    makeElement("span", { class: "content" }, "message"));
  fitColumns(getElement("scroller"));
}
