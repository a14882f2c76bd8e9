// The cluster's health in the header of the search page. A healthy cluster shows nothing.
import { hasSessionEnded } from "../common/api.js";
import { getElement, updateChildren } from "../common/dom.js";
import { isForbidden, makeOtherNodeLinks, pollStatus } from "../common/status_poller.js";
import { watchSession } from "../common/token.js";

const POLL_INTERVAL_MS = 5000;

/**
 * @param {import("../cluster/status.js").Health | "unknown" | undefined} health Undefined if it is forbidden.
 * @param {unknown} [error] Why it is unknown.
 */
function showHealth(health, error) {
  const problem = hasSessionEnded(error) ? "The session has ended. Reload the page" : "This node does not answer";
  const badge = getElement("health");
  badge.hidden = health === undefined || health === "healthy";
  badge.dataset.health = health;
  updateChildren(badge, !badge.hidden && (health === "unknown" ? problem : `Cluster ${health}`));
  updateChildren(getElement("failover"), health === "unknown" && makeOtherNodeLinks(error));
}

export function watchClusterHealth() {
  watchSession(() => {
    showHealth("unknown");
    updateChildren(getElement("health"), "Status unknown");
    updateChildren(getElement("failover"));
  });
  pollStatus(POLL_INTERVAL_MS, (status) => showHealth(status.health),
    (error) => showHealth(isForbidden(error) ? undefined : "unknown", error));
}
