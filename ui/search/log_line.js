// Log lines as the API returns them. Numbers keep their source text, because a double cannot hold a 64-bit integer.
import { callApi } from "../common/api.js";
import { getLabelName } from "./logql.js";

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
