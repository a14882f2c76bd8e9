// The lines of the same service around one line, whatever the query's filters.
import { getErrorMessage } from "../common/api.js";
import { makeButton, makeElement, openDialog, setChildren } from "../common/dom.js";
import { formatRfc3339, getNextTimestamp, parseDuration } from "../common/time.js";
import { fitColumns } from "./line_columns.js";
import { makeLineRow } from "./line_row.js";
import { fetchLines, getServiceLabel, isStandardField, listFields, resolveField } from "./log_line.js";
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

/** @typedef {{line: LogLine, duplicateIndex: number, isForward: boolean}} Target */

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
 * The query may have added or dropped fields, so only those that both lines have are compared.
 * @param {LogLine} line
 * @param {string[]} ignoredNames
 * @returns {(other: LogLine) => boolean}
 */
function makeLineMatcher(line, ignoredNames = []) {
  const fields = listFields(line).filter(({ name }) => !ignoredNames.includes(name));
  const fieldsByName = Map.groupBy(fields, ({ name }) => name);
  return (other) => other.message === line.message &&
    listFields(other).every(({ name, text }) => fieldsByName.get(name)?.some((field) => field.text === text) ?? true);
}

/**
 * A stage may have replaced the service or the level of `line`, whereas surrounding lines are read without stages.
 * @param {LogLine} line
 * @param {Search} search
 * @param {AbortSignal} signal
 * @returns {Promise<LogLine>} `line` itself if no stored line matches it, or lines of several services may.
 */
async function findStoredLine(line, { form }, signal) {
  if (!findLastLabelStage(removeComments(form.query))) return line;
  const text = JSON.stringify([...line.message].slice(0, MAX_FILTER_LENGTH).join(""));
  const query = `${removeLabelStages(removeComments(form.query))} |= ${text}`;
  const range = { start: line.timestamp, end: getNextTimestamp(line.timestamp) };
  const { lines, next_cursor: cursor } =
    await fetchLines("query", { ...form, ...range, query, limit: MAX_PAGE_LINE_COUNT }, signal);
  if (cursor !== null) return line;
  const isSameLine = makeLineMatcher(line);
  const candidates = lines.filter(lines.some(isSameLine) ? isSameLine : makeLineMatcher(line, ["service", "level"]));
  return new Set(candidates.map(({ service }) => service)).size === 1 ? candidates[0] : line;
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
  const isSameLine = makeLineMatcher(line);
  let index = -1;
  do {
    await scanned.fetchPage();
    let matchCount = 0;
    index = scanned.buffer.findIndex((other) => isSameLine(other) && matchCount++ === duplicateIndex);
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
    const line = await findStoredLine(target.line, search, signal);
    setChildren(heading, `Surrounding lines of ${escapeText(line.service ?? "all services", 60)}`);
    let query = line.service === undefined ? "{}" : addFilter("{}", getServiceLabel(line), "=", line.service);
    if (sharedField) query = addFieldFilter(query, await resolveField(line, sharedField, search), "=");
    const { older, newer, storedLine } = await locateLine({ ...target, line }, { ...search.form, query }, signal);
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
      "query has parsed or changed them. So its neighbours may be missing or out of order.");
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
  const target = { line, duplicateIndex, isForward: search.state.isForward && !search.state.isLive };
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
