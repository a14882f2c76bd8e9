// One log line: a summary row that expands to all of its fields.
import { copyText, makeButton, makeElement } from "../common/dom.js";
import { formatTime } from "../common/time.js";
import { getLevelStyle, isStandardField, listFields } from "./log_line.js";
import { escapeText, highlightText } from "./log_text.js";

/** @import { Field, LogLine } from "./log_line.js" */

// These bound the cost of laying out a summary. The expanded line is complete.
const MAX_MESSAGE_LENGTH = 2000;
const MAX_VALUE_LENGTH = 100;
const MAX_INLINE_FIELD_COUNT = 12;

/**
 * @typedef {object} FieldActions
 * @property {(label: string, operator: "=" | "!=", value: string) => void} addFilter
 * @property {(label: string) => void} toggleColumn
 */
/**
 * @typedef {object} RowOptions
 * @property {string[]} columns
 * @property {RegExp} [highlightPattern]
 * @property {FieldActions} [fieldActions]
 * @property {(line: LogLine, duplicateIndex: number) => void} [showContext]
 */

/** @type {WeakMap<Element, LogLine>} */
const linesByRow = new WeakMap();

/**
 * Counts the rows above `row` whose lines are identical to its own.
 * @param {Element} row
 */
function countDuplicatesAbove(row) {
  const text = JSON.stringify(linesByRow.get(row));
  let count = 0;
  for (let other = row.previousElementSibling; other; other = other.previousElementSibling) {
    if (JSON.stringify(linesByRow.get(other)) === text) ++count;
  }
  return count;
}

/**
 * @param {Field} field
 * @param {FieldActions | undefined} actions
 */
function makeFieldRow(field, actions) {
  const { label, text } = field;
  const buttons = makeElement("span", { class: "field-actions" });
  /** @type {(symbol: string, title: string, onClick: () => void) => void} */
  const addButton = (symbol, title, onClick) =>
    buttons.append(makeButton(symbol, onClick, { class: "quiet", title, "aria-label": `${title}: ${label}` }));
  if (actions && field.isScalar && field.name !== "timestamp" && field.name !== "message") {
    addButton("=", "Only lines with this value", () => actions.addFilter(label, "=", text));
    addButton("≠", "Exclude this value", () => actions.addFilter(label, "!=", text));
  }
  if (actions && !isStandardField(field)) addButton("▥", "Show or hide as a column", () => actions.toggleColumn(label));
  return makeElement("div", { class: "field-row", "data-label": label }, buttons,
    makeElement("span", { class: "field-name" }, escapeText(field.name)),
    makeElement("span", { class: "field-value" }, escapeText(text)));
}

/**
 * @param {LogLine} line
 * @param {FieldActions | undefined} fieldActions
 * @param {(() => void) | undefined} openContext
 */
function makeLineDetails(line, fieldActions, openContext) {
  const details = makeElement("div", { class: "line-details" }, makeElement("div", { class: "toolbar" },
    openContext && makeButton("Surrounding lines", openContext),
    makeButton("Copy message", () => copyText(line.message)),
    makeButton("Copy JSON", () => copyText(JSON.stringify(line)), { class: "copy-json" })));
  for (const field of listFields(line)) details.append(makeFieldRow(field, fieldActions));
  return details;
}

/**
 * @param {LogLine} line
 * @param {RowOptions} options
 */
function makeLineSummary(line, { columns, highlightPattern }) {
  const fields = listFields(line);
  const time = formatTime(Date.parse(line.timestamp));
  /** @type {(style: string, name: string, value: string | undefined) => HTMLElement} */
  const makeCell = (style, name, value = "") => {
    const text = escapeText(value, MAX_VALUE_LENGTH);
    return makeElement("span", { class: style, title: `${name}: ${text}` }, text);
  };
  const inlineText = fields.filter((field) => !isStandardField(field) && !columns.includes(field.label))
    .slice(0, MAX_INLINE_FIELD_COUNT)
    .map((field) => escapeText(`${field.name}=${field.text}`, MAX_VALUE_LENGTH)).join(" ");
  return makeElement("summary", {},
    makeElement("time", { title: line.timestamp }, makeElement("span", { class: "date" }, time.slice(5, 11)),
      time.slice(11)),
    makeCell("level", "level", line.level),
    makeCell("service", "service", line.service),
    ...columns.map((label) => makeCell("column", label, fields.findLast((field) => field.label === label)?.text)),
    makeElement("span", { class: "content" },
      makeElement("span", { class: "message" },
        ...highlightText(escapeText(line.message, MAX_MESSAGE_LENGTH), highlightPattern)),
      makeElement("span", { class: "inline-fields" }, inlineText)));
}

/**
 * @param {LogLine} line
 * @param {RowOptions} options
 */
export function makeLineRow(line, options) {
  const summary = makeLineSummary(line, options);
  const row = makeElement("details", { class: "line", "data-level": getLevelStyle(line.level) }, summary);
  linesByRow.set(row, line);
  const { fieldActions, showContext } = options;
  const openContext = showContext && (() => showContext(line, countDuplicatesAbove(row)));
  row.addEventListener("toggle", () => row.append(makeLineDetails(line, fieldActions, openContext)), { once: true });
  summary.addEventListener("click", (event) => {
    const selection = getSelection();
    const isSelectingText = event.detail > 0 && selection?.type === "Range" && summary.contains(selection.anchorNode);
    if (isSelectingText) event.preventDefault();
  });
  summary.addEventListener("keydown", (event) => {
    if (event.key === "c" && !event.ctrlKey && !event.metaKey) openContext?.();
  });
  return row;
}
