// Line counts by level over time. The buckets cover exactly the range of the search, so their sum is its line count.
import { callApi } from "../common/api.js";
import { getElement, makeButton, makeElement, makeLegendEntry, makeSvgElement, updateChildren } from "../common/dom.js";
import { formatCount, formatQuantity } from "../common/format.js";
import { formatEvaluationTime, formatShortTime } from "../common/time.js";
import { isEveryShardMissing } from "./explanations.js";
import { getLevelStyle, LEVELS } from "./log_line.js";
import { makeCountQuery } from "./logql.js";
import { chooseStepMs, listStepTimes, showChart } from "./time_chart.js";

/** @import { TimeRange } from "../common/time.js" */
/** @import { MetricResponse, Search } from "./search.js" */
/** @typedef {{counts: Record<string, number>}} LevelCounts */
/** @typedef {TimeRange & LevelCounts} Bucket */

const MAX_BUCKET_COUNT = 150;
// From the axis upwards, so that errors share a baseline.
const STACK_ORDER = [...LEVELS, "other"];

/**
 * @param {Bucket[]} buckets Adjacent, and of equal length.
 * @param {Search} search
 */
async function fillBuckets(buckets, search) {
  if (buckets.length === 0) return;
  const lengthMs = buckets[0].endMs - buckets[0].startMs;
  const form = {
    ...search.form,
    query: makeCountQuery(search.form.query, lengthMs),
    start: formatEvaluationTime(buckets[0].endMs),
    end: formatEvaluationTime(buckets[buckets.length - 1].endMs),
    step: `${lengthMs}ms`,
  };
  /** @type {MetricResponse} */
  const response = await callApi("query", { form, signal: search.signal });
  search.reportCoverage(response);
  if (isEveryShardMissing(response)) throw new Error("every shard of this search is unavailable");
  for (const { labels, values } of response.series) {
    const level = getLevelStyle(labels.level);
    for (const [seconds, count] of values) {
      const { counts } = buckets[Math.round((seconds * 1000 - buckets[0].endMs) / lengthMs)];
      counts[level] = (counts[level] ?? 0) + (count ?? 0);
    }
  }
}

/**
 * @param {LevelCounts[]} buckets
 * @param {string[]} levels
 */
function sumCounts(buckets, levels = STACK_ORDER) {
  return buckets.flatMap(({ counts }) => levels.map((level) => counts[level] ?? 0))
    .reduce((sum, count) => sum + count, 0);
}

/** @param {LevelCounts[]} buckets */
function listLevelEntries(buckets) {
  return STACK_ORDER.flatMap((level) => {
    const count = sumCounts(buckets, [level]);
    if (count === 0) return [];
    return { level, entry: makeLegendEntry({ "data-level": level }, level, makeElement("b", {}, formatCount(count))) };
  });
}

/**
 * @param {Bucket} bucket
 * @param {import("./time_chart.js").Scales} scales
 */
function drawBar({ startMs, endMs, counts }, { getX, getY }) {
  const width = Math.max(getX(endMs) - getX(startMs) - 1, 1);
  let y = getY(0);
  return STACK_ORDER.filter((level) => counts[level] > 0).map((level) => {
    // One error among a million lines must stay visible.
    const height = Math.max(getY(0) - getY(counts[level]), 1.5);
    y -= height;
    return makeSvgElement("rect", { "data-level": level, x: getX(startMs), y, width, height });
  });
}

/**
 * @param {Search} search
 * @param {LevelCounts[]} buckets
 * @param {string} title
 */
function showTotals({ fieldActions }, buckets, title) {
  updateChildren(getElement("total"), title);
  updateChildren(getElement("legend"), ...listLevelEntries(buckets).map(({ level, entry }) => level === "other" ? entry
    : makeButton(entry, () => fieldActions.addFilter("level", "=", level),
      { class: "quiet", title: `Only ${level}` })));
}

/**
 * @param {Search} search
 * @param {import("./log_line.js").LogLine[]} lines
 * @param {boolean} isComplete Whether `lines` are all lines of the search.
 */
export function showListTotals(search, lines, isComplete) {
  const buckets = isComplete ? lines.map(({ level }) => ({ counts: { [getLevelStyle(level)]: 1 } })) : [];
  showTotals(search, buckets, `${isComplete ? "" : "At least "}${formatQuantity(lines.length, "line")}`);
}

/**
 * @param {Search} search
 * @param {TimeRange} range
 */
export async function showHistogram(search, range) {
  const boundaries = [range.startMs, ...listStepTimes(range, chooseStepMs(range, MAX_BUCKET_COUNT)), range.endMs];
  /** @type {Bucket[]} */
  const buckets = boundaries.slice(1).map((endMs, index) => ({ startMs: boundaries[index], endMs, counts: {} }));
  // The first and the last bucket are cut off by the range, so each needs a window of its own length.
  const groups = [buckets.slice(0, 1), buckets.slice(1, -1), buckets.slice(1).slice(-1)];
  await Promise.all(groups.map((group) => fillBuckets(group, search)));

  // The list of a live search may reach back before its range.
  const { isLive, range: since } = search.state;
  const suffix = isLive && typeof since === "string" ? ` in the last ${since}` : "";
  if (!search.hasListTotals) showTotals(search, buckets, formatQuantity(sumCounts(buckets), "line") + suffix);
  showChart({
    description: "Line counts by level over time. Drag to zoom.",
    range,
    minValue: 0,
    maxValue: Math.max(2, ...buckets.map((bucket) => sumCounts([bucket]))),
    drawMarks: (scales) => buckets.flatMap((bucket) => drawBar(bucket, scales)),
    describeTime: (timeMs) => {
      const bucket = buckets.findLast(({ startMs }) => startMs <= timeMs) ?? buckets[0];
      const title = `${formatShortTime(bucket.startMs)} to ${formatShortTime(bucket.endMs).slice(11)}`;
      return { range: bucket, tooltip: [title, ...listLevelEntries([bucket]).map(({ entry }) => entry)] };
    },
    onZoom: search.zoomToRange,
  });
}
