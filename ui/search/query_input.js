// Interprets the query input, which holds either LogQL or text to find.
import {
  addFilter, escapeRegularExpression, getLabelName, NAME, parseString, removeComments, STRING,
} from "./logql.js";

const PIPELINE_START = /^(\||![=~>]|$)/;
const JSON_OR_PLACEHOLDER = new RegExp(`^\\{(\\{|\\s*(${STRING}|'[^']*'|${NAME})\\s*[:}])`);
const SELECTOR_START = new RegExp(`^\\{\\s*(\\}|(${STRING}|${NAME})\\s*(=~?|![=~])\\s*["\`])`);
const COMPARISON = new RegExp(
  `(${NAME})\\s*(=~|![=~]|[<>]=?|==?|:(?=[^\\s/]))\\s*(${STRING}|[^\\s,"\`|]+)(?:\\s+and\\s+|[\\s,]*)`, "giy");

/**
 * Whether `input` is text to find. Braces alone do not make it LogQL, because paths and JSON have them too.
 * @param {string} input
 */
export function isPlainText(input) {
  if (PIPELINE_START.test(input.trim())) return false;
  const [, prefix, rest] = /^([^{]*)(\{.*)$/s.exec(removeComments(input)) ?? [];
  if (prefix === undefined) return true;
  if (/(\brate|_rate|rate_counter|_over_time)\s*\([\s(]*$/i.test(prefix)) return false;
  if (/^[\s(]*$/.test(prefix)) return JSON_OR_PLACEHOLDER.test(rest);
  return !(/[(,]\s*$/.test(prefix) && SELECTOR_START.test(rest) && /\[\s*\d/.test(rest));
}

/**
 * Whether `input` is one id, with a word that the id index holds: 8 or more characters, including a digit.
 * @param {string} input
 */
export function isId(input) {
  const text = input.trim();
  return /^\w[\w.:-]*\w$/.test(text) && text.split(/\W/).some((word) => word.length >= 8 && /\d/.test(word));
}

/**
 * Selects the lines that have `input` anywhere in the message or in a field, in any letter case.
 * @param {string} input
 */
export function makeTextQuery(input) {
  return `{} |~ any_field(${JSON.stringify(`(?i)${escapeRegularExpression(input.trim())}`)})`;
}

/**
 * The id index holds whole words and is case-sensitive, so each usual spelling is an alternative.
 * @param {string} id
 */
function makeIdQuery(id) {
  const operands = [...new Set([id, id.toLowerCase(), id.toUpperCase()])]
    .map((spelling) => `any_field(${JSON.stringify(`\\b${escapeRegularExpression(spelling)}\\b`)})`);
  return `{} |~ ${operands.join(" or ")}`;
}

/**
 * Turns plain text into a line filter, and adds a missing selector.
 * @param {string} input
 */
export function completeQuery(input) {
  const text = input.trim();
  if (isPlainText(text)) return isId(text) ? makeIdQuery(text) : makeTextQuery(text);
  return PIPELINE_START.test(text) ? `{} ${text}`.trim() : text;
}

/**
 * The query for plain text on a replica of release 0.1, which cannot parse any_field().
 * @param {string} input
 */
export function makeMessageQuery(input) {
  return completeQuery(input).replace(new RegExp(`any_field\\((${STRING})\\)`, "g"), "$1");
}

/**
 * The LogQL for plain text that reads as field comparisons, such as `level=error status>=500`.
 * @param {string} input
 */
export function suggestQuery(input) {
  const text = input.trim().replace(/^\{\s*(.*)\}$/s, "$1");
  const comparisons = [...text.matchAll(COMPARISON)];
  const pipeline = text.slice(comparisons.reduce((length, [match]) => length + match.length, 0));
  if (comparisons.length === 0 || /^\d/.test(text) || !PIPELINE_START.test(pipeline)) return undefined;
  const query = comparisons.reduce((prefix, [, name, operator, value]) => (/^[<>]/.test(operator)
    ? `${prefix} | ${name} ${operator} ${value}`
    : addFilter(prefix, getLabelName([name]), operator.replace(/^(==|:)$/, "="),
      parseString(value.replace(/^'(.*)'$/, "$1")) ?? value)), "{}");
  return `${query} ${pipeline}`.trim();
}
