// The side panel: the fields of the matching lines, and the most frequent values of those that are expanded.
import { callApi, getErrorMessage } from "../common/api.js";
import { getElement, getTypedElement, makeButton, makeElement, setChildren } from "../common/dom.js";
import { formatCompact, formatQuantity } from "../common/format.js";
import { getRangeParameters } from "../common/time.js";
import { escapeText } from "./log_text.js";

/** @import { Search } from "./search.js" */
/** @typedef {{value: string, count: number}} ValueCount */

const INDEXED_LABELS = ["service", "level"];
const VALUE_COUNTS = [8, 100];

const list = getElement("field-list");
const filterInput = getTypedElement("field-filter", HTMLInputElement);
const expandedLabels = new Set(INDEXED_LABELS);

/**
 * @param {Search} search
 * @param {string} label
 * @param {ValueCount} valueCount
 * @param {number} maxCount
 */
function makeValueRow({ fieldActions }, label, { value, count }, maxCount) {
  const text = escapeText(value, 200);
  return makeElement("div", { class: "value", style: `--share: ${(100 * count) / maxCount}%` },
    makeButton(text, () => fieldActions.addFilter(label, "=", value), { class: "include", title: `Only ${text}` }),
    makeElement("span", { class: "muted", title: formatQuantity(count, "line") }, formatCompact(count)),
    makeButton("≠", () => fieldActions.addFilter(label, "!=", value),
      { class: "exclude", title: "Exclude this value", "aria-label": `Exclude ${text}` }));
}

/**
 * @param {Search} search
 * @param {string} label
 * @param {HTMLElement} container
 * @param {number} limit
 */
async function showValues(search, label, container, limit) {
  try {
    /** @type {{values: ValueCount[], truncated: boolean}} */
    const { values, truncated } = await callApi(`fields/${encodeURIComponent(label)}/values`,
      { form: { ...search.form, ...getRangeParameters(search.range), limit }, signal: search.signal });
    const nextLimit = VALUE_COUNTS.find((count) => count > limit);
    setChildren(container, ...values.map((value) => makeValueRow(search, label, value, values[0].count)),
      values.length === 0 && makeElement("p", { class: "muted" }, "No values"),
      truncated && (nextLimit
        ? makeButton("More values", () => showValues(search, label, container, nextLimit), { class: "quiet" })
        : makeElement("p", { class: "muted" }, `Only the ${limit} most frequent values`)));
  } catch (error) {
    setChildren(container, makeElement("p", { class: "error-text" }, getErrorMessage(error)));
  }
}

/**
 * @param {Search} search
 * @param {string} label
 */
function makeFieldSection(search, label) {
  const values = makeElement("div", {}, makeElement("p", { class: "muted" }, "Loading…"));
  const section = makeElement("details", { "data-label": label, open: expandedLabels.has(label) },
    makeElement("summary", { title: label }, label), values);
  section.addEventListener("toggle", () => {
    if (!section.open) return void expandedLabels.delete(label);
    expandedLabels.add(label);
    showValues(search, label, values, VALUE_COUNTS[0]);
  });
  return section;
}

function applyFieldFilter() {
  const text = filterInput.value.trim().toLowerCase().replaceAll(".", "_");
  for (const section of list.querySelectorAll("details")) {
    section.hidden = !section.dataset.label?.toLowerCase().includes(text);
  }
}

/**
 * @param {Search} search
 * @param {string} query
 */
export async function fetchLabelNames({ form, range, signal }, query) {
  /** @type {{fields: string[]}} */
  const { fields } = await callApi("fields", { form: { ...form, ...getRangeParameters(range), query }, signal });
  return fields;
}

/** @param {Search} search */
export async function showFields(search) {
  setChildren(list, ...INDEXED_LABELS.map((label) => makeFieldSection(search, label)));
  try {
    const fields = await fetchLabelNames(search, search.form.query);
    for (const label of fields) if (!INDEXED_LABELS.includes(label)) list.append(makeFieldSection(search, label));
    applyFieldFilter();
  } catch (error) {
    if (!search.signal.aborted) setChildren(list, makeElement("p", { class: "error-text" }, getErrorMessage(error)));
  }
}

export function clearFields() {
  setChildren(list);
}

filterInput.addEventListener("input", applyFieldFilter);
