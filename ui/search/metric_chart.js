// The result of a metric query: a line for each series, and a table of their values.
import { callApi } from "../common/api.js";
import { getElement, makeElement, makeLegendEntry, makeSvgElement, makeTable, setChildren } from "../common/dom.js";
import { formatCount } from "../common/format.js";
import { formatDuration, formatShortTime, getRangeParameters } from "../common/time.js";
import { escapeText } from "./log_text.js";
import { chooseStepMs, showChart } from "./time_chart.js";

/**
 * The keys of `values` are step indexes.
 * @typedef {{name: string, style: string, values: Map<number, number>, maxValue: number}} Series
 */

const MAX_STEP_COUNT = 240;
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

/** @param {Series[]} series */
function makeSeriesTable(series) {
  return makeTable(["Series", "Last sample", "Minimum", "Maximum"], series.map(({ name, style, values, maxValue }) => {
    const numbers = [...values.values()];
    const statistics = [numbers[numbers.length - 1], Math.min(...numbers), maxValue];
    return [makeLegendEntry({ style }, name), ...statistics.map((value) => VALUE_FORMAT.format(value))];
  }), [1, 2, 3]);
}

/**
 * @param {import("./search.js").Search} search
 * @param {import("../common/time.js").TimeRange} range
 * @returns {Promise<number>} The number of series.
 */
export async function showMetricChart(search, range) {
  const stepMs = chooseStepMs(range, MAX_STEP_COUNT);
  const getStepIndex = (/** @type {number} */ timeMs) => Math.round((timeMs - range.startMs) / stepMs);
  const getStepTime = (/** @type {number} */ index) => range.startMs + index * stepMs;
  /** @type {import("./search.js").MetricResponse} */
  const response = await callApi("query",
    { form: { ...search.form, ...getRangeParameters(range), step: `${stepMs}ms` }, signal: search.signal });
  search.reportMissingShards(response.missing_shards);

  const allSeries = response.series.map(({ labels, values: samples }) => {
    const values = new Map(samples.flatMap(([seconds, value]) =>
      (value === null ? [] : [/** @type {const} */ ([getStepIndex(seconds * 1000), value])])));
    return { name: formatLabels(labels), values, maxValue: Math.max(...values.values()) };
  }).filter(({ values }) => values.size > 0).sort((left, right) => right.maxValue - left.maxValue);
  // Hues that are a golden angle apart stay distinct for any number of series.
  const series = allSeries.slice(0, MAX_SERIES_COUNT)
    .map((member, index) => ({ ...member, style: `--color: hsl(${210 + index * 137.5} 65% 55%)` }));

  setChildren(getElement("total"), `${formatCount(allSeries.length)} series`);
  setChildren(getElement("progress"), `Step ${formatDuration(stepMs)}`,
    allSeries.length > series.length && ` · showing the ${series.length} series with the highest values`);
  setChildren(getElement("lines"), series.length > 0 && makeSeriesTable(series));
  showChart({
    description: "Values of each series over time. Drag to zoom.",
    range,
    minValue: Math.min(0, ...series.flatMap(({ values }) => [...values.values()])),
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
