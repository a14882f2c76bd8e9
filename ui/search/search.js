// Runs one search, and shows its results.
import { ApiError, getErrorMessage, waitForNextPoll } from "../common/api.js";
import { getNowMs } from "../common/clock.js";
import { getElement, makeButton, makeElement, setChildren } from "../common/dom.js";
import { clearNotice, showNotice } from "../common/notice.js";
import { formatRfc3339 } from "../common/time.js";
import { openContextDialog } from "./context_dialog.js";
import { showEmptyState, showFailure, showInputHint, showUnreadLinesTitle } from "./explanations.js";
import { clearFields, showFields } from "./field_panel.js";
import { showHistogram, showListTotals } from "./histogram.js";
import { showColumnHeadings } from "./line_columns.js";
import { showLinePages } from "./line_pages.js";
import { updateLineRow } from "./line_row.js";
import { followLines } from "./live_tail.js";
import { fetchLines, resolveField } from "./log_line.js";
import { addFieldFilter, addFilter, isLogQuery, makeHighlightPattern } from "./logql.js";
import { showMetricChart } from "./metric_chart.js";
import { showChanges, showPatterns } from "./pattern_views.js";
import { completeQuery, isPlainText, transformLogQuery } from "./query_input.js";
import { CLOCK_SKEW_ALLOWANCE_MS, resolveRange } from "./search_state.js";
import { clearChart } from "./time_chart.js";

/** @import { TimeRange } from "../common/time.js" */
/** @import { SearchState } from "./search_state.js" */
/** @typedef {(change: Partial<SearchState>) => void} Navigate */
/**
 * @typedef {object} Coverage
 * @property {Record<string, unknown>} positions By shard, for those that were read.
 * @property {number[]} [missing_shards] Absent unless the search allows partial results.
 */
/**
 * @typedef {Coverage & {series: {labels: Record<string, string>, values: [number, number | null][]}[]}} MetricResponse
 */

const LIVE_REFRESH_INTERVAL_MS = 5000;
// Lines that are on their way to the node are seldom older than this.
const RECENT_RANGE_MS = 10_000;
const SHOW_VIEW = { lines: showLinePages, patterns: showPatterns, changes: showChanges };

/** @param {number[]} shards */
function describeMissingShards(shards) {
  if (shards.length <= 1) return shards.map((shard) => `Shard ${shard} is missing. `).join("");
  const names = shards.toSorted((left, right) => left - right).map(String);
  return `Shards ${new Intl.ListFormat("en-GB").format(names)} are missing. `;
}

export class Search {
  #controller = new AbortController();
  /** @type {Set<number>} */
  #missingShards = new Set();
  /** @type {import("./log_line.js").LogLine[]} The list of a live search. */
  #liveLines = [];
  /** Whether the totals count the list of a live search, because that holds all of its lines. */
  hasListTotals = false;
  /** Whether a shard has answered any request. It can count tiered lines that it cannot read. */
  hasShardAnswer = false;

  /**
   * @param {SearchState} state
   * @param {Navigate} navigate
   */
  constructor(state, navigate) {
    this.navigate = navigate;
    this.state = state;
    this.range = resolveRange(state.range);
    this.signal = this.#controller.signal;
    const query = completeQuery(state.query);
    /** The parameters that every request of this search has. */
    this.form = { query, allow_partial: state.allowsPartial, allow_stale: state.allowsPartial };
    this.zoomToRange = (/** @type {TimeRange} */ range) => navigate({ range, isLive: false });
    const changeQuery = (/** @type {(query: string) => string} */ transform) =>
      navigate({ query: transformLogQuery(state.query, transform) });
    /** @type {import("./line_row.js").FieldActions} */
    this.fieldActions = {
      addFilter: (label, operator, value) => changeQuery((text) => addFilter(text, label, operator, value)),
      addFieldFilter: (line, field, operator) => resolveField(line, field, this).then(
        (resolvedField) => changeQuery((text) => addFieldFilter(text, resolvedField, operator)),
        (error) => this.signal.aborted || showFailure(this, error)),
      toggleColumn: (label) => navigate({
        columns: state.columns.includes(label)
          ? state.columns.filter((name) => name !== label)
          : [...state.columns, label],
      }),
    };
    /** @type {import("./line_row.js").RowOptions} */
    this.rowOptions = {
      columns: state.columns,
      highlightPattern: makeHighlightPattern(query),
      fieldActions: this.fieldActions,
      showContext: (line, duplicateIndex) => openContextDialog(line, duplicateIndex, this),
    };
  }

  abortRequests() {
    this.#controller.abort();
  }

  discardResults() {
    this.abortRequests();
    this.#clearResults();
    getElement("search-page").setAttribute("aria-busy", "false");
  }

  /** The range of a live search ends now. */
  getCurrentRange() {
    const { isLive, range } = this.state;
    if (!isLive) return this.range;
    const { startMs, endMs } = resolveRange(range);
    const lookaheadMs = isLogQuery(this.form.query) ? CLOCK_SKEW_ALLOWANCE_MS : 0;
    return { startMs, endMs: Math.max(endMs, getNowMs() + lookaheadMs) };
  }

  /** A fixed range that has the lines of this search, and none that are logged later. */
  getShownRange() {
    if (!this.state.isLive) return this.range;
    const { startMs, endMs } = resolveRange(this.state.range);
    const timesMs = this.#liveLines.map(({ timestamp }) => Date.parse(timestamp));
    if (timesMs.length === 0) return { startMs, endMs: Math.max(endMs, getNowMs()) };
    return { startMs: Math.min(startMs, ...timesMs), endMs: Math.max(...timesMs) + 1 };
  }

  /**
   * @param {import("./log_line.js").LogLine[]} lines The list of a live search.
   * @param {boolean} isComplete
   */
  reportLiveLines(lines, isComplete) {
    this.#liveLines = lines;
    // The node's count is up to LIVE_REFRESH_INTERVAL_MS older than the list.
    if (isComplete || this.hasListTotals) showListTotals(this, lines, isComplete);
    this.hasListTotals = isComplete;
  }

  /** @param {string[]} columns */
  showColumns(columns) {
    this.state.columns = this.rowOptions.columns = columns;
    for (const row of getElement("lines").querySelectorAll(":scope > .line")) updateLineRow(row, this.rowOptions);
    showColumnHeadings(this);
  }

  async showResults() {
    const page = getElement("search-page");
    const isMetric = !isLogQuery(this.form.query);
    this.#clearResults();
    page.classList.toggle("metric", isMetric);
    page.setAttribute("aria-busy", String(!this.state.isLive));
    setChildren(getElement("progress"), "Searching…");
    showInputHint(this);
    showColumnHeadings(this);
    if (this.state.allowsPartial) this.reportCoverage({ positions: {}, missing_shards: [] });
    try {
      await (isMetric ? this.#showMetricResults() : this.#showLogResults());
      if (this.signal.aborted) return;
    } catch (error) {
      if (this.signal.aborted) return;
      this.discardResults();
      showFailure(this, error);
    }
    page.setAttribute("aria-busy", "false");
  }

  /** @param {Coverage} coverage */
  reportCoverage({ positions, missing_shards: shards }) {
    if (!shards) return;
    this.hasShardAnswer ||= Object.keys(positions).length > 0;
    if (this.hasShardAnswer) showUnreadLinesTitle();
    for (const shard of shards) this.#missingShards.add(shard);
    const missing = describeMissingShards([...this.#missingShards]);
    showNotice("warning", "These results may be incomplete",
      makeElement("span", {}, `${missing}Replicas were not checked for the newest lines.`),
      makeButton("Require complete results", () => this.navigate({ allowsPartial: false })));
  }

  /** For a live search whose list is replaced, so that the notice drops the shards that have returned. */
  clearMissingShards() {
    this.#missingShards.clear();
    this.hasShardAnswer = false;
  }

  #clearResults() {
    for (const id of ["hint", "total", "legend", "progress", "lines", "results-footer"]) setChildren(getElement(id));
    getElement("pause").hidden = true;
    clearNotice();
    clearChart();
    clearFields();
  }

  /** @param {(range: TimeRange) => Promise<void>} showRange Runs once, or periodically in a live search. */
  async #refreshPanel(showRange) {
    while (!this.signal.aborted) {
      await showRange(this.getCurrentRange());
      if (!this.state.isLive) return;
      await waitForNextPoll(LIVE_REFRESH_INTERVAL_MS);
    }
  }

  #showMetricResults() {
    let hasFailed = false;
    return this.#refreshPanel(async (range) => {
      try {
        const { seriesCount, coverage } = await showMetricChart(this, range);
        if (hasFailed) clearNotice();
        hasFailed = false;
        this.clearMissingShards();
        this.reportCoverage(coverage);
        if (seriesCount > 0) setChildren(getElement("results-footer"));
        else showEmptyState(this, "No series in this time range", coverage);
      } catch (error) {
        if (!(this.state.isLive && error instanceof ApiError && error.isTransient())) throw error;
        hasFailed = true;
        setChildren(getElement("progress"), "Reconnecting…");
        showFailure(this, error, "Live is interrupted");
      }
    });
  }

  /**
   * Ends a relative range with its newest line, which may be ahead of the clock. So under traffic the list, the counts
   * and a link all have the same lines, although they are read at different times.
   */
  async #pinRange() {
    const [startMs, endMs] = [this.range.startMs - 1000, this.range.endMs - 1000]; // resolveRange rounds up.
    const start = formatRfc3339(Math.max(startMs, endMs - RECENT_RANGE_MS));
    const end = formatRfc3339(this.range.endMs + CLOCK_SKEW_ALLOWANCE_MS);
    const { lines: [newestLine] } = await fetchLines("query", { ...this.form, start, end, limit: 1 }, this.signal);
    this.range = { startMs, endMs: newestLine ? Date.parse(newestLine.timestamp) + 1 : endMs };
  }

  async #showLogResults() {
    const { range, isLive, view } = this.state;
    if (typeof range === "string" && !isLive) await this.#pinRange();
    // The lines are requested first, because a browser opens only six connections to a node.
    const firstPage = isLive ? followLines(this) : SHOW_VIEW[view](this);
    const panels = Promise.all([this.#showVolume(), this.#refreshPanel((shown) => showFields(this, shown))]);
    const emptyTitle = isPlainText(this.state.query) ? "No line has this text" : "No matching lines";
    const page = await firstPage;
    if (page && page.lines.length === 0) showEmptyState(this, `${emptyTitle} in this time range`, page);
    await panels;
  }

  // Counting reads the whole range, so it can exceed a limit that the first page of lines does not.
  #showVolume() {
    return this.#refreshPanel((range) => showHistogram(this, range).catch((error) => {
      if (this.signal.aborted) return;
      clearChart();
      setChildren(getElement("total"), "Line counts are unavailable");
      setChildren(getElement("legend"), makeElement("span", { class: "error-text" }, getErrorMessage(error)));
    }));
  }
}
