// The state of a search, which the URL holds completely.
import { encodeParameters } from "../common/api.js";
import { getNowMs } from "../common/clock.js";
import { getTenant } from "../common/tenant.js";
import { getRangeParameters, parseDuration, parseTime, parseTimeRange } from "../common/time.js";

/** @import { TimeRange } from "../common/time.js" */

const DEFAULT_SINCE = "1h";
export const VIEWS = /** @type {const} */ (["lines", "patterns", "changes"]);
/** How far a search without an end reads beyond the clock, as the node does. A sender's clock may be ahead. */
export const CLOCK_SKEW_ALLOWANCE_MS = 5000;

/**
 * @typedef {object} SearchState
 * @property {string} query
 * @property {string} tenant Empty for the default one.
 * @property {string | TimeRange} range A string is a duration before now.
 * @property {typeof VIEWS[number]} view Of a log query. Only its lines can be live.
 * @property {string} comparedOffset How much earlier the period is that changes are against. Empty for the default.
 * @property {boolean} isLive
 * @property {boolean} isForward
 * @property {boolean} allowsPartial
 * @property {string[]} columns Label names to show before the message.
 */

/**
 * @param {URLSearchParams} parameters
 * @returns {SearchState["range"] | undefined} Undefined if the range is invalid.
 */
function parseRange(parameters) {
  const [start, end] = [parameters.get("start"), parameters.get("end")];
  const since = parameters.get("since") || DEFAULT_SINCE;
  if (!start && !end) return parseDuration(since) > 0 ? since : undefined;
  const endMs = end ? parseTime(end) : getNowMs() + CLOCK_SKEW_ALLOWANCE_MS;
  const range = start && end ? parseTimeRange(start, end)
    : { startMs: start ? parseTime(start) : endMs - parseDuration(since), endMs };
  return range.startMs < range.endMs ? range : undefined;
}

/** @returns {{state: SearchState, problems: string[]}} Each problem describes an invalid parameter. */
export function readState() {
  const parameters = new URLSearchParams(location.search);
  const range = parseRange(parameters);
  const problems = range ? [] : ["The link has an invalid time range, so the last hour is shown"];
  /** @type {(name: string, truePattern?: RegExp, falsePattern?: RegExp) => boolean} */
  const parseFlag = (name, truePattern = /^(true|yes|on|1|)$/i, falsePattern = /^(false|no|off|0)$/i) => {
    const text = parameters.get(name);
    if (text === null || falsePattern.test(text)) return false;
    if (!truePattern.test(text)) problems.push(`The link's invalid parameter ${name}=${text} is ignored`);
    return truePattern.test(text);
  };
  const viewName = parameters.get("view") || "lines";
  const view = VIEWS.find((name) => name === viewName.toLowerCase());
  if (!view) problems.push(`The link's invalid parameter view=${viewName} is ignored`);
  const offset = parameters.get("compare") ?? "";
  const isValidOffset = parseDuration(offset) > 0;
  if (offset && !isValidOffset) problems.push(`The link's invalid parameter compare=${offset} is ignored`);
  const isLive = parseFlag("live");
  const state = {
    query: parameters.get("query")?.trim() ?? "",
    tenant: getTenant(),
    range: range ?? DEFAULT_SINCE,
    view: isLive ? "lines" : view ?? "lines",
    comparedOffset: isValidOffset ? offset.toLowerCase() : "",
    isLive,
    isForward: parseFlag("direction", /^forward$/i, /^(backward|)$/i),
    allowsPartial: parseFlag("partial"),
    columns: parameters.getAll("column"),
  };
  return { state, problems };
}

/** @param {SearchState} state */
export function formatUrl(state) {
  const parameters = encodeParameters({
    query: state.query || undefined,
    tenant: state.tenant || undefined,
    ...(typeof state.range === "string" ? { since: state.range } : getRangeParameters(state.range)),
    view: state.view !== "lines" && !state.isLive && state.view,
    compare: state.comparedOffset || undefined,
    direction: state.isForward && "forward",
    live: state.isLive,
    partial: state.allowsPartial,
  });
  for (const column of state.columns) parameters.append("column", column);
  return new URL(`?${parameters}`, location.href).href;
}

/**
 * @param {SearchState["range"]} range
 * @returns {TimeRange}
 */
export function resolveRange(range) {
  if (typeof range !== "string") return range;
  const endMs = Math.ceil((getNowMs() + 1) / 1000) * 1000;
  return { startMs: endMs - parseDuration(range), endMs };
}

/**
 * Moves `range` by `shift` times its length, and scales it around its centre. A range in the past stays there.
 * @param {TimeRange} range
 * @param {number} shift
 * @param {number} scale
 * @returns {TimeRange}
 */
export function transformRange({ startMs, endMs }, shift, scale) {
  const lengthMs = Math.ceil((endMs - startMs) * scale);
  const centreMs = (startMs + endMs) / 2 + (endMs - startMs) * shift;
  const newEndMs = Math.min(Math.round(centreMs + lengthMs / 2), Math.max(endMs, getNowMs()));
  return { startMs: Math.max(newEndMs - lengthMs, 0), endMs: Math.max(newEndMs, 1) };
}
