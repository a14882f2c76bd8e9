// Runs one search, and shows its results, its failure or its empty state.
import { ApiError, getErrorMessage, waitForNextPoll } from "../common/api.js";
import { getElement, makeButton, makeElement, setChildren } from "../common/dom.js";
import { clearNotice, showNotice } from "../common/notice.js";
import { parseDuration } from "../common/time.js";
import { openContextDialog } from "./context_dialog.js";
import { clearFields, fetchLabelNames, showFields } from "./field_panel.js";
import { showHistogram } from "./histogram.js";
import { showLinePages } from "./line_pages.js";
import { followLines } from "./live_tail.js";
import { addFilter, completeQuery, isLogQuery, isPlainText, makeAnyFieldQuery, makeHighlightPattern } from "./logql.js";
import { showMetricChart } from "./metric_chart.js";
import { resolveRange } from "./search_state.js";
import { clearChart } from "./time_chart.js";

/** @import { TimeRange } from "../common/time.js" */
/** @import { SearchState } from "./search_state.js" */
/** @typedef {(change: Partial<SearchState>) => void} Navigate */
/**
 * @typedef {object} MetricResponse
 * @property {{labels: Record<string, string>, values: [number, number | null][]}[]} series
 * @property {unknown[]} [missing_shards]
 */

const LIVE_CHART_INTERVAL_MS = 5000;
const WIDER_RANGES = ["1h", "24h", "7d", "30d"];

export class Search {
  #controller = new AbortController();
  #navigate;
  /** @type {Set<string>} */
  #missingShards = new Set();

  /**
   * @param {SearchState} state
   * @param {Navigate} navigate
   */
  constructor(state, navigate) {
    this.#navigate = navigate;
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

  async showResults() {
    const page = getElement("search-page");
    const isMetric = !isLogQuery(this.form.query);
    this.#clearResults();
    page.classList.toggle("metric", isMetric);
    page.setAttribute("aria-busy", String(!this.state.isLive));
    setChildren(getElement("progress"), "Searching…");
    if (this.state.allowsPartial) this.reportMissingShards([]);
    try {
      await (isMetric ? this.#showMetricResults() : this.#showLogResults());
      if (this.signal.aborted) return;
    } catch (error) {
      if (this.signal.aborted) return;
      this.abortRequests();
      this.#clearResults();
      this.#showFailure(error);
    }
    page.setAttribute("aria-busy", "false");
  }

  /** @param {unknown[] | undefined} shards Undefined unless the search allows partial results. */
  reportMissingShards(shards) {
    if (!shards) return;
    for (const shard of shards) this.#missingShards.add(JSON.stringify(shard));
    const missing = this.#missingShards.size > 0 ? `Missing shards: ${[...this.#missingShards].join(", ")}. ` : "";
    showNotice("warning", "These results may be incomplete",
      makeElement("span", {}, `${missing}Replicas were not checked for the newest lines.`),
      makeButton("Require complete results", () => this.#navigate({ allowsPartial: false })));
  }

  #clearResults() {
    for (const id of ["total", "legend", "progress", "lines", "results-footer"]) setChildren(getElement(id));
    clearNotice();
    clearChart();
    clearFields();
  }

  /** @param {(range: TimeRange) => Promise<void>} showRange Runs once, or periodically in a live search. */
  async #refreshChart(showRange) {
    for (let range = this.range; !this.signal.aborted; range = resolveRange(this.state.range)) {
      await showRange(range);
      if (!this.state.isLive) return;
      await waitForNextPoll(LIVE_CHART_INTERVAL_MS);
    }
  }

  #showMetricResults() {
    return this.#refreshChart(async (range) => {
      if ((await showMetricChart(this, range)) > 0) setChildren(getElement("results-footer"));
      else this.#showEmptyState("No series in this time range");
    });
  }

  async #showLogResults() {
    // The lines are requested first, because a browser opens only six connections to a node.
    const lineCount = this.state.isLive ? followLines(this) : showLinePages(this);
    const panels = Promise.all([this.#showVolume(), showFields(this)]);
    if ((await lineCount) === 0) this.#showEmptyState("No matching lines in this time range");
    await panels;
  }

  // Counting reads the whole range, so it can exceed a limit that the first page of lines does not.
  #showVolume() {
    return this.#refreshChart((range) => showHistogram(this, range).catch((error) => {
      if (this.signal.aborted) return;
      clearChart();
      setChildren(getElement("total"), "Line counts are unavailable");
      setChildren(getElement("legend"), makeElement("span", { class: "error-text" }, getErrorMessage(error)));
    }));
  }

  // A pasted id is usually in a field, but a line filter reads only the message.
  async #searchFieldValues() {
    try {
      const labels = await fetchLabelNames(this, "{}");
      this.#navigate({ query: makeAnyFieldQuery(labels.length > 0 ? labels : ["service"], this.state.query.trim()) });
    } catch (error) {
      if (!this.signal.aborted) this.#showFailure(error);
    }
  }

  /** @param {string} title */
  #showEmptyState(title) {
    const widerRange = WIDER_RANGES.find((since) => parseDuration(since) > this.range.endMs - this.range.startMs);
    const hasFilters = this.form.query !== "{}";
    setChildren(getElement("results-footer"), makeElement("div", { class: "empty-state" },
      makeElement("h2", {}, title),
      !hasFilters && makeElement("p", {}, "To store a line, run ",
        makeElement("code", {}, `echo hello | wintrail insert --url ${location.origin}`)),
      isPlainText(this.state.query) && makeButton("Search fields instead of messages", () => this.#searchFieldValues()),
      widerRange && makeButton(`Search the last ${widerRange}`, () => this.#navigate({ range: widerRange })),
      hasFilters && makeButton("Clear the query", () => this.#navigate({ query: "" }))));
  }

  /** @param {unknown} error */
  #showFailure(error) {
    const message = makeElement("span", {}, getErrorMessage(error));
    if (!(error instanceof ApiError && error.status === 400)) {
      const allowsFallback = error instanceof ApiError && error.status === 503 && !this.state.allowsPartial;
      return showNotice("error", "The search failed", message, makeButton("Retry", () => this.#navigate({})),
        allowsFallback && makeButton("Search what is available", () => this.#navigate({ allowsPartial: true })),
        makeElement("a", { href: "cluster.html" }, "Cluster status"));
    }
    const position = /line (\d+), column (\d+)/.exec(error.message);
    const title = error.code === "limit_exceeded" ? "The query exceeds a limit" : "The query is invalid";
    showNotice("error", title, message, position && this.#markQuery(Number(position[1]), Number(position[2])));
  }

  /**
   * @param {number} lineNumber From 1.
   * @param {number} column From 1, in bytes of UTF-8.
   */
  #markQuery(lineNumber, column) {
    const line = this.form.query.split("\n")[lineNumber - 1] ?? "";
    const prefix = new TextDecoder().decode(new TextEncoder().encode(line).subarray(0, column - 1));
    return makeElement("pre", {}, prefix, makeElement("mark", {}, line.slice(prefix.length) || " "));
  }
}
