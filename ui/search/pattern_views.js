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
/** @typedef {{since: string, until: string | null}} Period A null `until` is the end of the range. */
/**
 * @typedef {Period & {name: string, value: string, service: string | null, filter: string, count: number,
 *   share: number, reference_since: string, reference_until: string, reference_count: number, reference_share: number,
 *   on_all_lines: boolean}} FieldDifference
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
 * @property {number} baseline_count
 * @property {number[]} counts
 * @property {number[]} baseline_counts
 * @property {FieldDifference[]} fields
 */
/**
 * @typedef {Coverage & {count: number, baseline_count: number, sampled: boolean, changes: Change[],
 *   omitted_changes: number, by_service: boolean, fields: FieldDifference[], explained_changes: number,
 *   name_sample_size: number, omitted_fields: string[], partial_field_period: boolean}} Comparison
 */

const PATTERN_LIMIT = 200;
const CHANGE_LIMIT = 50;
const PRESET_OFFSETS = ["15m", "1h", "6h", "24h", "7d", "30d"];
const DEFAULT_OFFSET_MS = 3_600_000;
// A relative range that has been fixed, as in a copied link, is some seconds longer than its name says.
const MAX_TRIMMED_MS = 10_000;
const MAX_LISTED_FIELD_COUNT = 10;
const REMAINDER_LABEL = "Other lines";
const SAMPLE_NOTE = "These lines have too many patterns, so rare ones are among the other lines. Narrow the query.";
const PERCENT_FORMAT = new Intl.NumberFormat("en-US", { style: "percent", maximumSignificantDigits: 2 });

/** @param {number} share */
function formatShare(share) {
  if (share > 0.99 && share < 1) return ">99%";
  return share > 0 && share < 0.001 ? "<0.1%" : PERCENT_FORMAT.format(share);
}

/**
 * Decodes the \u escapes of non-ASCII characters, which a signature keeps as they were logged.
 * @param {string} pattern
 */
function decodeEscapes(pattern) {
  return pattern.replace(/(?:\\u(?!00[0-9])[\da-fA-F]{4})+/g, (escapes) => JSON.parse(`"${escapes}"`));
}

/** @param {Period} period */
function formatPeriod({ since, until }) {
  return `since ${formatShortTime(Date.parse(since))}${until ? ` until ${formatShortTime(Date.parse(until))}` : ""}`;
}

/**
 * @param {Period} period
 * @param {TimeRange} range Of the comparison.
 */
function parsePeriod({ since, until }, range) {
  return { startMs: Date.parse(since), endMs: until ? Date.parse(until) : range.endMs };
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
    (index % 2 === 1 ? makeElement("span", { class: "variable" }, text) : escapeText(decodeEscapes(text)))));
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
 * Offers the offsets at which the two periods do not overlap. Returns the one to use, and the range that fits it.
 * @param {Search} search
 */
function selectOffset({ state, range }) {
  const lengthMs = range.endMs - range.startMs;
  const minOffsetMs = lengthMs - Math.min(MAX_TRIMMED_MS, lengthMs / 8);
  const offsets = [...new Set([...PRESET_OFFSETS, state.comparedOffset])]
    .filter((offset) => parseDuration(offset) >= minOffsetMs)
    .toSorted((left, right) => parseDuration(left) - parseDuration(right));
  const offset = offsets.find((text) => text === state.comparedOffset) ??
    offsets.find((text) => parseDuration(text) >= DEFAULT_OFFSET_MS) ?? formatExactDuration(lengthMs);
  setChildren(getElement("compare"), ...[...new Set([...offsets, offset])].map((value) =>
    makeElement("option", { value, selected: value === offset }, `Against ${value} earlier`)));
  const offsetMs = parseDuration(offset) || lengthMs;
  return { offset, offsetMs, range: { startMs: Math.max(range.startMs, range.endMs - offsetMs), endMs: range.endMs } };
}

/**
 * @param {FieldDifference[]} fields
 * @param {(field: FieldDifference) => string} formatShares
 * @param {(field: FieldDifference) => void} onClick
 */
function makeFieldList(fields, formatShares, onClick) {
  return fields.length > 0 && makeElement("ul", { class: "differences" }, ...fields.map((field) => makeElement("li", {},
    makeButton(escapeText(`${field.name}=${field.value}`), () => onClick(field),
      { class: "link", title: "Show the lines with this value" }),
    field.service && ` in ${escapeText(field.service)}:`,
    ` ${formatShares(field)}`, !field.on_all_lines && " (among the lines that have this field)")));
}

/**
 * The values that set the recent lines apart. One that has vanished opens the earlier period.
 * @param {Search} search
 * @param {FieldDifference[]} fields
 */
function makeFieldSection(search, fields) {
  const formatShares = (/** @type {FieldDifference} */ field) =>
    `${formatShare(field.share)} (${formatQuantity(field.count, "line")}) ${formatPeriod(field)}, ` +
    `${formatShare(field.reference_share)} (${formatQuantity(field.reference_count, "line")}) before`;
  return fields.length > 0 && makeElement("section", { id: "field-differences" },
    makeElement("h3", {}, "Field values that set the recent lines apart"),
    makeFieldList(fields, formatShares, (field) => openLines(search, field.filter, parsePeriod(
      field.share > field.reference_share ? field : { since: field.reference_since, until: field.reference_until },
      search.range))));
}

/**
 * States what the comparison has sampled or left out.
 * @param {Comparison} comparison
 */
function listOmissions(comparison) {
  const { omitted_fields: names, explained_changes: explainedCount } = comparison;
  const others = names.length > MAX_LISTED_FIELD_COUNT ? ` and ${names.length - MAX_LISTED_FIELD_COUNT} more` : "";
  return [
    comparison.omitted_changes > 0 && `Only the first ${CHANGE_LIMIT} changes are shown. `,
    comparison.sampled && `${SAMPLE_NOTE} `,
    !comparison.by_service && "The lines have too many patterns to compare each service by itself. ",
    `Field names come from the newest ${comparison.name_sample_size} lines of each comparison. `,
    explainedCount < comparison.changes.length &&
      `Only the first ${explainedCount} changes were examined for field values. `,
    comparison.partial_field_period &&
      "The range has too many lines, so field values were compared in only a part of it. ",
    names.length > 0 &&
      `Fields that were not compared: ${escapeText(names.slice(0, MAX_LISTED_FIELD_COUNT).join(", "))}${others}.`,
  ];
}

/**
 * The values of a change are found among the query's other lines, of which a filter may leave none.
 * @param {Search} search
 * @param {Comparison} comparison
 */
function makeFilterHint({ form, navigate }, { changes: [change], baseline_count: baselineCount }) {
  if (change === undefined || change.fields.length > 0 || form.query === "{}") return undefined;
  const query = change.service === null ? "" : `{service=${JSON.stringify(change.service)}}`;
  if (query === form.query || (baselineCount > 0 && change.change !== "new")) return undefined;
  return makeElement("p", { id: "filter-hint" }, "Field values are compared only with other lines of this search. ",
    makeButton(`Compare all lines${change.service === null ? "" : ` of ${escapeText(change.service)}`}`,
      () => navigate({ query }), { class: "link" }));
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
  const maxCount = Math.max(...counts, ...baselineCounts);
  const hasStopped = change.change === "stopped";
  const range = hasStopped ? baselineRange : parsePeriod(change, search.range);
  const formatShares = (/** @type {FieldDifference} */ field) => {
    const { startMs, endMs } = parsePeriod(field, search.range);
    const period = startMs === range.startMs && endMs === range.endMs ? "" : ` ${formatPeriod(field)}`;
    return `${formatShare(field.share)} of these lines${period}, ${formatShare(field.reference_share)} of the others`;
  };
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
        ` ${formatQuantity(change.changed_count, "line")}${expected} ${formatPeriod(change)}`,
        hasStopped && `; ${formatQuantity(change.baseline_count, "line")} in the earlier period`),
      makeFieldList(change.fields, formatShares,
        (field) => openLines(search, `${filter} ${field.filter}`, parsePeriod(field, search.range)))),
  ];
}

/** @param {Search} search */
export async function showChanges(search) {
  const { state: { comparedOffset }, signal } = search;
  const { offset, offsetMs, range } = selectOffset(search);
  search.range = range;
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
    comparedOffset !== "" && comparedOffset !== offset && makeElement("p", {},
      `The range is longer than ${comparedOffset}, so it is compared with ${offset} earlier instead.`),
    comparison.baseline_count === 0 &&
      makeElement("p", {}, "The earlier period has no lines, so every pattern counts as new."),
    changes.length === 0 ? makeElement("p", {}, "No pattern is new, has grown or has stopped.")
      : makeTable(["Change", `${offset} earlier`, "Now", "Pattern"],
        changes.map((change) => makeChangeCells(search, change, baselineRange))),
    makeFilterHint(search, comparison), makeFieldSection(search, fields)));
  setChildren(getElement("results-footer"), ...listOmissions(comparison));
}
