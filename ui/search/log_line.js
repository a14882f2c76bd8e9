// Log lines as the API returns them. Each keeps its JSON text, with every digit and every repeated key.
import { callApi } from "../common/api.js";
import { getNextTimestamp } from "../common/time.js";
import { listJsonMembers, splitJson } from "./json_source.js";
import { addFilter, getLabelName } from "./logql.js";

/** @typedef {{json: string, timestamp: string, message: string, service?: string, level?: string}} LogLine */
/** @typedef {import("./search.js").Coverage & {lines: LogLine[], next_cursor: string | null}} LinePage */
/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} label
 * @property {string} text
 * @property {boolean} isScalar
 * @property {boolean} [isShadowed] A later field has the same label and another value.
 */

export const LEVELS = ["fatal", "error", "warn", "info", "debug", "trace"];

/**
 * @param {string} body
 * @returns {LinePage}
 */
function parseLinePage(body) {
  /** @type {LinePage} */
  const page = JSON.parse(body);
  const lineTexts = splitJson(Object.fromEntries(listJsonMembers(body)).lines);
  const lines = page.lines.map(({ timestamp, message, service, level }, index) =>
    ({ json: lineTexts[index], timestamp, message, service, level }));
  return { ...page, lines };
}

/**
 * @param {"query" | "tail"} endpoint
 * @param {import("../common/api.js").Parameters} form
 * @param {AbortSignal} signal
 * @returns {Promise<LinePage>}
 */
export function fetchLines(endpoint, form, signal) {
  return callApi(endpoint, { form, signal, parseBody: parseLinePage });
}

/**
 * @param {string} objectJson
 * @param {string[]} parentPath
 * @returns {Field[]}
 */
function listLeaves(objectJson, parentPath) {
  return listJsonMembers(objectJson).flatMap(([key, json]) => {
    const path = [...parentPath, key];
    if (/^\{\s*"/.test(json)) return listLeaves(json, path);
    const text = json.startsWith('"') ? JSON.parse(json) : json;
    return [{ name: path.join("."), label: getLabelName(path), text, isScalar: !/^[{[]/.test(json) }];
  });
}

/**
 * @param {LogLine} line
 * @returns {Field[]}
 */
export function listFields(line) {
  const fields = listLeaves(line.json, []);
  const lastTexts = new Map(fields.map(({ label, text }) => [label, text]));
  return fields.map((field) => ({ ...field, isShadowed: lastTexts.get(field.label) !== field.text }));
}

/**
 * The label that holds the service of `line`. A pushed label "service" with another value, which the line shows as
 * "service_raw", takes that name in a query.
 * @param {LogLine} line
 */
export function getServiceLabel(line) {
  const keys = listJsonMembers(line.json).map(([key]) => key);
  return keys.includes("service_raw") && !keys.includes("service_name") ? "service_name" : "service";
}

/**
 * The label and value by which a query selects `field` of `line`. NAME_raw is either a stored field, or a pushed label
 * NAME that a built-in member displaced, and only the node knows which.
 * @param {LogLine} line
 * @param {Field} field
 * @param {import("./search.js").Search} search
 * @returns {Promise<{label: string, text: string, name?: string, isShadowed?: boolean}>}
 */
export async function resolveField(line, field, { form, signal }) {
  if (field.name === "service") return { label: getServiceLabel(line), text: field.text };
  const label = /^(service|level|message|timestamp)_raw$/.exec(field.name)?.[1];
  if (label === undefined || field.isShadowed) return field;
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
