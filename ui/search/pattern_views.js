// The two views that replace the list of lines: the patterns of a search, and what has changed among them.
import { callApi } from "../common/api.js";
import { getElement, makeButton, makeElement, makeSvgElement, makeTable, setChildren } from "../common/dom.js";
import { formatCount, formatQuantity } from "../common/format.js";
import { formatExactDuration, formatShortTime, getRangeParameters, parseDuration } from "../common/time.js";
import { showEmptyState } from "./explanations.js";
import { getLevelStyle } from "./log_line.js";
import { escapeText } from "./log_text.js";
import { appendStages } from "./logql.js";
import { transformLogQuery } from "./query_input.js";

/** @import { TimeRange } from "../common/time.js" */
/** @import { Coverage, Search } from "./search.js" */
/** @typedef {{count: number, levels: Record<string, number>, counts: number[]}} LineCounts */
/**
 * @typedef {Coverage & {count: number, sampled: boolean, remainder: LineCounts,
 *   patterns: (LineCounts & {pattern: string, filter: string})[]}} PatternList
 */
/**
 * @typedef {{name: string, value: string, service: string | null, filter: string, share: number,
 *   reference_share: number}} FieldDifference
 */
/**
 * @typedef {object} Change
 * @property {"new" | "grown" | "stopped"} change
 * @property {string | null} pattern Null for the remainder.
 * @property {string | null} filter
 * @property {string | null} service
 * @property {string[]} [services] Without a service: the first of those that have changed.
 * @property {number} [service_count]
 * @property {string | null} level Null if all lines of the service have changed.
 * @property {string} since
 * @property {string | null} until
 * @property {number} changed_count
 * @property {number} expected_count
 * @property {number[]} counts
 * @property {number[]} baseline_counts
 * @property {FieldDifference[]} fields
 */
/**
 * @typedef {Coverage & {count: number, baseline_count: number, sampled: boolean, changes: Change[],
 *   omitted_changes: number, fields: FieldDifference[]}} Comparison
 */

const PATTERN_LIMIT = 200;
const CHANGE_LIMIT = 50;
const PRESET_OFFSETS = ["15m", "1h", "6h", "24h", "7d", "30d"];
const DEFAULT_OFFSET_MS = 3_600_000;
const REMAINDER_LABEL = "Other lines";
const SAMPLE_NOTE = "These lines have too many patterns, so rare ones are among the other lines. Narrow the query.";
const PERCENT_FORMAT = new Intl.NumberFormat("en-US", { style: "percent", maximumSignificantDigits: 2 });

/** @param {number} share */
function formatShare(share) {
  return share > 0 && share < 0.001 ? "<0.1%" : PERCENT_FORMAT.format(share);
}

/**
 * A bar for each step. Any count above 0 is visible.
 * @param {number[]} counts
 * @param {string} level
 * @param {number} maxCount
 */
function makeSparkline(counts, level, maxCount = Math.max(...counts)) {
  const attributes = { class: "sparkline", viewBox: `0 0 ${counts.length} 1`, preserveAspectRatio: "none" };
  return makeSvgElement("svg", { ...attributes, "data-level": getLevelStyle(level), "aria-hidden": "true" },
    ...counts.map((count, index) => {
      const height = Math.max(count / maxCount, 0.06);
      return count > 0 && makeSvgElement("rect", { x: index, y: 1 - height, width: 0.85, height });
    }));
}

/**
 * Opens the lines of the search that pass `stages`.
 * @param {Search} search
 * @param {string} stages
 * @param {TimeRange} range Fixed, so that the lines are those that were counted.
 */
function openLines({ state, navigate }, stages, range) {
  navigate({ query: transformLogQuery(state.query, (query) => appendStages(query, stages)), range, view: "lines" });
}

/**
 * @param {string} pattern
 * @param {() => void} onClick
 */
function makePatternButton(pattern, onClick) {
  const button = makeButton(undefined, onClick, { class: "pattern", title: "Show the lines of this pattern" });
  setChildren(button, ...pattern.split(/(<_>)/).map((text, index) =>
    (index % 2 === 1 ? makeElement("span", { class: "variable" }, text) : escapeText(text))));
  if (pattern === "") setChildren(button, makeElement("span", { class: "variable" }, "Empty lines"));
  return button;
}

/** @param {string} level */
function makeLevelLabel(level) {
  return makeElement("span", { class: "level", "data-level": getLevelStyle(level) }, escapeText(level));
}

/** @param {Search} search */
export async function showPatterns(search) {
  const { range, signal } = search;
  /** @type {PatternList} */
  const list = await callApi("patterns",
    { form: { ...search.form, ...getRangeParameters(range), limit: PATTERN_LIMIT }, signal });
  search.reportCoverage(list);
  setChildren(getElement("progress"), formatQuantity(list.patterns.length, "pattern"));
  if (list.count === 0) return showEmptyState(search, "No matching lines in this time range", list);
  const makeCells = (/** @type {LineCounts} */ { count, levels, counts }) => {
    const names = Object.keys(levels).toSorted((left, right) => levels[right] - levels[left]);
    return [formatCount(count), formatShare(count / list.count), makeSparkline(counts, names[0]),
      makeElement("span", { class: "levels" }, ...names.map(makeLevelLabel))];
  };
  const rows = list.patterns.map((entry) =>
    [...makeCells(entry), makePatternButton(entry.pattern, () => openLines(search, entry.filter, range))]);
  if (list.remainder.count > 0) {
    rows.push([...makeCells(list.remainder), makeElement("span", { class: "muted" }, REMAINDER_LABEL)]);
  }
  setChildren(getElement("lines"), makeElement("div", { class: "patterns" },
    makeTable(["Lines", "Share", "Over time", "Level", "Pattern"], rows, [0, 1])));
  setChildren(getElement("results-footer"), list.sampled && SAMPLE_NOTE);
}

/**
 * Offers the offsets at which the two periods do not overlap, and returns the one to use.
 * @param {Search} search
 */
function selectOffset({ state, range }) {
  const lengthMs = range.endMs - range.startMs;
  const offsets = [...new Set([...PRESET_OFFSETS, state.comparedOffset])]
    .filter((offset) => parseDuration(offset) >= lengthMs)
    .toSorted((left, right) => parseDuration(left) - parseDuration(right));
  const offset = offsets.find((text) => text === state.comparedOffset) ??
    offsets.find((text) => parseDuration(text) >= DEFAULT_OFFSET_MS) ?? formatExactDuration(lengthMs);
  setChildren(getElement("compare"), ...[...new Set([...offsets, offset])].map((value) =>
    makeElement("option", { value, selected: value === offset }, `Against ${value} earlier`)));
  return { offset, offsetMs: parseDuration(offset) || lengthMs };
}

/**
 * @param {FieldDifference[]} fields
 * @param {[string, string]} shareNames
 * @param {(field: FieldDifference) => void} onClick
 */
function makeFieldList(fields, [shareName, referenceName], onClick) {
  return fields.length > 0 && makeElement("ul", { class: "differences" }, ...fields.map((field) => makeElement("li", {},
    makeButton(escapeText(`${field.name}=${field.value}`), () => onClick(field),
      { class: "link", title: "Show the lines with this value" }),
    field.service && ` in ${escapeText(field.service)}:`,
    ` ${formatShare(field.share)} ${shareName}, ${formatShare(field.reference_share)} ${referenceName}`)));
}

/** @param {Change} change */
function formatServices({ service, services = [], service_count: count = 0 }) {
  const others = count > services.length ? ` and ${formatCount(count - services.length)} more` : "";
  return service ?? (services.join(", ") + others || "Several services");
}

/**
 * @param {Search} search
 * @param {Change} change
 * @param {TimeRange} baselineRange
 */
function makeChangeCells(search, change, baselineRange) {
  const { pattern, filter, counts, baseline_counts: baselineCounts } = change;
  const level = change.level ?? "";
  const times = [change.since, change.until].flatMap((time) => (time ? [formatShortTime(Date.parse(time))] : []));
  const maxCount = Math.max(...counts, ...baselineCounts);
  const range = change.change === "stopped" ? baselineRange : search.range;
  const expected = change.change === "new" ? "" : ` instead of about ${formatCount(change.expected_count)}`;
  return [
    makeElement("span", { class: "badge change", "data-change": change.change }, change.change),
    makeSparkline(baselineCounts, "debug", maxCount),
    makeSparkline(counts, level, maxCount),
    makeElement("div", {},
      pattern === null || filter === null ? REMAINDER_LABEL
        : makePatternButton(change.level === null ? "All lines" : pattern, () => openLines(search, filter, range)),
      makeElement("div", { class: "change-summary" },
        makeElement("span", { class: "service" }, escapeText(formatServices(change))), " ",
        makeLevelLabel(level),
        ` ${formatQuantity(change.changed_count, "line")}${expected} since ${times.join(" until ")}`),
      makeFieldList(change.fields, ["of these lines", "of the others"],
        (field) => openLines(search, `${filter} ${field.filter}`, range))),
  ];
}

/** @param {Search} search */
export async function showChanges(search) {
  const { range, signal } = search;
  const { offset, offsetMs } = selectOffset(search);
  /** @type {Comparison} */
  const comparison = await callApi("patterns",
    { form: { ...search.form, ...getRangeParameters(range), compare: offset, limit: CHANGE_LIMIT }, signal });
  search.reportCoverage(comparison);
  const { changes, fields } = comparison;
  const changeCount = changes.length + comparison.omitted_changes;
  setChildren(getElement("progress"), `${formatQuantity(changeCount, "change")} against ` +
    `${formatQuantity(comparison.baseline_count, "earlier line")}`);
  if (comparison.count + comparison.baseline_count === 0) {
    return showEmptyState(search, "No matching lines in either period", comparison);
  }
  const baselineRange = { startMs: range.startMs - offsetMs, endMs: range.endMs - offsetMs };
  setChildren(getElement("lines"), makeElement("div", { class: "patterns" },
    comparison.baseline_count === 0 &&
      makeElement("p", {}, "The earlier period has no lines, so every pattern counts as new."),
    changes.length === 0 ? makeElement("p", {}, "No pattern is new, has grown or has stopped.")
      : makeTable(["Change", `${offset} earlier`, "Now", "Pattern"],
        changes.map((change) => makeChangeCells(search, change, baselineRange))),
    fields.length > 0 && makeElement("section", { id: "field-differences" },
      makeElement("h3", {}, "Field values that set the recent lines apart"),
      makeFieldList(fields, ["now", "before"],
        (field) => openLines(search, field.filter, field.share > field.reference_share ? range : baselineRange)))));
  setChildren(getElement("results-footer"),
    comparison.omitted_changes > 0 && `Only the first ${CHANGE_LIMIT} changes are shown. `,
    comparison.sampled && SAMPLE_NOTE);
}
