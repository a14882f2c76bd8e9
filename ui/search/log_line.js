// Log lines as the API returns them. Numbers keep their source text, because a double cannot hold a 64-bit integer.
import { callApi } from "../common/api.js";
import { getNextTimestamp } from "../common/time.js";
import { addFilter, getLabelName } from "./logql.js";

/** @typedef {{timestamp: string, message: string, service?: string, level?: string}} LogLine */
/** @typedef {{lines: LogLine[], next_cursor: string | null, missing_shards?: unknown[]}} LinePage */
/** @typedef {{name: string, label: string, text: string, isScalar: boolean}} Field */

export const LEVELS = ["fatal", "error", "warn", "info", "debug", "trace"];

// TypeScript does not declare the source text access of JSON.
const ExactJson = /** @type {JSON & {rawJSON(text: string): object, isRawJSON(value: unknown): boolean}} */ (JSON);

export function supportsExactNumbers() {
  return "rawJSON" in JSON;
}

/** @type {(key: string, value: unknown, context?: {source: string}) => unknown} */
const preserveNumber = (_key, value, context) =>
  typeof value === "number" && context ? ExactJson.rawJSON(context.source) : value;

/**
 * @param {"query" | "tail"} endpoint
 * @param {import("../common/api.js").Parameters} form
 * @param {AbortSignal} signal
 * @returns {Promise<LinePage>}
 */
export function fetchLines(endpoint, form, signal) {
  return callApi(endpoint, { form, signal, parseBody: (text) => JSON.parse(text, preserveNumber) });
}

/**
 * @param {object} object
 * @param {string[]} parentPath
 * @returns {Field[]} The leaves of `object`.
 */
export function listFields(object, parentPath = []) {
  return Object.entries(object).flatMap(([key, value]) => {
    const path = [...parentPath, key];
    const isScalar = typeof value !== "object" || value === null || ExactJson.isRawJSON(value);
    if (!isScalar && !Array.isArray(value) && Object.keys(value).length > 0) return listFields(value, path);
    const text = typeof value === "string" ? value : JSON.stringify(value);
    return [{ name: path.join("."), label: getLabelName(path), text, isScalar }];
  });
}

/**
 * The label that holds the service of `line`. A pushed label "service" with another value, which the line shows as
 * "service_raw", takes that name in a query.
 * @param {LogLine} line
 */
export function getServiceLabel(line) {
  return "service_raw" in line && !("service_name" in line) ? "service_name" : "service";
}

/**
 * The label and value by which a query selects `field` of `line`. NAME_raw is either a stored field, or a pushed label
 * NAME that a built-in member displaced, and only the node knows which.
 * @param {LogLine} line
 * @param {Field} field
 * @param {import("./search.js").Search} search
 * @returns {Promise<{label: string, text: string}>}
 */
export async function resolveField(line, field, { form, signal }) {
  if (field.name === "service") return { label: getServiceLabel(line), text: field.text };
  const label = /^(service|level|message|timestamp)_raw$/.exec(field.name)?.[1];
  if (label === undefined) return field;
  const query = addFilter("{}", field.label, "=", field.text);
  const { lines } = await fetchLines("query",
    { ...form, query, start: line.timestamp, end: getNextTimestamp(line.timestamp), limit: 1 }, signal);
  // The native API compares only the normalised level.
  return lines.length > 0 ? field : { label, text: label === "level" ? line.level ?? "" : field.text };
}

/**
 * Whether every line shows this field in a column of its own.
 * @param {Field} field
 */
export function isStandardField(field) {
  return ["timestamp", "service", "level", "message"].includes(field.name);
}

/**
 * A level is arbitrary text, so only a known one may name a style.
 * @param {string | undefined} level
 */
export function getLevelStyle(level) {
  return LEVELS.find((name) => name === level) ?? "other";
}
