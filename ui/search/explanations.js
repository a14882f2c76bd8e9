// Explains how an input was read, an empty result or a failure, and offers the next step.
import { ApiError, getErrorMessage, hasSessionEnded } from "../common/api.js";
import { getElement, makeButton, makeElement, setChildren } from "../common/dom.js";
import { showNotice } from "../common/notice.js";
import { makeOtherNodeLinks } from "../common/status_poller.js";
import { addTenant } from "../common/tenant.js";
import { parseDuration } from "../common/time.js";
import {
  findInputIndex, isId, isPlainText, makeTextQuery, normalizeLevels, quoteText, splitInput, suggestQuery,
} from "./query_input.js";

/** @import { Coverage, Search } from "./search.js" */

export const ERROR_POSITION = /line (\d+), column (\d+)/;
const WIDER_RANGES = ["1h", "24h", "7d", "30d"];
const RECENT_RANGES = ["5m", "15m", "1h"];
const OBJECT_ERROR_CODES = ["object_unavailable", "object_lost"];

/** @param {Search} search */
export function showInputHint({ state: { query: input }, navigate }) {
  const { text, logql, isQuoted } = splitInput(input);
  /** @type {(explanation: string, query: string, label?: string) => void} */
  const showHint = (explanation, query, label) => setChildren(getElement("hint"), explanation,
    makeButton(label ?? makeElement("code", {}, query), () => navigate({ query }), { class: "link" }));
  const suggestion = !isQuoted && suggestQuery(text);
  if (suggestion) {
    showHint("This was searched as text. To filter by field, use ", suggestion);
  } else if (normalizeLevels(logql) !== logql) {
    showHint("Levels are stored normalised, so no line has this spelling. Use ",
      input.slice(0, -logql.length) + normalizeLevels(logql));
  } else if (isId(text)) {
    showHint("This was looked up as a whole id, in messages and fields. ", makeTextQuery(text, logql),
      "Find it inside longer words too");
  } else if (isQuoted && logql === "") {
    showHint("The text between the quotes was searched. ", quoteText(input), "Search for the quotes too");
  }
}

/** @param {string} tenant */
function formatInsertCommand(tenant) {
  const tenantFlag = tenant && ` --tenant '${tenant.replaceAll("'", "'\\''")}'`;
  return `echo hello | wintrail insert --url ${location.origin}${tenantFlag}`;
}

/** @param {Coverage} coverage */
export function isEveryShardMissing({ positions, missing_shards: missingShards = [] }) {
  return missingShards.length > 0 && Object.keys(positions).length === 0;
}

/**
 * A shard fails as a whole if one object of the range cannot be read, but recent lines are on the disks.
 * @param {Search} search
 */
function makeRecentRangeButton({ state, navigate }) {
  const since = RECENT_RANGES.findLast((text) =>
    typeof state.range !== "string" || parseDuration(text) < parseDuration(state.range));
  return since && makeButton(`Search the last ${since}`, () => navigate({ range: since }));
}

/** Replaces the title that says that no shard has answered, if it is shown. */
export function showUnreadLinesTitle() {
  document.getElementById("unsearched-title")?.replaceChildren("The lines could not be read");
}

/**
 * @param {Search} search
 * @param {string} title Applies only if no shard is missing.
 * @param {Coverage} coverage
 */
export function showEmptyState(search, title, coverage) {
  const { state, range, form, navigate } = search;
  if (coverage.missing_shards?.length) {
    setChildren(getElement("results-footer"), makeElement("div", { class: "empty-state" },
      isEveryShardMissing(coverage) ? makeElement("h2", { id: "unsearched-title" }, "Nothing could be searched")
        : makeElement("h2", {}, "No matches in the available shards"),
      makeElement("p", {}, "The missing shards may hold matching lines. A shard is also missing if it cannot read " +
        "the tiered lines of this range, and a shorter range then finds its newer lines."),
      makeRecentRangeButton(search)));
    if (search.hasShardAnswer) showUnreadLinesTitle();
    return;
  }
  const widerRange = WIDER_RANGES.find((since) => parseDuration(since) > range.endMs - range.startMs);
  const hasFilters = form.query !== "{}";
  setChildren(getElement("results-footer"), makeElement("div", { class: "empty-state" },
    makeElement("h2", {}, title, state.tenant && ` for tenant ${state.tenant}`),
    !hasFilters &&
      makeElement("p", {}, "To store a line, run ", makeElement("code", {}, formatInsertCommand(state.tenant))),
    widerRange && makeButton(`Search the last ${widerRange}`, () => navigate({ range: widerRange })),
    hasFilters && makeButton("Clear the query", () => navigate({ query: "" }))));
}

/**
 * @param {string} query
 * @param {number} lineNumber From 1.
 * @param {number} column From 1, in bytes of UTF-8.
 */
function findQueryIndex(query, lineNumber, column) {
  const lines = query.split("\n");
  const prefix = new TextDecoder().decode(new TextEncoder().encode(lines[lineNumber - 1]).subarray(0, column - 1));
  return [...lines.slice(0, lineNumber - 1), prefix].join("\n").length;
}

/**
 * The node's position is in the completed query, and is shown as one in the input.
 * @param {Search} search
 * @param {string} message
 */
function showQueryError({ state: { query: input }, form, navigate }, message) {
  const title = "The query is invalid";
  if (isPlainText(input)) return showNotice("error", title, makeElement("span", {}, message));
  const button = makeButton("Search for it as text", () => navigate({ query: quoteText(input) }));
  const [, lineNumber, column] = ERROR_POSITION.exec(message) ?? [];
  if (lineNumber === undefined) return showNotice("error", title, makeElement("span", {}, message), button);
  const index = findInputIndex(input, findQueryIndex(form.query, Number(lineNumber), Number(column)));
  const precedingLines = input.slice(0, index).split("\n");
  const prefix = precedingLines[precedingLines.length - 1];
  const position = `line ${precedingLines.length}, column ${[...prefix].length + 1}`;
  showNotice("error", title, makeElement("span", {}, message.replace(ERROR_POSITION, position)), button,
    makeElement("pre", {}, prefix, makeElement("mark", {}, input.slice(index).split("\n")[0] || " ")));
}

/**
 * @param {Search} search
 * @param {unknown} error
 * @param {string} title For a failure that is not the fault of the query or the tenant.
 */
export function showFailure(search, error, title = "The search failed") {
  const { state, navigate } = search;
  const text = getErrorMessage(error);
  const message = makeElement("span", {}, text);
  const { status, code } = error instanceof ApiError ? error : { status: undefined, code: undefined };
  if (state.tenant && (status === 403 || (status === 400 && text.includes("X-Scope-OrgID")))) {
    return showNotice("error", "This tenant cannot be searched",
      makeElement("span", {}, text.replace("X-Scope-OrgID", "tenant")),
      makeButton("Use the default tenant", () => navigate({ tenant: "" })));
  }
  if (hasSessionEnded(error)) return showNotice("error", title, message, makeButton("Reload", () => location.reload()));
  if (status !== 400) {
    const lacksObject = OBJECT_ERROR_CODES.includes(code ?? "");
    return showNotice("error", title, message,
      lacksObject && makeElement("span", {}, "Tiered lines cannot be read. A shorter range finds the newer lines."),
      lacksObject && makeRecentRangeButton(search), makeButton("Retry", () => navigate({})),
      status === 503 && !state.allowsPartial &&
        makeButton("Search what is available", () => navigate({ allowsPartial: true }), { id: "allow-partial" }),
      status !== 0 && makeElement("a", { href: addTenant("cluster.html") }, "Cluster status"),
      makeOtherNodeLinks(error));
  }
  if (code === "limit_exceeded") return showNotice("error", "The query exceeds a limit", message);
  showQueryError(search, text);
}
