// A table that shows its first rows until the user asks for all of them.
import { getElement, makeButton, makeElement, makeTable, updateChildren } from "../common/dom.js";

/** @import { Child } from "../common/dom.js" */

const INITIAL_ROW_COUNT = 16;

/** @type {Set<string>} */
const expandedContainerIds = new Set();

/**
 * @template T
 * @param {HTMLElement} container
 * @param {T[]} items
 * @param {{headings: string[], numericColumns: number[], makeCells: (item: T) => Child[]}} layout
 */
export function showTable(container, items, layout) {
  const isExpanded = expandedContainerIds.has(container.id);
  const rows = (isExpanded ? items : items.slice(0, INITIAL_ROW_COUNT)).map(layout.makeCells);
  const toggleExpansion = () => {
    if (!expandedContainerIds.delete(container.id)) expandedContainerIds.add(container.id);
    showTable(getElement(container.id), items, layout);
  };
  updateChildren(container,
    makeElement("div", { class: "table-frame" }, makeTable(layout.headings, rows, layout.numericColumns)),
    items.length > INITIAL_ROW_COUNT && makeButton(isExpanded ? "Show fewer" : `Show all ${items.length}`,
      toggleExpansion, { id: `expand-${container.id}`, class: "quiet" }));
}
