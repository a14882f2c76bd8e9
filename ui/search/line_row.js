// One log line: a summary row that expands to all of its fields.
import { copyText, makeButton, makeElement, setChildren } from "../common/dom.js";
import { formatTime } from "../common/time.js";
import { makeColumnCell } from "./line_columns.js";
import { getLevelStyle, isStandardField, listFields } from "./log_line.js";
import { abbreviateText, escapeText, highlightText, makeExcerpt } from "./log_text.js";

/** @import { Field, LogLine } from "./log_line.js" */

// These bound the cost of laying out a summary. The expanded line is complete.
const MAX_MESSAGE_LENGTH = 2000;
const MAX_VALUE_LENGTH = 100;
const MAX_INLINE_FIELD_COUNT = 12;

/**
 * @typedef {object} FieldActions
 * @property {(label: string, operator: "=" | "!=", value: string) => void} addFilter
 * @property {(line: LogLine, field: Field, operator: "=" | "!=") => void} addFieldFilter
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
  const text = linesByRow.get(row)?.json;
  let count = 0;
  for (let other = row.previousElementSibling; other; other = other.previousElementSibling) {
    if (linesByRow.get(other)?.json === text) ++count;
  }
  return count;
}

/**
 * @param {LogLine} line
 * @param {Field} field
 * @param {RowOptions} options
 */
function makeFieldRow(line, field, { fieldActions: actions, highlightPattern }) {
  const { label, text } = field;
  const buttons = makeElement("span", { class: "field-actions" });
  /** @type {(symbol: string, title: string, onClick: () => void) => void} */
  const addButton = (symbol, title, onClick) =>
    buttons.append(makeButton(symbol, onClick, { class: "quiet", title, "aria-label": `${title}: ${label}` }));
  if (actions && field.isScalar && field.name !== "timestamp" && field.name !== "message") {
    addButton("=", "Only lines with this value", () => actions.addFieldFilter(line, field, "="));
    addButton("≠", "Exclude this value", () => actions.addFieldFilter(line, field, "!="));
  }
  if (actions && !isStandardField(field)) addButton("▥", "Show or hide as a column", () => actions.toggleColumn(label));
  return makeElement("div", { class: "field-row", "data-label": label }, buttons,
    makeElement("span", { class: "field-name" }, escapeText(field.name)),
    makeElement("span", { class: "field-value" }, ...highlightText(text, highlightPattern)));
}

/**
 * @param {LogLine} line
 * @param {RowOptions} options
 * @param {(() => void) | undefined} openContext
 */
function makeLineDetails(line, options, openContext) {
  const details = makeElement("div", { class: "line-details" }, makeElement("div", { class: "toolbar" },
    openContext && makeButton("Surrounding lines", openContext),
    line.message !== "" && makeButton("Copy message", () => copyText(line.message)),
    makeButton("Copy JSON", () => copyText(line.json), { class: "copy-json" })));
  for (const field of listFields(line)) details.append(makeFieldRow(line, field, options));
  return details;
}

/**
 * @param {LogLine} line
 * @param {RowOptions} options
 */
function makeSummaryCells(line, { columns, highlightPattern }) {
  const fields = listFields(line);
  const time = formatTime(Date.parse(line.timestamp));
  const level = escapeText(line.level ?? "", MAX_VALUE_LENGTH);
  const columnCells = ["service", ...columns].map((label, index) => {
    const text = (index === 0 ? line.service : fields.findLast((field) => field.label === label)?.text) ?? "";
    return makeColumnCell(index, escapeText(`${label}: ${text}`, MAX_MESSAGE_LENGTH),
      ...highlightText(abbreviateText(text), highlightPattern));
  });
  // Fields that match come first, so that the row shows why it was found.
  const getRank = (/** @type {Field} */ field) => (highlightPattern?.test(field.text) ? 0 : 1);
  const inlineFields = fields
    .filter((field) => !isStandardField(field) && (field.isShadowed || !columns.includes(field.label)))
    .sort((left, right) => getRank(left) - getRank(right)).slice(0, MAX_INLINE_FIELD_COUNT)
    .flatMap((field, index) => [`${index > 0 ? " " : ""}${escapeText(field.name, MAX_VALUE_LENGTH)}=`,
      ...makeExcerpt(field.text, highlightPattern, MAX_VALUE_LENGTH)]);
  return [
    makeElement("time", { title: line.timestamp }, makeElement("span", { class: "date" }, time.slice(5, 11)),
      time.slice(11)),
    makeElement("span", { class: "level", title: `level: ${level}` }, level),
    ...columnCells,
    makeElement("span", { class: line.message === "" ? "content only-fields" : "content" },
      makeElement("span", { class: "message" }, ...makeExcerpt(line.message, highlightPattern, MAX_MESSAGE_LENGTH)),
      makeElement("span", { class: "inline-fields" }, ...inlineFields)),
  ];
}

/**
 * @param {Element} row From makeLineRow.
 * @param {RowOptions} options
 */
export function updateLineRow(row, options) {
  const line = linesByRow.get(row);
  if (line) setChildren(row.children[0], ...makeSummaryCells(line, options));
}

/**
 * @param {LogLine} line
 * @param {RowOptions} options
 */
export function makeLineRow(line, options) {
  const summary = makeElement("summary", {}, ...makeSummaryCells(line, options));
  const row = makeElement("details", { class: "line", "data-level": getLevelStyle(line.level) }, summary);
  linesByRow.set(row, line);
  const { showContext } = options;
  const openContext = showContext && (() => showContext(line, countDuplicatesAbove(row)));
  row.addEventListener("toggle", () => row.append(makeLineDetails(line, options, openContext)), { once: true });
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
