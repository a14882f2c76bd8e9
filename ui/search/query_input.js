// Interprets the query input, which holds LogQL, text to find, or quoted text and then a log query.
import {
  addFilter, escapeRegularExpression, getLabelName, NAME, parseString, removeComments, removeLabelStages, SELECTOR,
  STRING,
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
const SELECTOR_WITHOUT_VALUE = /^\{\s*(service|service_name|level|detected_level)\s*\}/;
const FUNCTION_OF_SELECTOR = new RegExp(`^(?:[\\w\\s,.()]*\\()\\s*\\{\\s*${NAME}\\s*(=~?|![=~])\\s*["\`]`);
const QUOTED_TEXT = /^(?:"((?:\\.|[^"\\])+)"|'([^']+)'|`([^`]+)`|[“„]([^“”]+)[”“]|‘([^‘’]+)’)\s*(.*)$/s;
const LEVEL_MATCHER_OR_STRING = new RegExp(`\\b((?:detected_)?level\\s*(=~?|![=~])\\s*)(${STRING})|${STRING}`, "g");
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
 * Braces alone do not make `input` LogQL, because paths and JSON have them too.
 * @param {string} input
 */
function isUnquotedText(input) {
  if (PIPELINE_START.test(input)) return false;
  const text = removeComments(input);
  if (SELECTOR_WITHOUT_VALUE.test(text) || FUNCTION_OF_SELECTOR.test(text)) return false;
  if ((METRIC_QUERY_START.test(text) && METRIC_QUERY_ELEMENT.test(text)) || UNOPENED_SELECTOR.test(text)) return false;
  const [, prefix, rest] = /^([^{]*)(\{.*)$/s.exec(text) ?? [];
  if (prefix === undefined) return true;
  if (/(\brate|_rate|rate_counter|_over_time)\s*\([\s(]*$/i.test(prefix)) return false;
  if (/^[\s(]*$/.test(prefix)) return JSON_OR_PLACEHOLDER.test(rest);
  return !(/[(,]\s*$/.test(prefix) && SELECTOR_START.test(rest) && /\[\s*\d/.test(rest));
}

/**
 * Either part is empty if `input` lacks it.
 * @param {string} input
 * @returns {{text: string, logql: string, isQuoted: boolean}} `logql` is the end of the trimmed input.
 */
export function splitInput(input) {
  const trimmed = input.trim();
  const [, escapedText, ...groups] = QUOTED_TEXT.exec(trimmed) ?? [];
  const logql = groups.pop();
  if (logql !== undefined && (PIPELINE_START.test(logql) || SELECTOR_START.test(logql))) {
    return { text: escapedText?.replace(/\\(["\\])/g, "$1") ?? groups.join(""), logql, isQuoted: true };
  }
  const isText = isUnquotedText(trimmed);
  return { text: isText ? trimmed : "", logql: isText ? "" : trimmed, isQuoted: false };
}

/**
 * Whether `input` is only text to find.
 * @param {string} input
 */
export function isPlainText(input) {
  const { text, logql } = splitInput(input);
  return text !== "" && logql === "";
}

/**
 * Whether `text` is one id, with a word that the id index holds: 8 or more characters, including a digit.
 * @param {string} text
 */
export function isId(text) {
  return /^\w[\w.:-]*\w$/.test(text) && text.split(/\W/).some((word) => word.length >= 8 && /\d/.test(word));
}

/**
 * Passes the lines that have `text` anywhere in the message, the service, the level or a field, in any letter case.
 * @param {string} text
 */
function makeTextFilter(text) {
  return `|~ any_field(${JSON.stringify(`(?i)${escapeRegularExpression(text)}`)}, service, level)`;
}

/**
 * The id index holds whole words and is case-sensitive, so each usual spelling is an alternative. A colour code or an
 * escape ends in a letter, so \b does not match after it.
 * @param {string} id
 */
function makeIdFilter(id) {
  const operands = [...new Set([id, id.toLowerCase(), id.toUpperCase()])]
    .flatMap((spelling) => ["\\b", CONTROL_OR_LOGFMT_ESCAPE]
      .map((start) => `${start}${escapeRegularExpression(spelling)}\\b`))
    .map((pattern) => `any_field(\`${pattern}\`, service, level)`);
  return `|~ ${operands.join(" or ")}`;
}

/** @param {string} logql */
function addMissingSelector(logql) {
  return PIPELINE_START.test(logql) ? `{} ${logql}`.trim() : logql;
}

/**
 * @param {string} logql
 * @param {string} filter
 */
function insertLineFilter(logql, filter) {
  return addMissingSelector(logql).replace(SELECTOR, (selector) => `${selector} ${filter}`);
}

/**
 * Finds `text` also inside longer words, even if it is an id.
 * @param {string} text
 * @param {string} logql
 */
export function makeTextQuery(text, logql = "") {
  return insertLineFilter(logql, makeTextFilter(text));
}

/**
 * Turns text into a line filter, and adds a missing selector.
 * @param {string} input
 */
export function completeQuery(input) {
  const { text, logql } = splitInput(input);
  if (text === "") return addMissingSelector(logql);
  return isId(text) ? insertLineFilter(logql, makeIdFilter(text)) : makeTextQuery(text, logql);
}

/** @param {string} text */
export function quoteText(text) {
  return `"${text.replace(/["\\]/g, "\\$&")}"`;
}

/**
 * Changes the LogQL of `input`, and keeps its text readable.
 * @param {string} input
 * @param {(query: string) => string} transform
 */
export function transformLogQuery(input, transform) {
  const { text, logql } = splitInput(input);
  const query = transform(addMissingSelector(logql));
  return text === "" ? query : `${quoteText(text)} ${query.replace(/^\{\} /, "")}`;
}

/**
 * The index in `input` of the character that completeQuery(input) has at `queryIndex`.
 * @param {string} input Trimmed.
 * @param {number} queryIndex
 */
export function findInputIndex(input, queryIndex) {
  const { logql } = splitInput(input);
  const suffix = completeQuery(input).slice(queryIndex);
  // Whatever was inserted is either before the character or, if that is in the selector, after it.
  return input.length - (logql.endsWith(suffix) ? suffix.length : Math.max(logql.length - queryIndex, 0));
}

/**
 * @param {string} value As typed, whereas a stored level is normalised.
 * @returns {string | undefined}
 */
function findNormalizedLevel(value) {
  return Object.entries(LEVEL_SPELLINGS).find(([, spellings]) => spellings.test(value.trim()))?.[0];
}

/**
 * Replaces the spellings of levels that no stored line has. A level that a stage may have set is left as it is.
 * @param {string} input
 */
export function normalizeLevels(input) {
  const prefix = removeLabelStages(input);
  return prefix.replace(LEVEL_MATCHER_OR_STRING, (match, comparison, operator, literal) => {
    const value = literal && parseString(literal);
    if (!value) return match;
    const normalized = (operator.endsWith("~") ? value.split("|") : [value])
      .map((/** @type {string} */ spelling) => findNormalizedLevel(spelling) ?? spelling).join("|");
    return normalized === value ? match : `${comparison}${JSON.stringify(normalized)}`;
  }) + input.slice(prefix.length);
}

/**
 * @param {string} query
 * @param {string} label
 * @param {string} operator
 * @param {string} value
 */
function addComparison(query, label, operator, value) {
  if (label !== "level" && label !== "detected_level") return addFilter(query, label, operator, value);
  return addFilter(query, label, operator,
    findNormalizedLevel(value) ?? (operator.endsWith("~") ? `(?i)${value}` : value));
}

/**
 * The LogQL for plain text that reads as field comparisons, such as `level=error status>=500`.
 * @param {string} input
 */
export function suggestQuery(input) {
  const text = input.trim().replace(/^\{\s*(.*)\}$/s, "$1");
  if (text !== input.trim() && new RegExp(`^${NAME}\\s*$`).test(text)) return `{${text.trim()}!=""}`;
  const comparisons = [...text.matchAll(COMPARISON)];
  const pipeline = text.slice(comparisons.reduce((length, [match]) => length + match.length, 0));
  if (comparisons.length === 0 || /^\d/.test(text) || !PIPELINE_START.test(pipeline)) return undefined;
  const query = comparisons.reduce((prefix, [, name, operator, value]) => (/^[<>]/.test(operator)
    ? `${prefix} | ${name} ${operator} ${value}`
    : addComparison(prefix, getLabelName([name]), operator.replace(/^(==|:)$/, "="),
      parseString(value.replace(/^'(.*)'$/, "$1")) ?? value)), "{}");
  return `${query} ${pipeline}`.trim();
}
