// The verdict, the totals, and what needs attention.
import { makeElement } from "../common/dom.js";
import { formatBytes, formatCompact, formatCount } from "../common/format.js";
import { describeReplica } from "./status.js";

/** @import { ClusterStatus, Health } from "./status.js" */

const MAX_FINDING_COUNT = 12;
const VERDICTS = {
  healthy: "Every replica is active.",
  degraded: "Every shard takes inserts and serves queries, with less redundancy.",
  unavailable: "At least one shard refuses inserts or queries.",
};

/**
 * @param {string[]} items
 * @param {number} maxCount
 */
function abbreviateList(items, maxCount) {
  return items.length > maxCount ? [...items.slice(0, maxCount), `and ${items.length - maxCount} more`] : items;
}

/**
 * @param {string} name
 * @param {string} value
 * @param {Health} [health]
 */
function makeStatistic(name, value, health) {
  return makeElement("div", { class: "statistic", "data-health": health },
    makeElement("span", { class: "muted" }, name), makeElement("strong", {}, value));
}

/**
 * @template T
 * @param {string} name
 * @param {T[]} items
 * @param {(item: T) => boolean} isGood
 */
function makeRatio(name, items, isGood) {
  const goodCount = items.filter(isGood).length;
  return makeStatistic(name, `${formatCount(goodCount)} / ${formatCount(items.length)}`,
    goodCount < items.length ? "degraded" : undefined);
}

/**
 * @param {ClusterStatus} status
 * @param {"rows" | "bytes"} field
 * @param {(value: number) => string} formatValue
 */
function formatTotal({ shards, totals_complete: isComplete }, field, formatValue) {
  if (shards.every((shard) => shard[field] === null)) return "unknown";
  return `${isComplete ? "" : "at least "}${formatValue(shards.reduce((sum, shard) => sum + (shard[field] ?? 0), 0))}`;
}

/** @param {ClusterStatus} status */
export function makeSummary(status) {
  const { health, nodes, shards, store_quorum: hasQuorum } = status;
  const replicas = shards.flatMap((shard) => shard.replicas);
  const rebuilding = replicas.filter((replica) => describeReplica(replica).condition === "rebuilding");
  const findings = abbreviateList(status.problems, MAX_FINDING_COUNT);
  const pendingBytes = rebuilding.reduce((sum, replica) => sum + (replica.pending_bytes ?? 0), 0);
  return [
    makeElement("div", { class: "verdict", "data-health": health },
      makeElement("h1", { id: "verdict" }, health), makeElement("span", {}, VERDICTS[health]),
      makeElement("span", { class: "spacer" }),
      makeElement("span", { class: "muted" }, `cluster ${status.cluster_id} · epoch ${status.epoch}`),
      findings.length > 0 &&
        makeElement("ul", { id: "findings" }, ...findings.map((text) => makeElement("li", {}, text)))),
    makeElement("div", { class: "statistics" },
      makeRatio("Nodes up", nodes, (node) => node.reachable),
      makeRatio("Shards healthy", shards, (shard) => shard.health === "healthy"),
      makeRatio("Replicas active", replicas, (replica) => replica.state === "active"),
      makeRatio("Coordinators voting", status.coordinators, (coordinator) => coordinator.state === "voting"),
      makeStatistic("Store quorum", hasQuorum ? "yes" : "no", hasQuorum ? undefined : "unavailable"),
      makeStatistic("Largest lag", formatCount(replicas.reduce((lag, replica) => Math.max(lag, replica.lag ?? 0), 0))),
      rebuilding.length > 0 && makeStatistic("Left to rebuild", formatBytes(pendingBytes), "degraded"),
      makeStatistic("Lines", formatTotal(status, "rows", formatCompact)),
      makeStatistic("Size of one copy", formatTotal(status, "bytes", formatBytes))),
  ];
}
