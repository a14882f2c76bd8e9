// Follows new lines, newest first. The cursor outlives pauses and failures, so the list has no gap and no duplicate.
import { ApiError, waitForNextPoll } from "../common/api.js";
import { getElement, makeButton, setChildren, updateChildren } from "../common/dom.js";
import { formatCount, formatQuantity } from "../common/format.js";
import { clearNotice } from "../common/notice.js";
import { formatRfc3339, getRangeParameters } from "../common/time.js";
import { isEveryShardMissing, showEmptyState, showFailure } from "./explanations.js";
import { fitColumns } from "./line_columns.js";
import { makeLineRow } from "./line_row.js";
import { fetchLines } from "./log_line.js";

/** @import { Search } from "./search.js" */
/** @typedef {import("./log_line.js").LinePage & {replacesList: boolean}} LiveUpdate The oldest line is first. */

const MAX_ROW_COUNT = 1000;
const POLL_INTERVAL_MS = 250;
const PARTIAL_POLL_INTERVAL_MS = 2000;
const RETRY_INTERVAL_MS = 1000;

const pauseButton = getElement("pause");
let isPaused = false;

/** @param {string} text */
function showProgress(text) {
  setChildren(getElement("progress"), text);
}

/** @param {boolean} value */
function setPaused(value) {
  isPaused = value;
  setChildren(pauseButton, isPaused ? "Resume" : "Pause");
}

export function togglePause() {
  setPaused(!isPaused);
}

/**
 * Keeps the list still while the user has paused it, scrolled down or expanded a line.
 * @param {AbortSignal} signal
 * @returns {Promise<boolean>} Whether it has waited.
 */
async function waitWhilePaused(signal) {
  let hasWaited = false;
  while (isPaused || getElement("scroller").scrollTop > 0 || getElement("lines").querySelector("[open]")) {
    showProgress(isPaused ? "Paused" : "Paused. Collapse the lines and scroll to the top to continue.");
    await waitForNextPoll(POLL_INTERVAL_MS);
    signal.throwIfAborted();
    hasWaited = true;
  }
  return hasWaited;
}

/**
 * @param {Search} search
 * @param {number} lineCount Of the list.
 * @param {boolean} hasBacklog
 */
function showLineCount({ navigate }, lineCount, hasBacklog) {
  const isFull = lineCount >= MAX_ROW_COUNT;
  const shown = isFull ? `only the newest ${formatCount(MAX_ROW_COUNT)} lines` : formatQuantity(lineCount, "line");
  if (hasBacklog) {
    updateChildren(getElement("progress"), "Live · catching up; newer lines are waiting · ",
      makeButton("Jump to the newest lines", () => navigate({}), { class: "link" }));
  } else {
    showProgress(`Live · ${shown} shown`);
  }
  updateChildren(getElement("results-footer"), lineCount === 0 && "Waiting for matching lines…",
    isFull && makeButton("Stop Live to see older lines", () => navigate({ isLive: false })));
}

/**
 * @param {Search} search
 * @param {string | null} cursor
 * @returns {Promise<LiveUpdate>}
 */
async function fetchNewLines(search, cursor) {
  const { form: { query }, range, signal } = search;
  const position = cursor === null ? { history: MAX_ROW_COUNT, start: formatRfc3339(range.startMs) } : { cursor };
  const page = await fetchLines("tail", { query, ...position, limit: MAX_ROW_COUNT, wait: "2s" }, signal);
  // A backlog of more than a list would only pass through it, and may grow faster than the page can show it.
  if (cursor !== null && page.has_more && page.lines.length === MAX_ROW_COUNT) return fetchNewLines(search, null);
  return { ...page, replacesList: cursor === null };
}

/**
 * A tail's cursor needs every shard, so a partial search reads the newest available lines afresh each time.
 * @param {Search} search
 * @returns {Promise<LiveUpdate>}
 */
async function fetchAvailableLines(search) {
  const range = getRangeParameters(search.getCurrentRange());
  const page = await fetchLines("query", { ...search.form, ...range, limit: MAX_ROW_COUNT }, search.signal);
  return { ...page, lines: page.lines.reverse(), replacesList: true };
}

/**
 * Runs until the search is aborted or the node refuses the query.
 * @param {Search} search
 */
export async function followLines(search) {
  const { state: { allowsPartial }, rowOptions, signal } = search;
  const list = getElement("lines");
  /** @type {string | null} */
  let cursor = null;
  /** @type {import("./log_line.js").LogLine[]} The oldest is first. */
  let lines = [];
  let hasFailed = false;
  setPaused(false);
  pauseButton.hidden = false;
  for (;;) {
    try {
      /** @type {LiveUpdate} */
      const page = await (allowsPartial ? fetchAvailableLines(search) : fetchNewLines(search, cursor));
      if (hasFailed) clearNotice();
      search.reportCoverage(page);
      hasFailed = false;
      if (await waitWhilePaused(signal)) continue; // The page is outdated.
      search.clearMissingShards();
      search.reportCoverage(page);
      cursor = page.next_cursor;
      lines = [...(page.replacesList ? [] : lines), ...page.lines].slice(-MAX_ROW_COUNT);
      if (page.replacesList) setChildren(list);
      list.prepend(...page.lines.map((line) => makeLineRow(line, rowOptions)).reverse());
      while (list.childElementCount > MAX_ROW_COUNT) list.lastElementChild?.remove();
      if (page.lines.length > 0) fitColumns(getElement("scroller"));
      showLineCount(search, lines.length, page.has_more ?? false);
      search.reportLiveLines(lines, lines.length < MAX_ROW_COUNT && !page.has_more && !isEveryShardMissing(page));
      if (lines.length === 0 && page.missing_shards?.length) showEmptyState(search, "No matching lines", page);
      await waitForNextPoll(allowsPartial ? PARTIAL_POLL_INTERVAL_MS : POLL_INTERVAL_MS);
    } catch (error) {
      if (!(error instanceof ApiError && error.isTransient())) throw error;
      hasFailed = true;
      showProgress("Reconnecting…");
      showFailure(search, error, "Live is interrupted");
      await waitForNextPoll(RETRY_INTERVAL_MS);
    }
  }
}
