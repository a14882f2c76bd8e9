// The lines of the same service around one line, whatever the query's filters.
import { getErrorMessage } from "../common/api.js";
import { makeButton, makeElement, openDialog, setChildren } from "../common/dom.js";
import { formatRfc3339, getNextTimestamp, parseDuration } from "../common/time.js";
import { makeLineRow } from "./line_row.js";
import { fetchLines, isStandardField, listFields } from "./log_line.js";
import { escapeText } from "./log_text.js";
import { addFilter } from "./logql.js";

/** @import { Parameters } from "../common/api.js" */
/** @import { LogLine } from "./log_line.js" */
/** @import { Search } from "./search.js" */

const STEP_LINE_COUNT = 25;
const FETCH_LINE_COUNT = 500;
const CONTEXT_RANGE_MS = parseDuration("1d");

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
    const page = await fetchLines("query", { ...this.form, limit: FETCH_LINE_COUNT }, this.signal);
    if (page.missing_shards?.length) throw new Error("a shard of this service is unavailable");
    this.buffer.push(...page.lines);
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
 * Many lines can share a timestamp, so `line` is located among them by its content.
 * @param {LogLine} line
 * @param {Parameters} form
 * @param {AbortSignal} signal
 */
async function locateLine(line, form, signal) {
  const timeMs = Date.parse(line.timestamp);
  const boundary = getNextTimestamp(line.timestamp);
  const older = new LineReader({ ...form, start: formatRfc3339(timeMs - CONTEXT_RANGE_MS), end: boundary }, signal);
  const newer = new LineReader(
    { ...form, start: boundary, end: formatRfc3339(timeMs + CONTEXT_RANGE_MS), direction: "forward" }, signal);
  const fields = listFields(line);
  // The query may have added or dropped fields, so only those that both lines have are compared.
  const isSameLine = (/** @type {LogLine} */ candidate) => listFields(candidate).every(({ name, text }) =>
    (fields.find((field) => field.name === name)?.text ?? text) === text);
  let index = -1;
  do {
    const firstIndex = older.buffer.length;
    await older.fetchPage();
    index = older.buffer.findIndex((candidate, position) => position >= firstIndex && isSameLine(candidate));
  } while (index < 0 && older.hasMorePages && older.buffer.at(-1)?.timestamp === line.timestamp);
  newer.buffer = older.buffer.splice(0, Math.max(index, 0)).reverse();
  // If the query rewrote the message, the stored lines at its timestamp directly precede it.
  return { older, newer, storedLine: index < 0 ? line : older.buffer.splice(0, 1)[0] };
}

/**
 * @param {HTMLElement} container
 * @param {LogLine} line
 * @param {Search} search
 * @param {string} query
 * @param {AbortSignal} signal
 */
async function showSurroundingLines(container, line, search, query, signal) {
  const rowOptions = { columns: search.rowOptions.columns, highlightPattern: search.rowOptions.highlightPattern };
  const problem = makeElement("p", { class: "error-text", role: "alert" });
  const showProblem = (/** @type {unknown} */ error) => setChildren(problem, getErrorMessage(error));
  setChildren(container, problem);
  try {
    const { older, newer, storedLine } = await locateLine(line, { ...search.form, query }, signal);
    const target = makeLineRow(storedLine, rowOptions);
    target.classList.add("target");
    const list = makeElement("div", { class: "lines" }, target);
    const olderButton = makeButton("Older lines", () => extendList(older, olderButton).catch(showProblem));
    const newerButton = makeButton("Newer lines", () => extendList(newer, newerButton).catch(showProblem));

    /** @type {(reader: LineReader, button: HTMLButtonElement) => Promise<void>} */
    const extendList = async (reader, button) => {
      button.disabled = true;
      try {
        const rows = (await reader.takeLines(STEP_LINE_COUNT)).map((other) => makeLineRow(other, rowOptions));
        if (reader === older) list.prepend(...rows.reverse());
        else list.append(...rows);
      } finally {
        button.disabled = reader.isAtEnd();
      }
    };
    await Promise.all([extendList(older, olderButton), extendList(newer, newerButton)]);
    signal.throwIfAborted();
    setChildren(container, olderButton, list, newerButton, problem);
    target.scrollIntoView({ block: "center" });
    target.querySelector("summary")?.focus();
  } catch (error) {
    showProblem(error);
  }
}

/**
 * @param {LogLine} line
 * @param {Search} search
 */
export function openContextDialog(line, search) {
  const serviceQuery = line.service === undefined ? "{}" : addFilter("{}", "service", "=", line.service);
  const fields = listFields(line).filter((field) => field.isScalar && !isStandardField(field));
  const container = makeElement("div", { class: "context-lines" });
  let controller = new AbortController();
  const scope = makeElement("select", { "aria-label": "Field that the lines must share", onchange: loadLines },
    makeElement("option", {}, "all lines"),
    ...fields.map((field) => makeElement("option", {}, `same ${escapeText(field.name, 60)}`)));

  function loadLines() {
    controller.abort();
    controller = new AbortController();
    const field = fields[scope.selectedIndex - 1];
    const query = field ? addFilter(serviceQuery, field.label, "=", field.text) : serviceQuery;
    showSurroundingLines(container, line, search, query, controller.signal);
  }

  const dialog = openDialog({ id: "context", "aria-label": "Surrounding lines" },
    makeElement("form", { method: "dialog", class: "toolbar" },
      makeElement("h2", {}, `Surrounding lines of ${escapeText(line.service ?? "all services", 60)}`), scope,
      makeElement("span", { class: "spacer" }), makeElement("button", {}, "Close")),
    container);
  dialog.addEventListener("close", () => controller.abort());
  loadLines();
}
