// The cluster page. It polls the status, and keeps the last one on display, marked as stale, while polls fail.
import { callApi, encodeParameters, getErrorMessage, waitForNextPoll } from "../common/api.js";
import { getElement, makeButton, makeElement, makeLegendEntry, setChildren } from "../common/dom.js";
import { clearNotice, showNotice } from "../common/notice.js";
import { formatTime, getTimeZoneName } from "../common/time.js";
import { showSignOutButton } from "../common/token.js";
import { showNodeTable } from "./node_table.js";
import { fetchLocalParts, makeShardDetails } from "./shard_details.js";
import { showShardMap, showShardTable } from "./shard_views.js";
import { getClusterPageUrl, REPLICA_CONDITIONS } from "./status.js";
import { makeSummary } from "./summary.js";

/** @import { ClusterStatus, View } from "./status.js" */

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_SUGGESTED_NODE_COUNT = 5;

const page = getElement("cluster-page");
/** @type {ClusterStatus | undefined} */
let status;
let isPointerDown = false;

/** @returns {View} */
function readView() {
  const parameters = new URLSearchParams(location.search);
  return { shard: parameters.get("shard"), node: parameters.get("node"), changeSelection };
}

/** @type {View["changeSelection"]} */
async function changeSelection(change) {
  const { shard, node } = { ...readView(), ...change };
  history.pushState(null, "", `?${encodeParameters({ shard: shard ?? undefined, node: node ?? undefined })}`);
  await renderPage();
  if (change.shard) getElement("shard-details").scrollIntoView({ block: "nearest" });
  if (change.node) getElement("node-filter").scrollIntoView({ block: "center" });
}

async function renderPage() {
  const view = readView();
  const parts = view.shard === null ? undefined : await fetchLocalParts(view.shard, REQUEST_TIMEOUT_MS);
  // Replacing an element between the press and the release would lose the click.
  if (!status || isPointerDown || view.shard !== readView().shard) return;
  const focusedId = document.activeElement?.id ?? "";
  const shard = status.shards.find((candidate) => String(candidate.shard) === view.shard);
  document.title = `Cluster ${status.health} · Wintrail`;
  page.hidden = false;
  setChildren(getElement("summary"), ...makeSummary(status));
  setChildren(getElement("node-filter"), view.node !== null &&
    makeButton(`on ${view.node} ×`, () => changeSelection({ node: null }),
      { id: "clear-node", title: "Show all shards" }));
  showShardMap(getElement("shard-map"), status.shards, view);
  setChildren(getElement("shard-details"), shard && makeShardDetails(shard, parts, status.nodes, view));
  showShardTable(getElement("shards"), status.shards, view);
  showNodeTable(getElement("nodes"), status, view);
  document.getElementById(focusedId)?.focus({ preventScroll: true });
}

/** @param {unknown} error */
function showFailure(error) {
  const links = (status?.nodes ?? []).filter((node) => node.reachable && node.url !== location.origin)
    .slice(0, MAX_SUGGESTED_NODE_COUNT).map((node) => makeElement("a", { href: getClusterPageUrl(node) }, node.name));
  document.title = "Cluster status unknown · Wintrail";
  page.classList.add("stale");
  showNotice("error", status ? "This status is out of date" : "The status is unavailable",
    makeElement("span", {}, `${getErrorMessage(error)}. Retrying.`, links.length > 0 && " Other nodes:"), ...links);
}

async function pollStatus() {
  for (;;) {
    try {
      status = await callApi("status", { timeoutMs: REQUEST_TIMEOUT_MS });
      // A refresh would clear the text that the user is selecting.
      if (getSelection()?.type !== "Range") {
        await renderPage();
        page.classList.remove("stale");
        clearNotice();
        setChildren(getElement("updated"), `Updated ${formatTime(Date.now()).slice(11, 19)} ${getTimeZoneName()}`);
      } else {
        setChildren(getElement("updated"), "Paused while text is selected");
      }
    } catch (error) {
      showFailure(error);
    }
    await waitForNextPoll(POLL_INTERVAL_MS);
  }
}

setChildren(getElement("legend"),
  ...REPLICA_CONDITIONS.map((condition) => makeLegendEntry({ "data-condition": condition }, condition)));
addEventListener("pointerdown", (event) => (isPointerDown = event.button === 0));
for (const type of ["pointerup", "pointercancel", "blur"]) addEventListener(type, () => (isPointerDown = false));
addEventListener("popstate", renderPage);
showSignOutButton();
pollStatus();
