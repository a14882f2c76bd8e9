// Interprets the query input, which holds either LogQL or text to find.
import {
  addFilter, escapeRegularExpression, getLabelName, NAME, parseString, removeComments, STRING,
} from "./logql.js";

const PIPELINE_START = /^(\||![=~>]|$)/;
const JSON_OR_PLACEHOLDER = new RegExp(`^\\{(\\{|\\s*(${STRING}|'[^']*'|${NAME})\\s*[:}])`);
const SELECTOR_START = new RegExp(`^\\{\\s*(\\}|(${STRING}|${NAME})\\s*(=~?|![=~])\\s*["\`])`);
const FUNCTION_NAME = "sum|min|max|avg|count|stddev|stdvar|(?:approx_)?topk|bottomk|sort(?:_desc)?|label_replace|" +
  "(?:bytes_)?rate|rate_counter|[a-z]+_over_time|approx_count_distinct";
const METRIC_QUERY_START = new RegExp(`^[\\s\\d(.*/+-]*(?:${FUNCTION_NAME})\\s*([({]|(by|without)\\s*\\()`, "i");
// A selector, a matcher, a range or a grouping, any of which tells a metric query from text such as count(*).
const METRIC_QUERY_ELEMENT = /\{\s*\}|(=~?|![=~])\s*["`]|\{[^}:]*[=~]|\[\s*\d+[a-z]|\b(by|without)\s*\(/i;
const UNOPENED_SELECTOR = new RegExp(`^(\\s*${NAME}\\s*(=~?|![=~])\\s*(${STRING})\\s*,?)+\\s*\\}`);
const ANY_FIELD_CALL = new RegExp(`any_field\\((${STRING}), service, level\\)`, "g");
const CONTROL_SEQUENCE =
  String.raw`(?:(?:\x1b|\\u001b)\[(?:(?:[\d;:]*[;:])?(?:[01]?\d?\d|2[0-4]\d|25[0-5])?m|[0-2]?K)|\\u00[01][\da-f])`;
// get_control_or_logfmt_escape_pattern of the node, which uses the id index only after this exact text.
const CONTROL_OR_LOGFMT_ESCAPE = String.raw`(?:${CONTROL_SEQUENCE}|\w="(?:[^"\\]|\\["\\/bfnrtux])*\\[nrt])`;
// What the node normalises to each level.
const LEVEL_SPELLINGS = {
  trace: /^(trace|trc|verbose|vrb|silly|finest|finer|10)$/i,
  debug: /^(debug|dbg|dbug|fine|20|7)$/i,
  info: /^(info|inf|notice|information|informational|30|6|5)$/i,
  warn: /^(warn|warning|wrn|40|4)$/i,
  error: /^(error|err|eror|severe|exception|50|3)$/i,
  fatal: /^(fatal|ftl|critical|crit|alert|emerg|emergency|panic|dpanic|60|2|1|0)$/i,
};
const COMPARISON = new RegExp(
  `(${NAME})\\s*(=~|![=~]|[<>]=?|==?|:(?=[^\\s/]))\\s*(${STRING}|[^\\s,"\`|]+)(?:\\s+and\\s+|[\\s,]*)`, "giy");

/**
 * Whether `input` is text to find. Braces alone do not make it LogQL, because paths and JSON have them too.
 * @param {string} input
 */
export function isPlainText(input) {
  if (PIPELINE_START.test(input.trim())) return false;
  const text = removeComments(input);
  if ((METRIC_QUERY_START.test(text) && METRIC_QUERY_ELEMENT.test(text)) || UNOPENED_SELECTOR.test(text)) return false;
  const [, prefix, rest] = /^([^{]*)(\{.*)$/s.exec(text) ?? [];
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
 * Selects the lines that have `input` anywhere in the message, the service, the level or a field, in any letter case.
 * @param {string} input
 */
export function makeTextQuery(input) {
  return `{} |~ any_field(${JSON.stringify(`(?i)${escapeRegularExpression(input.trim())}`)}, service, level)`;
}

/**
 * The id index holds whole words and is case-sensitive, so each usual spelling is an alternative. A colour code or an
 * escape ends in a letter, so \b does not match after it.
 * @param {string} id
 */
function makeIdQuery(id) {
  const operands = [...new Set([id, id.toLowerCase(), id.toUpperCase()])]
    .flatMap((spelling) => ["\\b", CONTROL_OR_LOGFMT_ESCAPE]
      .map((start) => `${start}${escapeRegularExpression(spelling)}\\b`))
    .map((pattern) => `any_field(\`${pattern}\`, service, level)`);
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
 * The query for plain text on a replica whose any_field() takes no service and level.
 * @param {string} input
 */
export function makeFieldQuery(input) {
  return completeQuery(input).replace(ANY_FIELD_CALL, "any_field($1)");
}

/**
 * The query for plain text on a replica of release 0.1, which cannot parse any_field().
 * @param {string} input
 */
export function makeMessageQuery(input) {
  return completeQuery(input).replace(ANY_FIELD_CALL, "$1");
}

/**
 * @param {string} query
 * @param {string} label
 * @param {string} operator
 * @param {string} value As typed, whereas a stored level is normalised.
 */
function addComparison(query, label, operator, value) {
  if (label !== "level" && label !== "detected_level") return addFilter(query, label, operator, value);
  const level = Object.entries(LEVEL_SPELLINGS).find(([, spellings]) => spellings.test(value.trim()))?.[0];
  return addFilter(query, label, operator, level ?? (operator.endsWith("~") ? `(?i)${value}` : value));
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
    : addComparison(prefix, getLabelName([name]), operator.replace(/^(==|:)$/, "="),
      parseString(value.replace(/^'(.*)'$/, "$1")) ?? value)), "{}");
  return `${query} ${pipeline}`.trim();
}
