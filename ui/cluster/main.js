// The cluster page. It polls the status, and keeps the last one on display, marked as stale, while polls fail.
import { encodeParameters, getErrorMessage } from "../common/api.js";
import { getElement, makeButton, makeElement, makeLegendEntry, setChildren, updateChildren } from "../common/dom.js";
import { clearNotice, showNotice } from "../common/notice.js";
import { isForbidden, makeOtherNodeLinks, pollStatus } from "../common/status_poller.js";
import { addTenant, getTenant, updateHeaderLinks } from "../common/tenant.js";
import { formatTime, getTimeZoneName } from "../common/time.js";
import { showSignOutButton, watchSession } from "../common/token.js";
import { showCoordinatorTable } from "./coordinator_table.js";
import { showNodeTable } from "./node_table.js";
import { fetchLocalParts, makeShardDetails } from "./shard_details.js";
import { showShardMap, showShardTable } from "./shard_views.js";
import { REPLICA_CONDITIONS } from "./status.js";
import { makeSummary } from "./summary.js";

/** @import { ClusterStatus, View } from "./status.js" */

const POLL_INTERVAL_MS = 2000;
const STATUS_ELEMENT_IDS = ["updated", "summary", "shard-map", "shard-details", "shards", "nodes", "coordinators"];

const page = getElement("cluster-page");
/** @type {ClusterStatus | undefined} */
let status;
/** @type {{shard: string, parts: import("./shard_details.js").LocalParts} | undefined} */
let localReplica;

/** @returns {View} */
function readView() {
  const parameters = new URLSearchParams(location.search);
  return { shard: parameters.get("shard"), node: parameters.get("node"), changeSelection };
}

/** @type {View["changeSelection"]} */
async function changeSelection(change) {
  const { shard, node } = { ...readView(), ...change };
  const parameters = { shard: shard ?? undefined, node: node ?? undefined, tenant: getTenant() || undefined };
  history.pushState(null, "", `?${encodeParameters(parameters)}`);
  await refreshPage();
  if (change.shard) getElement("shard-details").scrollIntoView({ block: "nearest" });
  if (change.node) getElement("node-filter").scrollIntoView({ block: "center" });
}

function renderPage() {
  if (!status) return;
  const view = readView();
  const focusedId = document.activeElement?.id ?? "";
  const shard = status.shards.find((candidate) => String(candidate.shard) === view.shard);
  page.hidden = false;
  updateChildren(getElement("summary"), ...makeSummary(status));
  updateChildren(getElement("node-filter"), view.node !== null &&
    makeButton(`on ${view.node} ×`, () => changeSelection({ node: null }),
      { id: "clear-node", title: "Show all shards" }));
  showShardMap(getElement("shard-map"), status.shards, view);
  updateChildren(getElement("shard-details"),
    view.shard !== null && !shard && makeElement("p", { id: "unknown-shard", class: "muted" },
      `The cluster has no shard ${view.shard}. Its shards are 0 to ${status.shards.length - 1}.`),
    shard && localReplica?.shard === view.shard && makeShardDetails(shard, localReplica.parts, status.nodes, view));
  showShardTable(getElement("shards"), status.shards, view);
  showNodeTable(getElement("nodes"), status, view);
  showCoordinatorTable(getElement("coordinators"), status.coordinators);
  // A row that changed its index has a new button.
  document.getElementById(focusedId)?.focus({ preventScroll: true });
}

// The verdict does not wait for the parts of the selected shard.
async function refreshPage() {
  renderPage();
  const { shard } = readView();
  if (shard === null) return;
  const parts = await fetchLocalParts(shard);
  if (shard !== readView().shard) return;
  localReplica = { shard, parts };
  renderPage();
}

/** @param {ClusterStatus} newStatus */
function showStatus(newStatus) {
  status = newStatus;
  document.title = `Cluster ${status.health} · Wintrail`;
  page.classList.remove("stale");
  if (document.hidden) markStatusStale();
  clearNotice();
  setChildren(getElement("updated"), `Updated ${formatTime(Date.now()).slice(11, 19)} ${getTimeZoneName()}`);
  refreshPage();
}

function markStatusStale() {
  document.title = "Cluster status unknown · Wintrail";
  page.classList.add("stale");
}

function discardStatus() {
  status = localReplica = undefined;
  markStatusStale();
  page.hidden = true;
  for (const id of STATUS_ELEMENT_IDS) setChildren(getElement(id));
  showNotice("warning", "Status unknown");
}

/** @param {unknown} error */
function showFailure(error) {
  markStatusStale();
  if (isForbidden(error)) {
    discardStatus();
    return showNotice("warning", "This token cannot see the cluster",
      makeElement("span", {}, "It is bound to tenants, and this page covers all of them. Sign out to use another."),
      makeElement("a", { href: addTenant("./") }, "Back to the search"));
  }
  showNotice("error", status ? "This status is out of date" : "The status is unavailable",
    makeElement("span", {}, `${getErrorMessage(error)}. Retrying.`), makeOtherNodeLinks(error));
}

setChildren(getElement("legend"),
  ...REPLICA_CONDITIONS.map((condition) => makeLegendEntry({ "data-condition": condition }, condition)));
addEventListener("popstate", refreshPage);
// A hidden tab does not poll, but its title stays visible.
document.addEventListener("visibilitychange", () => document.hidden && markStatusStale());
watchSession(discardStatus);
updateHeaderLinks();
showSignOutButton();
pollStatus(POLL_INTERVAL_MS, showStatus, showFailure);
