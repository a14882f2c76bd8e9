// The side panel: the fields of the matching lines, and the most frequent values of those that are expanded.
import { callApi, getErrorMessage } from "../common/api.js";
import { getElement, getTypedElement, makeButton, makeElement, setChildren, updateChildren } from "../common/dom.js";
import { formatCompact, formatQuantity } from "../common/format.js";
import { getRangeParameters } from "../common/time.js";
import { abbreviateText, escapeText } from "./log_text.js";

/** @import { TimeRange } from "../common/time.js" */
/** @import { Coverage, Search } from "./search.js" */
/** @typedef {{value: string, count: number}} ValueCount */

const INDEXED_LABELS = ["service", "level"];
const INITIAL_VALUE_COUNT = 8;
const MAX_VALUE_COUNT = 100;

const list = getElement("field-list");
const filterInput = getTypedElement("field-filter", HTMLInputElement);
const expandedLabels = new Set(INDEXED_LABELS);
/** @type {Map<string, (range: TimeRange) => Promise<void>>} By label. Each reloads its section, if that is open. */
const sectionUpdaters = new Map();

/**
 * @param {Search} search
 * @param {string} label
 * @param {ValueCount} valueCount
 * @param {number} maxCount
 */
function makeValueRow({ fieldActions }, label, { value, count }, maxCount) {
  const text = escapeText(value, 200);
  return makeElement("div", { class: "value", style: `--share: ${(100 * count) / maxCount}%` },
    makeButton(abbreviateText(value), () => fieldActions.addFilter(label, "=", value),
      { class: "include", title: `Only ${text}` }),
    makeElement("span", { class: "muted", title: formatQuantity(count, "line") }, formatCompact(count)),
    makeButton("≠", () => fieldActions.addFilter(label, "!=", value),
      { class: "exclude", title: "Exclude this value", "aria-label": `Exclude ${text}` }));
}

/**
 * @param {Search} search
 * @param {string} label
 * @param {TimeRange} range
 */
function addFieldSection(search, label, range) {
  const container = makeElement("div", {}, makeElement("p", { class: "muted" }, "Loading…"));
  const section = makeElement("details", { "data-label": label, open: expandedLabels.has(label) },
    makeElement("summary", { title: escapeText(label) }, escapeText(label)), container);
  let limit = INITIAL_VALUE_COUNT;

  async function showValues() {
    try {
      /** @type {Coverage & {values: ValueCount[], truncated: boolean, counts_complete: boolean}} */
      const response = await callApi(`fields/${encodeURIComponent(label)}/values`,
        { form: { ...search.form, ...getRangeParameters(range), limit }, signal: search.signal });
      search.reportCoverage(response);
      const { values, truncated, counts_complete: areCountsComplete } = response;
      const makeNote = (/** @type {string} */ text) => makeElement("p", { class: "muted" }, text);
      updateChildren(container, ...values.map((value) => makeValueRow(search, label, value, values[0].count)),
        values.length === 0 &&
          makeNote(response.missing_shards?.length ? "No values in the available shards" : "No values"),
        !areCountsComplete &&
          makeNote("Incomplete: this field has too many values to count, so the counts may be too low and frequent " +
            "values may be missing. Narrow the search."),
        truncated && (limit < MAX_VALUE_COUNT
          ? makeButton("More values", showMoreValues, { class: "quiet" })
          : areCountsComplete && makeNote(`Only the ${limit} most frequent values`)));
    } catch (error) {
      setChildren(container, makeElement("p", { class: "error-text" }, getErrorMessage(error)));
    }
  }

  function showMoreValues() {
    limit = MAX_VALUE_COUNT;
    showValues();
  }

  section.addEventListener("toggle", () => {
    if (!section.open) return void expandedLabels.delete(label);
    expandedLabels.add(label);
    showValues();
  });
  sectionUpdaters.set(label, async (newRange) => {
    range = newRange;
    if (section.open) await showValues();
  });
  list.append(section);
}

function applyFieldFilter() {
  const text = filterInput.value.trim().toLowerCase().replaceAll(".", "_");
  for (const section of list.querySelectorAll("details")) {
    section.hidden = !section.dataset.label?.toLowerCase().includes(text);
  }
}

/**
 * A repeated call for one search updates the values, and adds the fields that are new.
 * @param {Search} search
 * @param {TimeRange} range
 */
export async function showFields(search, range) {
  const { form, signal } = search;
  const updates = [...sectionUpdaters.values()].map((updateSection) => updateSection(range));
  const addSections = (/** @type {string[]} */ labels) => {
    for (const label of labels) if (!sectionUpdaters.has(label)) addFieldSection(search, label, range);
    applyFieldFilter();
  };
  addSections(INDEXED_LABELS);
  try {
    /** @type {Coverage & {fields: string[], truncated: boolean}} */
    const response = await callApi("fields", { form: { ...form, ...getRangeParameters(range) }, signal });
    search.reportCoverage(response);
    addSections(response.fields);
    setChildren(getElement("field-notice"), response.truncated &&
      "Incomplete: only the fields of the newest lines are listed. Narrow the search for others.");
    setChildren(getElement("field-error"));
  } catch (error) {
    if (!signal.aborted) setChildren(getElement("field-error"), getErrorMessage(error));
  }
  await Promise.all(updates);
}

export function clearFields() {
  sectionUpdaters.clear();
  setChildren(list);
  setChildren(getElement("field-notice"));
  setChildren(getElement("field-error"));
}

filterInput.addEventListener("input", applyFieldFilter);
