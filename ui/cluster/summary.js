// The verdict, the totals, and what needs attention.
import { makeElement } from "../common/dom.js";
import { formatBytes, formatCompact, formatCount } from "../common/format.js";
import { describeReplica } from "./status.js";

/** @import { ClusterStatus, Health } from "./status.js" */

const MAX_LISTED_NAME_COUNT = 8;
const MAX_FINDING_COUNT = 12;
const VERDICTS = {
  healthy: "Every replica is active.",
  degraded: "Every shard takes inserts and serves queries, with less redundancy.",
  unavailable: "At least one shard refuses inserts or queries.",
};

/**
 * One line for each cause, however many shards or nodes it concerns.
 * @param {ClusterStatus} status
 */
function listFindings(status) {
  /** @type {[string, string | number][]} */
  const subjects = [];
  for (const node of status.nodes) {
    if (!node.reachable) subjects.push(["Unreachable nodes", node.name]);
    else if (status.store_quorum && !node.store_quorum) subjects.push(["Nodes that cannot reach the store", node.name]);
  }
  for (const shard of status.shards) {
    if (!shard.accepts_inserts) subjects.push(["Inserts are refused for shards", shard.shard]);
    if (!shard.serves_queries) subjects.push(["Queries fail for shards", shard.shard]);
  }
  for (const { shard, retiring, replicas } of status.shards) {
    if (retiring.length > 0) subjects.push(["A replica is moving for shards", shard]);
    for (const { node, state, problem } of replicas) {
      if (state === "lost") subjects.push([`${node} is rebuilding shards`, shard]);
      if (problem) subjects.push([`${node} reports "${problem}" for shards`, shard]);
    }
  }
  return [
    !status.store_quorum && "The coordination store has no quorum. Start the stopped coordinators.",
    status.store_needs_restore && "The coordination store lost data. Run: wintrail admin restore-log",
    status.merges_paused && "Merges are paused. Run: wintrail admin merges resume",
    ...[...Map.groupBy(subjects, ([cause]) => cause)].map(([cause, members]) =>
      `${cause}: ${abbreviateList(members.map(([, name]) => String(name)), MAX_LISTED_NAME_COUNT).join(", ")}`),
  ].filter((finding) => finding !== false);
}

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

/** @param {ClusterStatus} status */
export function makeSummary(status) {
  const { health, nodes, shards, store_quorum: hasQuorum } = status;
  const replicas = shards.flatMap((shard) => shard.replicas);
  const rebuilding = replicas.filter((replica) => describeReplica(replica).condition === "rebuilding");
  const findings = abbreviateList(listFindings(status), MAX_FINDING_COUNT);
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
      makeStatistic("Store quorum", hasQuorum ? "yes" : "no", hasQuorum ? undefined : "unavailable"),
      makeStatistic("Largest lag", formatCount(replicas.reduce((lag, replica) => Math.max(lag, replica.lag ?? 0), 0))),
      rebuilding.length > 0 && makeStatistic("Left to rebuild", formatBytes(pendingBytes), "degraded"),
      makeStatistic("Lines", formatCompact(shards.reduce((sum, shard) => sum + shard.rows, 0))),
      makeStatistic("Size of one copy", formatBytes(shards.reduce((sum, shard) => sum + shard.bytes, 0)))),
  ];
}
