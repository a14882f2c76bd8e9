// The nodes, with those that need attention first.
import { makeButton, makeElement } from "../common/dom.js";
import { formatBytes } from "../common/format.js";
import { formatDuration } from "../common/time.js";
import { showTable } from "./paged_table.js";
import { describeNode, listReplicas } from "./status.js";

/** @import { ClusterNode, ClusterStatus, View } from "./status.js" */

const HEALTH_ORDER = ["unavailable", "degraded", "healthy"];

/**
 * @param {HTMLElement} container
 * @param {ClusterStatus} status
 * @param {View} view
 */
export function showNodeTable(container, { nodes, shards }, view) {
  const replicasByNode = Map.groupBy(shards.flatMap(listReplicas), (replica) => replica.node);
  const getRank = (/** @type {ClusterNode} */ node) => HEALTH_ORDER.indexOf(describeNode(node).health);
  showTable(container, nodes.toSorted((left, right) => getRank(left) - getRank(right)), {
    headings: ["Node", "State", "Machine", "URL", "Active replicas", "Stored", "Free", "Uptime", "Version"],
    numericColumns: [4, 5, 6, 7, 8],
    makeCells: (node) => {
      const { health, text } = describeNode(node);
      const replicas = replicasByNode.get(node.name) ?? [];
      const activeCount = replicas.filter((replica) => replica.state === "active").length;
      const measurements = [formatBytes(node.stored_bytes ?? 0), formatBytes(node.free_disk_bytes ?? 0),
        formatDuration((node.uptime_seconds ?? 0) * 1000), node.version];
      return [
        node.gateway_only ? node.name : makeButton(node.name, () => view.changeSelection({ node: node.name }),
          { id: `node-${node.name}`, class: "link", title: "Show only its shards" }),
        makeElement("span", { class: "badge", "data-health": health, title: node.disk_problem || undefined }, text),
        node.site ? `${node.site} / ${node.machine}` : node.machine, node.url,
        node.gateway_only ? "gateway only" : `${activeCount} / ${replicas.length}`,
        ...measurements.map((measurement) => node.reachable && measurement),
      ];
    },
  });
}
