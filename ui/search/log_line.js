// Log lines as the API returns them. Each keeps its JSON text, with every digit and every repeated key.
import { callApi } from "../common/api.js";
import { getNextTimestamp } from "../common/time.js";
import { listJsonMembers, splitJson } from "./json_source.js";
import { addFieldFilter, getLabelName } from "./logql.js";

/** @typedef {{json: string, timestamp: string, message: string, service?: string, level?: string}} LogLine */
/** @import { Coverage } from "./search.js" */
/** @typedef {Coverage & {lines: LogLine[], next_cursor: string | null, has_more?: boolean}} LinePage */
/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} label
 * @property {string} text
 * @property {boolean} isScalar
 * @property {boolean} [isShadowed] A later field has the same label and another value.
 */

const MAX_PROBED_LINE_COUNT = 100;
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

/** @typedef {{label: string, text: string, name?: string, isShadowed?: boolean}} FieldSelector */

/**
 * The ways in which a query may select `field`, the usual one first. A line shows a displaced field or label with a
 * suffix, which a stored or parsed name can have too, and a built-in label replaces an empty field with its name.
 * @param {Field} field
 * @returns {FieldSelector[]}
 */
function listFieldSelectors(field) {
  const { name, text } = field;
  if (name === "service") return [{ label: name, text }];
  /** @type {FieldSelector[]} */
  const selectors = [field];
  if (!/^(service_name|detected_level)$|_(raw|extracted)$/.test(field.label)) return selectors;
  if (field.isShadowed) selectors.push({ ...field, isShadowed: false });
  for (let path = name, previousPath; path !== previousPath; path = path.replace(/_(raw|extracted)$/, "")) {
    for (const spelling of new Set([path, path.replace(/^(service|detected)_(name|level)$/, "$1.$2")])) {
      selectors.push({ ...field, name: spelling, isShadowed: true });
    }
    previousPath = path;
  }
  return selectors;
}

/**
 * The label and value by which a query selects `field` of `line`. If there are several ways, only the node knows which.
 * @param {LogLine} line
 * @param {Field} field
 * @param {import("./search.js").Search} search
 * @returns {Promise<FieldSelector>}
 */
export async function resolveField(line, field, { form, signal }) {
  const selectors = listFieldSelectors(field);
  if (selectors.length === 1) return selectors[0];
  const timeRange = { start: line.timestamp, end: getNextTimestamp(line.timestamp) };
  // A surrounding line is a stored one, which the search need not match.
  for (const baseQuery of new Set([form.query, "{}"])) {
    for (const selector of selectors) {
      const query = addFieldFilter(baseQuery, selector, "=");
      const page = await fetchLines("query", { ...form, ...timeRange, query, limit: MAX_PROBED_LINE_COUNT }, signal);
      if (page.next_cursor !== null || page.lines.some(({ json }) => json === line.json)) return selector;
    }
  }
  return selectors[0];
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
