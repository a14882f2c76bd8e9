// Follows new lines, newest first. The cursor outlives pauses and failures, so no line is skipped or repeated.
import { ApiError, waitForNextPoll } from "../common/api.js";
import { getElement, setChildren } from "../common/dom.js";
import { formatCount, formatQuantity } from "../common/format.js";
import { formatRfc3339 } from "../common/time.js";
import { makeLineRow } from "./line_row.js";
import { fetchLines } from "./log_line.js";

const HISTORY_LINE_COUNT = 100;
const MAX_ROW_COUNT = 1000;
const POLL_INTERVAL_MS = 250;
const RETRY_INTERVAL_MS = 1000;

/** @param {string} text */
function showProgress(text) {
  setChildren(getElement("progress"), text);
}

/**
 * Keeps the list still while the user has scrolled down or expanded a line.
 * @param {AbortSignal} signal
 */
async function waitWhileReading(signal) {
  while (getElement("scroller").scrollTop > 0 || getElement("lines").querySelector("[open]")) {
    showProgress("Paused. Collapse the lines and scroll to the top to continue.");
    await waitForNextPoll(POLL_INTERVAL_MS);
    signal.throwIfAborted();
  }
}

/**
 * Runs until the search is aborted or the node refuses the query.
 * @param {import("./search.js").Search} search
 */
export async function followLines({ form, range, rowOptions, signal }) {
  const list = getElement("lines");
  /** @type {import("../common/api.js").Parameters} */
  let position = { history: HISTORY_LINE_COUNT, start: formatRfc3339(range.startMs) };
  let lineCount = 0;
  for (;;) {
    try {
      const page = await fetchLines("tail",
        { query: form.query, ...position, limit: MAX_ROW_COUNT, wait: "2s" }, signal);
      await waitWhileReading(signal);
      position = { cursor: page.next_cursor ?? undefined };
      lineCount += page.lines.length;
      list.prepend(...page.lines.map((line) => makeLineRow(line, rowOptions)).reverse());
      while (list.childElementCount > MAX_ROW_COUNT) list.lastElementChild?.remove();
      const backlog = page.lines.length === MAX_ROW_COUNT ? " · more are waiting; narrow the query to keep up" : "";
      showProgress(`Live · ${formatQuantity(lineCount, "line")} received${backlog}`);
      setChildren(getElement("results-footer"), lineCount === 0 && "Waiting for matching lines…",
        lineCount > MAX_ROW_COUNT && `Only the newest ${formatCount(MAX_ROW_COUNT)} lines are kept`);
      await waitForNextPoll(POLL_INTERVAL_MS);
    } catch (error) {
      if (!(error instanceof ApiError && error.isTransient())) throw error;
      showProgress(`Reconnecting: ${error.message}`);
      await waitForNextPoll(RETRY_INTERVAL_MS);
    }
  }
}
