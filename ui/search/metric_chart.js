// The result of a metric query: a line for each series, and a table of their values.
import { ApiError, callApi } from "../common/api.js";
import { getElement, makeElement, makeLegendEntry, makeSvgElement, makeTable, setChildren } from "../common/dom.js";
import { formatCount, formatQuantity } from "../common/format.js";
import { formatDuration, formatEvaluationTime, formatExactDuration, formatShortTime } from "../common/time.js";
import { ERROR_POSITION, isEveryShardMissing } from "./explanations.js";
import { escapeText } from "./log_text.js";
import { canShrinkWindow, isZeroWithoutLines, listWindowsMs, mapWindows } from "./logql.js";
import { chooseStepMs, showChart } from "./time_chart.js";

/** @import { TimeRange } from "../common/time.js" */
/** @import { Coverage, MetricResponse, Search } from "./search.js" */
/**
 * @typedef {object} Series
 * @property {string} name
 * @property {string} style
 * @property {Map<number, number>} values By step index.
 * @property {number} minValue
 * @property {number} maxValue
 * @property {boolean} hasGaps Some steps have no sample.
 * @property {number} ageMs From the last sample to the end of the range.
 */

const PREFERRED_STEP_COUNT = 240;
const MAX_STEP_COUNT = 3000;
const MAX_SERIES_COUNT = 50;
const MAX_TOOLTIP_SERIES_COUNT = 10;
const VALUE_FORMAT = new Intl.NumberFormat("en-US",
  { maximumFractionDigits: 4, maximumSignificantDigits: 3, roundingPriority: "morePrecision" });

/** @param {Record<string, string>} labels */
function formatLabels(labels) {
  const pairs = Object.entries(labels).map(([name, value]) => `${name}=${JSON.stringify(value)}`);
  return escapeText(`{${pairs.join(", ")}}`, 300);
}

/**
 * A gap between samples breaks the line. "h0" draws a dot for a sample without neighbours.
 * @param {Series} series
 * @param {(index: number, value: number) => string} formatPoint
 */
function drawSeries({ values, style }, formatPoint) {
  const commands = [...values].map(([index, value]) =>
    (values.has(index - 1) ? `L${formatPoint(index, value)}` : `M${formatPoint(index, value)}h0`));
  return makeSvgElement("path", { d: commands.join(""), style });
}

/**
 * Series that have ended come last, with their age.
 * @param {Series[]} series
 * @param {string} ageSuffix
 * @param {boolean} isGapZero Whether a step without a sample has the value 0, rather than an unknown one.
 */
function makeSeriesTable(series, ageSuffix, isGapZero) {
  const rows = series.toSorted((left, right) => Math.sign(left.ageMs) - Math.sign(right.ageMs))
    .map(({ name, style, values, minValue, maxValue, hasGaps, ageMs }) => {
      const [last, min, max] = [[...values.values()][values.size - 1], minValue, maxValue].map(VALUE_FORMAT.format);
      const minWithGaps = isGapZero ? "0"
        : makeElement("span", { title: `Some steps have no value. The lowest sample is ${min}.` }, "–");
      const lastCell = ageMs === 0 ? last
        : makeElement("span", { class: "muted" }, `${last} (${formatDuration(ageMs)} ${ageSuffix})`);
      return [makeLegendEntry({ style }, name), lastCell, hasGaps ? minWithGaps : min, max];
    });
  return makeTable(["Series", "Last sample", "Minimum", "Maximum"], rows, [1, 2, 3]);
}

/**
 * A step that is longer than a window would skip the lines between two windows. So the step shrinks to the shortest
 * window, or, if that takes too many steps, the windows grow to the step.
 * @param {string} query
 * @param {TimeRange} range
 */
function planSteps(query, range) {
  const windowMs = Math.floor(Math.min(...listWindowsMs(query)));
  const widensWindows = range.endMs - range.startMs > MAX_STEP_COUNT * windowMs;
  const stepMs = widensWindows
    ? chooseStepMs(range, MAX_STEP_COUNT)
    : Math.min(chooseStepMs(range, PREFERRED_STEP_COUNT), windowMs);
  return { stepMs, widensWindows, query: widensWindows ? mapWindows(query, (ms) => Math.max(ms, stepMs)) : query };
}

/**
 * Evaluates `query` at the end of each step, the last of which ends with `range`. So the first step may be shorter,
 * and windows of one step then shrink with it if they can, to count no line from before `range`.
 * @param {Search} search
 * @param {string} query
 * @param {TimeRange} range
 * @param {number} stepMs
 * @returns {Promise<MetricResponse & {firstEndMs: number, lookbackMs: number}>} The first sample's longest window
 *   begins `lookbackMs` before `range`.
 */
async function fetchSamples({ form, signal }, query, range, stepMs) {
  const firstStepMs = (range.endMs - range.startMs) % stepMs || stepMs;
  const firstEndMs = range.startMs + firstStepMs;
  const maxWindowMs = Math.max(...listWindowsMs(query));
  const shrinksWindows = firstStepMs < stepMs && maxWindowMs === stepMs && canShrinkWindow(query);
  /** @type {(text: string, startMs: number, endMs: number) => Promise<MetricResponse> | []} */
  const evaluateQuery = (text, startMs, endMs) => (startMs > endMs ? [] : callApi("query", {
    form: {
      ...form, query: text, start: formatEvaluationTime(startMs), end: formatEvaluationTime(endMs), step: `${stepMs}ms`,
    },
    signal,
  }));
  const responses = await Promise.all([
    shrinksWindows ? evaluateQuery(mapWindows(query, () => firstStepMs), firstEndMs, firstEndMs) : [],
    evaluateQuery(query, firstEndMs + (shrinksWindows ? stepMs : 0), range.endMs),
  ].flat());
  const seriesByLabels = Map.groupBy(responses.flatMap(({ series }) => series), ({ labels }) => JSON.stringify(labels));
  return {
    series: [...seriesByLabels.values()].map((pieces) =>
      ({ labels: pieces[0].labels, values: pieces.flatMap(({ values }) => values) })),
    positions: Object.assign({}, ...responses.map(({ positions }) => positions)),
    missing_shards: form.allow_partial ? responses.flatMap((response) => response.missing_shards ?? []) : undefined,
    firstEndMs,
    lookbackMs: shrinksWindows ? 0 : Math.ceil(maxWindowMs - firstStepMs),
  };
}

/**
 * The position of a syntax error refers to the query with changed windows, so the node is given the original one too.
 * @param {Search} search
 * @param {unknown} error
 * @returns {Promise<never>}
 */
async function rethrowForOriginalQuery({ form, signal }, error) {
  if (error instanceof ApiError && ERROR_POSITION.test(error.message)) {
    await callApi("query", { form: { ...form, time: formatEvaluationTime(1) }, signal });
  }
  throw error;
}

/**
 * @param {Search} search
 * @param {TimeRange} range
 * @returns {Promise<{seriesCount: number, coverage: Coverage}>}
 */
export async function showMetricChart(search, range) {
  const { stepMs, widensWindows, query } = planSteps(search.form.query, range);
  const { firstEndMs, lookbackMs, ...response } = await fetchSamples(search, query, range, stepMs)
    .catch((error) => rethrowForOriginalQuery(search, error));
  const getStepIndex = (/** @type {number} */ timeMs) => Math.round((timeMs - firstEndMs) / stepMs);
  const getStepTime = (/** @type {number} */ index) => firstEndMs + index * stepMs;
  const lastIndex = getStepIndex(range.endMs);
  const nonFiniteCount = response.series.flatMap(({ values }) => values).filter(([, value]) => value === null).length;

  const allSeries = response.series.map(({ labels, values: samples }) => {
    const values = new Map(samples.flatMap(([seconds, value]) =>
      (value === null ? [] : [/** @type {const} */ ([getStepIndex(seconds * 1000), value])])));
    return {
      name: formatLabels(labels), values,
      minValue: Math.min(...values.values()), maxValue: Math.max(...values.values()),
      hasGaps: values.size <= lastIndex,
      ageMs: (lastIndex - Math.max(...values.keys())) * stepMs,
    };
  }).filter(({ values }) => values.size > 0).sort((left, right) => right.maxValue - left.maxValue);
  // Hues that are a golden angle apart stay distinct for any number of series.
  const series = allSeries.slice(0, MAX_SERIES_COUNT)
    .map((member, index) => ({ ...member, style: `--color: hsl(${210 + index * 137.5} 65% 55%)` }));

  setChildren(getElement("total"), !isEveryShardMissing(response) && `${formatCount(allSeries.length)} series`);
  setChildren(getElement("progress"), `Step ${formatExactDuration(stepMs)}`,
    widensWindows && makeElement("strong", {},
      ` · shorter ranges in the query were widened to [${formatExactDuration(stepMs)}], so that every line counts`),
    nonFiniteCount > 0 && makeElement("strong", {}, ` · omitted ${formatQuantity(nonFiniteCount, "sample")} ` +
      "whose value is NaN or infinite"),
    allSeries.length > series.length && ` · showing the ${series.length} series with the highest values`);
  setChildren(getElement("legend"), lookbackMs > 0 && makeElement("span", { class: "muted" },
    `Each sample covers the query's range before it, so the first ones reach back to ` +
      formatShortTime(range.startMs - lookbackMs)));
  const ageSuffix = typeof search.state.range === "string" ? "ago" : "before the end";
  setChildren(getElement("lines"), series.length > 0 && makeSeriesTable(series, ageSuffix, isZeroWithoutLines(query)));
  showChart({
    description: "Values of each series over time. Drag to zoom.",
    range,
    minValue: Math.min(0, ...series.map(({ minValue }) => minValue)),
    maxValue: Math.max(0, series[0]?.maxValue ?? 0),
    drawMarks: ({ getX, getY }) =>
      series.map((member) => drawSeries(member, (index, value) => `${getX(getStepTime(index))} ${getY(value)}`)),
    describeTime: (timeMs) => {
      const index = Math.max(getStepIndex(timeMs), 0);
      const sampledSeries = series.filter(({ values }) => values.has(index));
      const entries = sampledSeries.slice(0, MAX_TOOLTIP_SERIES_COUNT)
        .map(({ name, style, values }) =>
          makeLegendEntry({ style }, name, makeElement("b", {}, VALUE_FORMAT.format(values.get(index) ?? NaN))));
      const omittedCount = sampledSeries.length - entries.length;
      return {
        range: { startMs: Math.max(getStepTime(index - 1), range.startMs), endMs: getStepTime(index) },
        tooltip: [formatShortTime(getStepTime(index)), ...entries, omittedCount > 0 && `and ${omittedCount} more`],
      };
    },
    onZoom: search.zoomToRange,
  });
  return { seriesCount: allSeries.length, coverage: response };
}
