// Explains how an input was read, an empty result or a failure, and offers the next step.
import { ApiError, getErrorMessage } from "../common/api.js";
import { getElement, makeButton, makeElement, setChildren } from "../common/dom.js";
import { showNotice } from "../common/notice.js";
import { makeOtherNodeLinks } from "../common/status_poller.js";
import { addTenant } from "../common/tenant.js";
import { parseDuration } from "../common/time.js";
import { isId, isPlainText, makeFieldQuery, makeMessageQuery, makeTextQuery, suggestQuery } from "./query_input.js";

/** @import { Coverage, Search } from "./search.js" */

const WIDER_RANGES = ["1h", "24h", "7d", "30d"];

/** @param {Search} search */
export function showInputHint({ state: { query: input }, navigate }) {
  const hint = getElement("hint");
  const suggestion = isPlainText(input) && suggestQuery(input);
  if (suggestion) {
    setChildren(hint, "This was searched as text. To filter by field, use ",
      makeButton(makeElement("code", {}, suggestion), () => navigate({ query: suggestion }), { class: "link" }));
  } else if (isId(input)) {
    setChildren(hint, "This was looked up as a whole id, in messages and fields. ",
      makeButton("Find it inside longer words too", () => navigate({ query: makeTextQuery(input) }),
        { class: "link" }));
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
 * @param {Search} search
 * @param {string} title Applies only if no shard is missing.
 * @param {Coverage} coverage
 */
export function showEmptyState({ state, range, form, navigate }, title, coverage) {
  if (coverage.missing_shards?.length) {
    return setChildren(getElement("results-footer"), makeElement("div", { class: "empty-state" },
      makeElement("h2", {},
        isEveryShardMissing(coverage) ? "Nothing could be searched" : "No matches in the available shards"),
      makeElement("p", {}, "The missing shards may hold matching lines.")));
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
function markQuery(query, lineNumber, column) {
  const line = query.split("\n")[lineNumber - 1] ?? "";
  const prefix = new TextDecoder().decode(new TextEncoder().encode(line).subarray(0, column - 1));
  return makeElement("pre", {}, prefix, makeElement("mark", {}, line.slice(prefix.length) || " "));
}

/**
 * @param {Search} search
 * @param {unknown} error
 * @param {string} title For a failure that is not the fault of the query or the tenant.
 */
export function showFailure({ state, form, navigate }, error, title = "The search failed") {
  const text = getErrorMessage(error);
  const message = makeElement("span", {}, text);
  const { status, code } = error instanceof ApiError ? error : { status: undefined, code: undefined };
  if (state.tenant && (status === 403 || (status === 400 && text.includes("X-Scope-OrgID")))) {
    return showNotice("error", "This tenant cannot be searched",
      makeElement("span", {}, text.replace("X-Scope-OrgID", "tenant")),
      makeButton("Use the default tenant", () => navigate({ tenant: "" })));
  }
  if (status !== 400) {
    return showNotice("error", title, message, makeButton("Retry", () => navigate({})),
      status === 503 && !state.allowsPartial &&
        makeButton("Search what is available", () => navigate({ allowsPartial: true }), { id: "allow-partial" }),
      status !== 0 && makeElement("a", { href: addTenant("cluster.html") }, "Cluster status"), makeOtherNodeLinks());
  }
  if (code === "limit_exceeded") return showNotice("error", "The query exceeds a limit", message);
  if (isPlainText(state.query) && text.includes("any_field")) {
    navigate({ query: makeMessageQuery(state.query) });
    return showNotice("warning", "Only messages were searched",
      makeElement("span", {}, "Fields can be searched once every node is upgraded."));
  }
  if (isPlainText(state.query) && text.includes("expected ')', found ','")) {
    navigate({ query: makeFieldQuery(state.query) });
    return showNotice("warning", "Services and levels were not searched",
      makeElement("span", {}, "They can be searched once every node is upgraded."));
  }
  const position = /line (\d+), column (\d+)/.exec(text);
  showNotice("error", "The query is invalid", message,
    !isPlainText(state.query) &&
      makeButton("Search for it as text", () => navigate({ query: makeTextQuery(state.query) })),
    position && markQuery(form.query, Number(position[1]), Number(position[2])));
}
