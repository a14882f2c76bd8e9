// The state of a search, which the URL holds completely.
import { encodeParameters } from "../common/api.js";
import { getTenant } from "../common/tenant.js";
import { getRangeParameters, parseDuration, parseTimeRange } from "../common/time.js";

/** @import { TimeRange } from "../common/time.js" */

const DEFAULT_SINCE = "1h";

/**
 * @typedef {object} SearchState
 * @property {string} query
 * @property {string} tenant Empty for the default one.
 * @property {string | TimeRange} range A string is a duration before now.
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
  const start = parameters.get("start");
  const since = parameters.get("since") ?? DEFAULT_SINCE;
  if (start === null) return parseDuration(since) > 0 ? since : undefined;
  const range = parseTimeRange(start, parameters.get("end") ?? "now");
  return range.startMs < range.endMs ? range : undefined;
}

/** @returns {{state: SearchState, hasValidRange: boolean}} */
export function readState() {
  const parameters = new URLSearchParams(location.search);
  const range = parseRange(parameters);
  const state = {
    query: parameters.get("query") ?? "",
    tenant: getTenant(),
    range: range ?? DEFAULT_SINCE,
    isLive: parameters.has("live"),
    isForward: parameters.get("direction") === "forward",
    allowsPartial: parameters.has("partial"),
    columns: parameters.getAll("column"),
  };
  return { state, hasValidRange: range !== undefined };
}

/** @param {SearchState} state */
export function formatUrl(state) {
  const parameters = encodeParameters({
    query: state.query || undefined,
    tenant: state.tenant || undefined,
    ...(typeof state.range === "string" ? { since: state.range } : getRangeParameters(state.range)),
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
  const endMs = Math.ceil((Date.now() + 1) / 1000) * 1000;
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
  const newEndMs = Math.min(Math.round(centreMs + lengthMs / 2), Math.max(endMs, Date.now()));
  return { startMs: Math.max(newEndMs - lengthMs, 0), endMs: Math.max(newEndMs, 1) };
}
