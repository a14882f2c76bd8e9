// The query input and the time range picker.
import { getElement, getTypedElement, makeElement, setChildren } from "../common/dom.js";
import { formatUnambiguousTime, parseTimeRange } from "../common/time.js";

/** @import { SearchState } from "./search_state.js" */

const PRESET_RANGES = ["5m", "15m", "1h", "6h", "24h", "7d", "30d"];
const CUSTOM_RANGE = "custom";

const form = getTypedElement("search-form", HTMLFormElement);
const queryInput = getTypedElement("query", HTMLTextAreaElement);
const tenantInput = getTypedElement("tenant", HTMLInputElement);
const rangeSelect = getTypedElement("range", HTMLSelectElement);
const startInput = getTypedElement("start", HTMLInputElement);
const endInput = getTypedElement("end", HTMLInputElement);

let shownEndMs = Date.now();

function resizeQueryInput() {
  queryInput.style.height = "0";
  queryInput.style.height = `${queryInput.scrollHeight + 2}px`;
}

/** @returns {SearchState["range"] | undefined} Undefined after telling the user why the range is invalid. */
function readRange() {
  if (rangeSelect.value !== CUSTOM_RANGE) return rangeSelect.value;
  const range = parseTimeRange(startInput.value, endInput.value, shownEndMs - 1);
  if (range.startMs < range.endMs) return range;
  const input = Number.isNaN(range.startMs) ? startInput : endInput;
  input.setCustomValidity(Number.isNaN(range.startMs + range.endMs)
    ? "Expected a time that exists, such as 2027-01-08 03:00, 13:09, now-2h or a Unix time"
    : "The end must be after the start");
  input.reportValidity();
  return undefined;
}

export function readTextInputs() {
  return { query: queryInput.value.trim(), tenant: tenantInput.value.trim() };
}

/**
 * @param {SearchState} state
 * @param {import("../common/time.js").TimeRange} range The resolved range of `state`.
 */
export function showFormState(state, range) {
  queryInput.value = state.query;
  tenantInput.value = state.tenant;
  shownEndMs = range.endMs;
  resizeQueryInput();
  const selected = typeof state.range === "string" ? state.range : CUSTOM_RANGE;
  setChildren(rangeSelect, ...[...new Set([...PRESET_RANGES, selected, CUSTOM_RANGE])].map((value) =>
    makeElement("option", { value }, value === CUSTOM_RANGE ? "Custom range" : `Last ${value}`)));
  rangeSelect.value = selected;
  getElement("custom-range").hidden = selected !== CUSTOM_RANGE;
  startInput.value = formatUnambiguousTime(range.startMs);
  endInput.value = formatUnambiguousTime(range.endMs);
}

/** @param {import("./search.js").Navigate} navigate */
export function bindForm(navigate) {
  form.noValidate = true;
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const range = readRange();
    if (range) navigate({ ...readTextInputs(), range, ...(typeof range !== "string" && { isLive: false }) });
  });
  form.addEventListener("input", () => [startInput, endInput].forEach((input) => input.setCustomValidity("")));
  rangeSelect.addEventListener("change", () => {
    if (rangeSelect.value !== CUSTOM_RANGE) return form.requestSubmit();
    getElement("custom-range").hidden = false;
    startInput.focus();
  });
  queryInput.addEventListener("input", resizeQueryInput);
  queryInput.addEventListener("keydown", (event) => {
    if (event.key === "Escape") queryInput.blur();
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    form.requestSubmit();
  });
}
