// Runs one search, and shows its results.
import { ApiError, getErrorMessage, waitForNextPoll } from "../common/api.js";
import { getElement, makeButton, makeElement, setChildren } from "../common/dom.js";
import { clearNotice, showNotice } from "../common/notice.js";
import { openContextDialog } from "./context_dialog.js";
import { showEmptyState, showFailure, showInputHint } from "./explanations.js";
import { clearFields, showFields } from "./field_panel.js";
import { showHistogram } from "./histogram.js";
import { showColumnHeadings } from "./line_columns.js";
import { showLinePages } from "./line_pages.js";
import { updateLineRow } from "./line_row.js";
import { followLines } from "./live_tail.js";
import { resolveField } from "./log_line.js";
import { addFieldFilter, addFilter, isLogQuery, makeHighlightPattern } from "./logql.js";
import { showMetricChart } from "./metric_chart.js";
import { completeQuery, isPlainText } from "./query_input.js";
import { resolveRange } from "./search_state.js";
import { clearChart } from "./time_chart.js";

/** @import { TimeRange } from "../common/time.js" */
/** @import { SearchState } from "./search_state.js" */
/** @typedef {(change: Partial<SearchState>) => void} Navigate */
/**
 * @typedef {object} Coverage
 * @property {Record<string, unknown>} positions By shard, for those that were read.
 * @property {unknown[]} [missing_shards] Absent unless the search allows partial results.
 */
/**
 * @typedef {Coverage & {series: {labels: Record<string, string>, values: [number, number | null][]}[]}} MetricResponse
 */

const LIVE_REFRESH_INTERVAL_MS = 5000;

export class Search {
  #controller = new AbortController();
  /** @type {Set<string>} */
  #missingShards = new Set();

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
    /** @type {import("./line_row.js").FieldActions} */
    this.fieldActions = {
      addFilter: (label, operator, value) => navigate({ query: addFilter(query, label, operator, value) }),
      addFieldFilter: (line, field, operator) => resolveField(line, field, this).then(
        (resolvedField) => navigate({ query: addFieldFilter(query, resolvedField, operator) }),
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
    return resolveRange(typeof range === "string" ? range : { ...range, endMs: Math.max(range.endMs, Date.now()) });
  }

  /** @param {string[]} columns */
  showColumns(columns) {
    this.state.columns = this.rowOptions.columns = columns;
    for (const row of getElement("lines").children) updateLineRow(row, this.rowOptions);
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
  reportCoverage({ missing_shards: shards }) {
    if (!shards) return;
    for (const shard of shards) this.#missingShards.add(JSON.stringify(shard));
    const missing = this.#missingShards.size > 0 ? `Missing shards: ${[...this.#missingShards].join(", ")}. ` : "";
    showNotice("warning", "These results may be incomplete",
      makeElement("span", {}, `${missing}Replicas were not checked for the newest lines.`),
      makeButton("Require complete results", () => this.navigate({ allowsPartial: false })));
  }

  /** For a live search whose list is replaced, so that the notice drops the shards that have returned. */
  clearMissingShards() {
    this.#missingShards.clear();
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

  async #showLogResults() {
    // The lines are requested first, because a browser opens only six connections to a node.
    const firstPage = this.state.isLive ? followLines(this) : showLinePages(this);
    const panels = Promise.all([this.#showVolume(), this.#refreshPanel((range) => showFields(this, range))]);
    const emptyTitle = isPlainText(this.state.query) ? "No line has this text" : "No matching lines";
    const page = await firstPage;
    if (page?.lines.length === 0) showEmptyState(this, `${emptyTitle} in this time range`, page);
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
