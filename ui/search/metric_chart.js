// The result of a metric query: a line for each series, and a table of their values.
import { callApi } from "../common/api.js";
import { getElement, makeElement, makeLegendEntry, makeSvgElement, makeTable, setChildren } from "../common/dom.js";
import { formatCount } from "../common/format.js";
import { formatDuration, formatShortTime, getRangeParameters } from "../common/time.js";
import { escapeText } from "./log_text.js";
import { getMinWindowMs, widenWindows } from "./logql.js";
import { chooseStepMs, showChart } from "./time_chart.js";

/** @import { TimeRange } from "../common/time.js" */
/**
 * @typedef {object} Series
 * @property {string} name
 * @property {string} style
 * @property {Map<number, number>} values By step index.
 * @property {number} minValue
 * @property {number} maxValue
 * @property {number} ageMs From the last sample to the end of the range.
 */

const PREFERRED_STEP_COUNT = 240;
const MAX_STEP_COUNT = 3000;
const MAX_SERIES_COUNT = 50;
const MAX_TOOLTIP_SERIES_COUNT = 10;
const VALUE_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 4 });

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
 */
function makeSeriesTable(series, ageSuffix) {
  const rows = series.toSorted((left, right) => Math.sign(left.ageMs) - Math.sign(right.ageMs))
    .map(({ name, style, values, minValue, maxValue, ageMs }) => {
      const [last, ...bounds] = [[...values.values()][values.size - 1], minValue, maxValue].map(VALUE_FORMAT.format);
      const lastCell = ageMs === 0 ? last
        : makeElement("span", { class: "muted" }, `${last} (${formatDuration(ageMs)} ${ageSuffix})`);
      return [makeLegendEntry({ style }, name), lastCell, ...bounds];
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
  const windowMs = Math.floor(getMinWindowMs(query));
  const widensWindows = range.endMs - range.startMs > MAX_STEP_COUNT * windowMs;
  const stepMs = widensWindows
    ? chooseStepMs(range, MAX_STEP_COUNT)
    : Math.min(chooseStepMs(range, PREFERRED_STEP_COUNT), windowMs);
  return { stepMs, widensWindows, query: widensWindows ? widenWindows(query, stepMs) : query };
}

/**
 * @param {import("./search.js").Search} search
 * @param {TimeRange} range
 * @returns {Promise<number>} The number of series.
 */
export async function showMetricChart(search, range) {
  const { stepMs, widensWindows, query } = planSteps(search.form.query, range);
  // The last step is at the end of the range, so that the newest lines count.
  const lastIndex = Math.floor((range.endMs - range.startMs) / stepMs);
  const startMs = range.endMs - lastIndex * stepMs;
  const getStepIndex = (/** @type {number} */ timeMs) => Math.round((timeMs - startMs) / stepMs);
  const getStepTime = (/** @type {number} */ index) => startMs + index * stepMs;
  const form = { ...search.form, query, ...getRangeParameters({ ...range, startMs }), step: `${stepMs}ms` };
  /** @type {import("./search.js").MetricResponse} */
  const response = await callApi("query", { form, signal: search.signal });
  search.reportMissingShards(response.missing_shards);

  const allSeries = response.series.map(({ labels, values: samples }) => {
    const values = new Map(samples.flatMap(([seconds, value]) =>
      (value === null ? [] : [/** @type {const} */ ([getStepIndex(seconds * 1000), value])])));
    return {
      name: formatLabels(labels), values,
      minValue: Math.min(...values.values()), maxValue: Math.max(...values.values()),
      ageMs: (lastIndex - Math.max(...values.keys())) * stepMs,
    };
  }).filter(({ values }) => values.size > 0).sort((left, right) => right.maxValue - left.maxValue);
  // Hues that are a golden angle apart stay distinct for any number of series.
  const series = allSeries.slice(0, MAX_SERIES_COUNT)
    .map((member, index) => ({ ...member, style: `--color: hsl(${210 + index * 137.5} 65% 55%)` }));

  setChildren(getElement("total"), `${formatCount(allSeries.length)} series`);
  setChildren(getElement("progress"), `Step ${formatDuration(stepMs)}`,
    widensWindows && makeElement("strong", {},
      ` · shorter ranges in the query were widened to [${formatDuration(stepMs)}], so that every line counts`),
    allSeries.length > series.length && ` · showing the ${series.length} series with the highest values`);
  setChildren(getElement("lines"),
    series.length > 0 && makeSeriesTable(series, typeof search.state.range === "string" ? "ago" : "before the end"));
  showChart({
    description: "Values of each series over time. Drag to zoom.",
    range,
    minValue: Math.min(0, ...series.map(({ minValue }) => minValue)),
    maxValue: Math.max(0, series[0]?.maxValue ?? 0),
    drawMarks: ({ getX, getY }) =>
      series.map((member) => drawSeries(member, (index, value) => `${getX(getStepTime(index))} ${getY(value)}`)),
    describeTime: (timeMs) => {
      const index = getStepIndex(timeMs);
      const entries = series.filter(({ values }) => values.has(index)).slice(0, MAX_TOOLTIP_SERIES_COUNT)
        .map(({ name, style, values }) =>
          makeLegendEntry({ style }, name, makeElement("b", {}, VALUE_FORMAT.format(values.get(index) ?? NaN))));
      return {
        range: { startMs: getStepTime(index - 1), endMs: getStepTime(index) },
        tooltip: [formatShortTime(getStepTime(index)), ...entries],
      };
    },
    onZoom: search.zoomToRange,
  });
  return allSeries.length;
}
