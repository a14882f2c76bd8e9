// Composes LogQL. The node parses it; this module recognises only strings, comments, ranges and simple matchers.

export const STRING = /"(?:\\.|[^"\\])*"|`[^`]*`/.source;
export const NAME = /[\w.\u0080-\uffff]+/.source;
export const SELECTOR = new RegExp(`^\\{((?:${STRING}|[^}"\`])*)\\}`);
const SELECTOR_MATCHER = new RegExp(`(?:${STRING}|[^,"\`])+`, "g");
const EQUALITY = `(${NAME}|${STRING})\\s*(!?=)\\s*(${STRING})`;
const EQUALITY_STAGE_OR_STRING = new RegExp(`\\s*\\|\\s*(${EQUALITY})(?=\\s*(?:$|[|!]))|${STRING}`, "g");
const COMMENT_OR_STRING = new RegExp(`(${STRING})|(?:#|//).*|/\\*[^]*?\\*/`, "g");
const PARENTHESIS_OR_STRING = new RegExp(`[()]|${STRING}`, "g");
const WINDOW_OR_STRING = new RegExp(`\\[\\s*(\\d[\\w.]*)\\s*\\]|${STRING}`, "g");
const OPERAND = `\\s*(?:any_field\\s*\\(\\s*(?:${STRING})[\\s\\w,]*\\)|${STRING})`;
const LINE_FILTER_OR_STRING = new RegExp(`(\\|[=~])(${OPERAND}(?:\\s*or${OPERAND})*)|${STRING}`, "g");
const LABEL_STAGE_OR_STRING = new RegExp(
  `(\\|\\s*(?:json|logfmt|regexp|pattern|unpack|label_format|signature|drop|keep)\\b)|${STRING}`, "gi");
// After the labels of such a stage, != and !~ would be read as a matcher of the last one.
const PROJECTION_STAGE = /\|\s*(?:drop|keep)\s/i;
const METACHARACTER = /[\\^$.*+?()[\]{}|]/g;

/** @type {Record<string, number>} */
const UNIT_MS = { ms: 1, s: 1e3, m: 60e3, h: 3600e3, d: 86_400e3, w: 7 * 86_400e3, y: 365 * 86_400e3 };

/** @param {string} query */
export function removeComments(query) {
  return query.replace(COMMENT_OR_STRING, (_match, literal) => literal ?? " ").trim();
}

/** @param {string} text */
export function escapeRegularExpression(text) {
  return text.replace(METACHARACTER, "\\$&");
}

/**
 * @param {string} text A string literal, or a bare word.
 * @returns {string | undefined} Undefined for an escape that JSON lacks.
 */
export function parseString(text) {
  try {
    return text.startsWith('"') ? String(JSON.parse(text)) : text.replace(/^`|`$/g, "");
  } catch {
    return undefined;
  }
}

/** @param {string} query */
export function isLogQuery(query) {
  return /^[\s(]*\{/.test(removeComments(query));
}

/**
 * Removes comments and enclosing parentheses, so that the selector comes first and stages can be appended.
 * @param {string} query A log query.
 * @returns {string}
 */
function normalizeLogQuery(query) {
  const text = removeComments(query);
  if (!text.startsWith("(")) return text;
  let depth = 0;
  for (const { 0: token, index } of text.matchAll(PARENTHESIS_OR_STRING)) {
    if (token === "(") ++depth;
    if (token === ")" && --depth === 0) return normalizeLogQuery(text.slice(1, index) + text.slice(index + 1));
  }
  return text;
}

/**
 * @param {string} query A log query.
 * @param {string} stages
 */
export function appendStages(query, stages) {
  return `${normalizeLogQuery(query)} ${stages}`;
}

/**
 * @param {string} query A log query.
 * @param {number} windowMs
 */
export function makeCountQuery(query, windowMs) {
  return `sum by (level) (count_over_time(${normalizeLogQuery(query)} [${windowMs}ms]))`;
}

/**
 * @param {string} text Such as "1m30s".
 * @returns {number} Infinity if `text` is invalid, which is for the node to report.
 */
function parseWindow(text = "") {
  const terms = [...text.matchAll(/([\d.]+)([^\d.]*)/g)];
  return terms.reduce((sum, [, count, unit]) => sum + Number(count) * UNIT_MS[unit], 0) || Infinity;
}

/**
 * The lengths of the ranges, such as [1m], of a metric query.
 * @param {string} query
 */
export function listWindowsMs(query) {
  return [...removeComments(query).matchAll(WINDOW_OR_STRING)].map(([, window]) => parseWindow(window))
    .filter(Number.isFinite);
}

/**
 * @param {string} query A metric query.
 * @param {(windowMs: number) => number} getNewWindowMs
 */
export function mapWindows(query, getNewWindowMs) {
  return removeComments(query).replace(WINDOW_OR_STRING, (match, window) => {
    const windowMs = parseWindow(window);
    return windowMs === Infinity || getNewWindowMs(windowMs) === windowMs ? match : `[${getNewWindowMs(windowMs)}ms]`;
  });
}

/** @param {string} query */
function removeLiterals(query) {
  return removeComments(query).replace(new RegExp(STRING, "g"), "");
}

/**
 * The name of the range aggregation of `query`, in lower case; empty if the query also has a calculation.
 * @param {string} query A metric query.
 */
function findOnlyRangeFunction(query) {
  const match = /^[\w\s(),.]*?(\w+)\s*\([\d\s(,.]*\{[^[\]]*\[[^\]]*\](?:[^()]*\))?[\w\s(),]*$/
    .exec(removeLiterals(query));
  return match?.[1].toLowerCase() ?? "";
}

/**
 * True if `query` only aggregates the lines of its window. A rate, an absence and a calculation depend on its length.
 * @param {string} query A metric query.
 */
export function canShrinkWindow(query) {
  return /^(?!(rate|bytes_rate|rate_counter|absent_over_time)$)./.test(findOnlyRangeFunction(query));
}

/**
 * True if `query` counts lines or bytes, so that a series without a sample has the value 0.
 * @param {string} query A metric query.
 */
export function isZeroWithoutLines(query) {
  return /^(count_over_time|bytes_over_time|rate|bytes_rate)$/.test(findOnlyRangeFunction(query)) &&
    !/\b(unwrap|(approx_)?topk|bottomk)\b/i.test(removeLiterals(query));
}

/**
 * The part of a log query that precedes its first stage that may change labels.
 * @param {string} query Without comments.
 */
export function removeLabelStages(query) {
  return query.slice(0, [...query.matchAll(LABEL_STAGE_OR_STRING)].find(([, stage]) => stage !== undefined)?.index);
}

/**
 * The last stage of `query` that may change labels.
 * @param {string} query Without comments.
 */
export function findLastLabelStage(query) {
  return [...query.matchAll(LABEL_STAGE_OR_STRING)].findLast(([, stage]) => stage !== undefined);
}

/**
 * Replaces the matchers that the new one repeats or contradicts. Service and level go into the selector, where they
 * use the index. Others go last, because a parser may make them. After a stage that changes labels, every matcher
 * goes last, and those before that stage remain, because they compare other values.
 * @param {string} query A log query.
 * @param {string} label
 * @param {string} operator
 * @param {string} value
 */
export function addFilter(query, label, operator, value) {
  const isReplaced = (/** @type {string} */ matcher) => {
    const [, name, oldOperator, literal] = new RegExp(`^${EQUALITY}$`).exec(matcher) ?? [];
    if (name === undefined || getLabelName([parseString(name) ?? ""]) !== label) return false;
    return parseString(literal) === value || (oldOperator === "=" && operator === "=");
  };
  const comparison = `${label}${operator}${JSON.stringify(value)}`;
  // Without parentheses, `| json!="a"` is the parser and a line filter.
  const isAmbiguous = /^(?:json|logfmt|unpack|decolorize)!/i.test(comparison);
  const newMatcher = isAmbiguous ? `(${comparison})` : comparison;
  const text = normalizeLogQuery(query);
  const removeReplacedStages = (/** @type {string} */ stages) =>
    stages.replace(EQUALITY_STAGE_OR_STRING, (match, matcher, _name, _operator, _literal, offset) => {
      if (!matcher || !isReplaced(matcher)) return match;
      const precedesExclusion = stages.slice(offset + match.length).trimStart().startsWith("!");
      return precedesExclusion && PROJECTION_STAGE.test(text) ? ' |= ""' : "";
    });
  const labelStage = findLastLabelStage(text);
  if (labelStage) {
    return `${text.slice(0, labelStage.index)}${removeReplacedStages(text.slice(labelStage.index))} | ${newMatcher}`;
  }
  const [selector = "", matcherList = ""] = SELECTOR.exec(text) ?? [];
  const matchers = (matcherList.match(SELECTOR_MATCHER) ?? []).map((matcher) => matcher.trim())
    .filter((matcher) => matcher !== "" && !isReplaced(matcher));
  const pipeline = removeReplacedStages(text.slice(selector.length));
  return ["service", "service_name", "level"].includes(label)
    ? `{${[...matchers, newMatcher].join(", ")}}${pipeline}`
    : `{${matchers.join(", ")}}${pipeline} | ${newMatcher}`;
}

/**
 * A label selects only the last of the fields that share it, so an earlier one is found by its path.
 * @param {string} query A log query.
 * @param {{label: string, text: string, name?: string, isShadowed?: boolean}} field
 * @param {"=" | "!="} operator
 */
export function addFieldFilter(query, { label, text, name, isShadowed }, operator) {
  if (!isShadowed) return addFilter(query, label, operator, text);
  const pattern = JSON.stringify(`^${escapeRegularExpression(text)}$`);
  const exclusion = PROJECTION_STAGE.test(query) ? '|= "" !~' : "!~";
  const filter = operator === "=" ? "|~" : exclusion;
  return `${normalizeLogQuery(query)} ${filter} any_field(${pattern}, ${JSON.stringify(name)})`;
}

/**
 * The name by which a query refers to the field at `path`.
 * @param {string[]} path
 */
export function getLabelName(path) {
  return path.join("_").replace(/[^\w\u0080-\uffff]/g, "_").replace(/^(?=\d|$)/, "_");
}

/**
 * The text that `pattern` matches, or undefined if it is more than a literal.
 * @param {string} pattern
 */
function getLiteralText(pattern) {
  const body = pattern.replace(/^\(\?i\)/, "").replace(/\\./gs, (escape) => (escape === "\\b" ? "" : escape));
  return /[\\^$.*+?()[\]{}|]/.test(body.replace(/\\\W/g, "")) ? undefined : body.replace(/\\(\W)/g, "$1");
}

/**
 * Matches the literal text that the line filters of `query` require. Other regular expressions are not highlighted,
 * because the browser's engine backtracks and could block the page.
 * @param {string} query
 */
export function makeHighlightPattern(query) {
  const terms = [...removeComments(query).matchAll(LINE_FILTER_OR_STRING)].flatMap(([, operator, operands = ""]) =>
    (operands.match(new RegExp(STRING, "g")) ?? []).map((literal) => parseString(literal) ?? "")
      .map((text) => (operator === "|=" ? text : getLiteralText(text) ?? "")));
  const alternatives = terms.filter((term) => term !== "").map(escapeRegularExpression);
  return alternatives.length > 0 ? new RegExp(`(${alternatives.join("|")})`, "i") : undefined;
}
