// The lines of the same service around one line, whatever the query's filters.
import { getErrorMessage } from "../common/api.js";
import { makeButton, makeElement, openDialog, setChildren } from "../common/dom.js";
import { formatRfc3339, getNextTimestamp, parseDuration } from "../common/time.js";
import { fitColumns } from "./line_columns.js";
import { makeLineRow } from "./line_row.js";
import { fetchLines, isStandardField, listFields, resolveField } from "./log_line.js";
import { escapeText } from "./log_text.js";
import { addFieldFilter, addFilter, findLastLabelStage, removeComments, removeLabelStages } from "./logql.js";

/** @import { Parameters } from "../common/api.js" */
/** @import { LogLine } from "./log_line.js" */
/** @import { Search } from "./search.js" */

const STEP_LINE_COUNT = 25;
const MIN_PAGE_LINE_COUNT = 200;
const MAX_PAGE_LINE_COUNT = 50_000;
const MAX_FILTER_LENGTH = 1000;
const CONTEXT_RANGE_MS = parseDuration("1d");

/**
 * @typedef {object} Target
 * @property {LogLine} line
 * @property {number} duplicateIndex The number of identical lines before it, in the direction of the search.
 * @property {boolean} isForward
 * @property {string} [service] Absent if it is unknown.
 * @property {boolean} [isAmbiguous] The result may also be that of a stored line that differs from `line`.
 */

/** Reads lines in one direction, and buffers those that are not shown yet. */
class LineReader {
  /** @type {LogLine[]} */
  buffer = [];
  hasMorePages = true;

  /**
   * @param {Parameters} form
   * @param {AbortSignal} signal
   */
  constructor(form, signal) {
    this.form = form;
    this.signal = signal;
  }

  async fetchPage() {
    // Pages grow with the buffer, so that a long scan takes few requests.
    const limit = Math.min(Math.max(3 * this.buffer.length, MIN_PAGE_LINE_COUNT), MAX_PAGE_LINE_COUNT);
    const page = await fetchLines("query", { ...this.form, limit }, this.signal);
    if (page.missing_shards?.length) throw new Error("a shard of this service is unavailable");
    this.buffer = this.buffer.concat(page.lines);
    this.form.cursor = page.next_cursor ?? undefined;
    this.hasMorePages = page.next_cursor !== null;
  }

  /** @param {number} count */
  async takeLines(count) {
    if (this.buffer.length < count && this.hasMorePages) await this.fetchPage();
    return this.buffer.splice(0, count);
  }

  isAtEnd() {
    return this.buffer.length === 0 && !this.hasMorePages;
  }
}

/**
 * Of the stored lines that do not contradict the result `line`, those that have the most of its fields.
 * @param {LogLine[]} storedLines
 * @param {LogLine} line
 * @param {string[]} ignoredNames
 * @returns {{line: LogLine, hasOtherFields: boolean}[]}
 */
function findClosestLines(storedLines, line, ignoredNames = []) {
  const fieldsByName = Map.groupBy(listFields(line), ({ name }) => name);
  const candidates = storedLines.filter(({ message }) => message === line.message).flatMap((storedLine) => {
    const fields = listFields(storedLine).filter(({ name }) => !ignoredNames.includes(name));
    const shared = fields.filter(({ name }) => fieldsByName.has(name));
    if (!shared.every(({ name, text }) => fieldsByName.get(name)?.some((field) => field.text === text))) return [];
    return { line: storedLine, sharedCount: shared.length, hasOtherFields: shared.length < fields.length };
  });
  const maxSharedCount = candidates.reduce((maxCount, { sharedCount }) => Math.max(maxCount, sharedCount), 0);
  return candidates.filter(({ sharedCount }) => sharedCount === maxSharedCount);
}

/**
 * A stage may have added, replaced or dropped fields of a result, whereas surrounding lines are read without stages.
 * @param {Target} target
 * @param {Search} search
 * @param {AbortSignal} signal
 * @returns {Promise<Target>} `target` itself if no stored line matches it.
 */
async function findStoredLine(target, { form }, signal) {
  const { line, duplicateIndex, isForward } = target;
  const query = removeComments(form.query);
  if (!findLastLabelStage(query)) return target;
  const text = JSON.stringify([...line.message].slice(0, MAX_FILTER_LENGTH).join(""));
  const parameters = {
    ...form, start: line.timestamp, end: getNextTimestamp(line.timestamp), direction: isForward && "forward",
    limit: MAX_PAGE_LINE_COUNT,
  };
  const [stored, results] = await Promise.all([`${removeLabelStages(query)} |= ${text}`, query]
    .map((pageQuery) => fetchLines("query", { ...parameters, query: pageQuery }, signal)));
  if (stored.next_cursor !== null) return target;
  const candidates = [[], ["service", "level"]].map((names) => findClosestLines(stored.lines, line, names))
    .find(({ length }) => length > 0);
  if (!candidates) return target;
  // Stages keep the order, so if there are as many candidates as identical results, they correspond by index.
  const resultCount = results.lines.filter(({ json }) => json === line.json).length;
  const sources = [candidates, candidates.filter(({ hasOtherFields }) => !hasOtherFields)]
    .find(({ length }) => length === resultCount && length > duplicateIndex);
  const lines = (sources ?? candidates).map((candidate) => candidate.line);
  const storedLine = lines[duplicateIndex] ?? lines[0];
  return {
    line: storedLine,
    duplicateIndex: lines.filter(({ json }) => json === storedLine.json).indexOf(storedLine),
    isForward,
    service: lines.every(({ service }) => service === storedLine.service) ? storedLine.service : undefined,
    isAmbiguous: !sources && lines.some(({ json }) => json !== storedLine.json),
  };
}

/**
 * All lines of a plain text batch share a timestamp, so the target is located among them by its content. The scan has
 * the direction of the search, which makes it meet identical lines in the order of the results.
 * @param {Target} target
 * @param {Parameters} form
 * @param {AbortSignal} signal
 */
async function locateLine({ line, duplicateIndex, isForward }, form, signal) {
  const timeMs = Date.parse(line.timestamp);
  const boundary = isForward ? line.timestamp : getNextTimestamp(line.timestamp);
  const older = new LineReader({ ...form, start: formatRfc3339(timeMs - CONTEXT_RANGE_MS), end: boundary }, signal);
  const newer = new LineReader(
    { ...form, start: boundary, end: formatRfc3339(timeMs + CONTEXT_RANGE_MS), direction: "forward" }, signal);
  const [scanned, opposite] = isForward ? [newer, older] : [older, newer];
  let index = -1;
  do {
    await scanned.fetchPage();
    let matchCount = 0;
    index = scanned.buffer.findIndex((other) => other.json === line.json && matchCount++ === duplicateIndex);
  } while (index < 0 && scanned.hasMorePages && scanned.buffer.at(-1)?.timestamp === line.timestamp);
  opposite.buffer = scanned.buffer.splice(0, Math.max(index, 0)).reverse();
  // If the query rewrote the message, the stored lines at its timestamp are shown next to it.
  return { older, newer, storedLine: index < 0 ? undefined : scanned.buffer.splice(0, 1)[0] };
}

/**
 * @param {{heading: HTMLElement, container: HTMLElement}} elements
 * @param {Target} target
 * @param {Search} search
 * @param {import("./log_line.js").Field | undefined} sharedField
 * @param {AbortSignal} signal
 */
async function showSurroundingLines({ heading, container }, target, search, sharedField, signal) {
  const rowOptions = { columns: search.rowOptions.columns, highlightPattern: search.rowOptions.highlightPattern };
  const progress = makeElement("p", { class: "muted", role: "status" }, "Loading…");
  const showProblem = (/** @type {unknown} */ error) =>
    setChildren(progress, makeElement("span", { class: "error-text" }, getErrorMessage(error)));
  setChildren(container, progress);
  try {
    const storedTarget = await findStoredLine(target, search, signal);
    const { line, service, isAmbiguous } = storedTarget;
    setChildren(heading, `Surrounding lines of ${escapeText(service ?? "all services", 60)}`);
    let query = service === undefined ? "{}" : addFilter("{}", "service", "=", service);
    if (sharedField) query = addFieldFilter(query, await resolveField(line, sharedField, search), "=");
    const { older, newer, storedLine } = await locateLine(storedTarget, { ...search.form, query }, signal);
    const targetRow = makeLineRow(storedLine ?? line, rowOptions);
    targetRow.classList.add("target");
    const list = makeElement("div", { class: "lines" }, targetRow);
    const olderButton = makeButton("Older lines", () => extendList(older, olderButton).catch(showProblem));
    const newerButton = makeButton("Newer lines", () => extendList(newer, newerButton).catch(showProblem));

    /** @type {(reader: LineReader, button: HTMLButtonElement) => Promise<void>} */
    const extendList = async (reader, button) => {
      button.disabled = true;
      try {
        const rows = (await reader.takeLines(STEP_LINE_COUNT)).map((other) => makeLineRow(other, rowOptions));
        if (reader === older) list.prepend(...rows.reverse());
        else list.append(...rows);
        fitColumns(list);
      } finally {
        button.disabled = reader.isAtEnd();
      }
    };
    await Promise.all([extendList(older, olderButton), extendList(newer, newerButton)]);
    signal.throwIfAborted();
    setChildren(progress, !storedLine && "No stored line has this line's service, message and fields, as when the " +
      "query has parsed or changed them. So its neighbours may be missing or out of order.",
    isAmbiguous && "The query has dropped what tells this line from others of its time, so it may be one of those.");
    setChildren(container, olderButton, list, newerButton, progress);
    targetRow.scrollIntoView({ block: "center" });
    targetRow.querySelector("summary")?.focus();
  } catch (error) {
    showProblem(error);
  }
}

/**
 * @param {LogLine} line
 * @param {number} duplicateIndex The number of identical lines above it in the results.
 * @param {Search} search
 */
export function openContextDialog(line, duplicateIndex, search) {
  const isForward = search.state.isForward && !search.state.isLive;
  const target = { line, duplicateIndex, isForward, service: line.service };
  const fields = listFields(line).filter((field) => field.isScalar && !isStandardField(field));
  const container = makeElement("div", { class: "context-lines" });
  const heading = makeElement("h2", {}, "Surrounding lines");
  let controller = new AbortController();
  const scope = makeElement("select", { "aria-label": "Field that the lines must share", onchange: loadLines },
    makeElement("option", {}, "all lines"),
    ...fields.map((field) => makeElement("option", {}, `same ${escapeText(field.name, 60)}`)));

  function loadLines() {
    controller.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([controller.signal, search.signal]);
    showSurroundingLines({ heading, container }, target, search, fields[scope.selectedIndex - 1], signal);
  }

  const dialog = openDialog({ id: "context", "aria-label": "Surrounding lines" },
    makeElement("form", { method: "dialog", class: "toolbar" },
      heading, scope, makeElement("span", { class: "spacer" }), makeElement("button", {}, "Close")),
    container);
  dialog.addEventListener("close", () => controller.abort());
  // The next search may be of another tenant or token.
  search.signal.addEventListener("abort", () => dialog.remove());
  loadLines();
}
