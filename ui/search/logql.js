// Composes LogQL. The node parses it; this module recognises only strings, comments and the leading selector.

const STRING = /"(?:\\.|[^"\\])*"|`[^`]*`/.source;
const SELECTOR = new RegExp(`^\\{((?:${STRING}|[^}"\`])*)\\}`);
const COMMENT_OR_STRING = new RegExp(`(${STRING})|#.*`, "g");
const LINE_FILTER_OR_STRING = new RegExp(`(\\|[=~])\\s*(${STRING})|${STRING}`, "g");
const METACHARACTER = /[\\^$.*+?()[\]{}|]/g;

/** @param {string} query */
function removeComments(query) {
  return query.replace(COMMENT_OR_STRING, "$1").trim();
}

/** @param {string} text */
function escapeRegularExpression(text) {
  return text.replace(METACHARACTER, "\\$&");
}

/**
 * Whether `input` has no selector and does not begin with a pipeline stage.
 * @param {string} input
 */
export function isPlainText(input) {
  return !/^\s*(\||![=~]|$)|\{/.test(input);
}

/**
 * Turns plain text into a line filter, and adds a missing selector.
 * @param {string} input
 */
export function completeQuery(input) {
  const text = input.trim();
  if (isPlainText(text)) return `{} |~ ${JSON.stringify(`(?i)${escapeRegularExpression(text)}`)}`;
  return /^(\||!|$)/.test(text) ? `{} ${text}`.trim() : text;
}

/**
 * Selects the lines in which any of `labels` has `value`.
 * @param {string[]} labels
 * @param {string} value
 */
export function makeAnyFieldQuery(labels, value) {
  return `{} | ${labels.map((label) => `${label}=${JSON.stringify(value)}`).join(" or ")}`;
}

/** @param {string} query */
export function isLogQuery(query) {
  return removeComments(query).startsWith("{");
}

/**
 * @param {string} query A log query.
 * @param {number} windowMs
 */
export function makeCountQuery(query, windowMs) {
  return `sum by (level) (count_over_time(${removeComments(query)} [${windowMs}ms]))`;
}

/**
 * Service and level go into the selector, where they use the index. Others go last, because a parser may make them.
 * @param {string} query A log query.
 * @param {string} label
 * @param {"=" | "!="} operator
 * @param {string} value
 */
export function addFilter(query, label, operator, value) {
  const matcher = `${label}${operator}${JSON.stringify(value)}`;
  const text = removeComments(query);
  const selector = SELECTOR.exec(text);
  if (!selector || (label !== "service" && label !== "level")) {
    return text.endsWith(`| ${matcher}`) ? text : `${text} | ${matcher}`;
  }
  const matchers = selector[1].trim().replace(/,$/, "");
  if (`, ${matchers}, `.includes(`, ${matcher}, `)) return text;
  return `{${matchers === "" ? "" : `${matchers}, `}${matcher}}${text.slice(selector[0].length)}`;
}

/**
 * The name by which a query refers to the field at `path`.
 * @param {string[]} path
 */
export function getLabelName(path) {
  return path.join("_").replace(/[^A-Za-z0-9_]/gu, "_").replace(/^(?=\d|$)/, "_")
    .replace(/^(service_name|detected_level)$/, "$1_extracted");
}

/** @param {string} literal */
function parseString(literal) {
  try {
    return literal.startsWith("`") ? literal.slice(1, -1) : String(JSON.parse(literal));
  } catch {
    return ""; // An escape that JSON lacks.
  }
}

/**
 * Matches the literal text that the line filters of `query` require. Other regular expressions are not highlighted,
 * because the browser's engine backtracks and could block the page.
 * @param {string} query
 */
export function makeHighlightPattern(query) {
  const terms = [...query.matchAll(LINE_FILTER_OR_STRING)].flatMap(([, operator, literal]) => {
    if (operator === undefined) return [];
    if (operator === "|=") return [parseString(literal)];
    const pattern = parseString(literal).replace(/^\(\?i\)/, "").replace(/^\\b|\\b$/g, "");
    const text = pattern.replace(/\\(\W)/g, "$1");
    return escapeRegularExpression(text) === pattern ? [text] : [];
  });
  const alternatives = terms.filter((term) => term !== "").map(escapeRegularExpression);
  return alternatives.length > 0 ? new RegExp(`(${alternatives.join("|")})`, "i") : undefined;
}
