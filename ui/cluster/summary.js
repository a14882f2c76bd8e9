// The verdict, the totals, and what needs attention.
import { makeElement } from "../common/dom.js";
import { formatBytes, formatCompact, formatCount, formatQuantity } from "../common/format.js";
import { describeReplica, findUnreadableLines, listReplicas } from "./status.js";

/** @import { ClusterStatus, Health } from "./status.js" */

const MAX_FINDING_COUNT = 12;
const RETENTION_UNITS = /** @type {const} */ ([["day", 86_400], ["hour", 3600], ["minute", 60]]);

/**
 * The coordinators are asked for each status, whereas `store_quorum` lasts until the nodes' own requests time out.
 * @param {ClusterStatus} status
 */
function hasVotingMajority({ coordinators }) {
  const voters = coordinators.filter(({ state }) => state !== "learner");
  return 2 * voters.filter(({ state }) => state === "voting").length > voters.length;
}

/**
 * Returns a sentence for each way in which queries of tiered lines fail.
 * @param {ClusterStatus} status
 */
function describeTierFailures({ shards }) {
  const outcomes = shards.flatMap(({ replicas }) => {
    const failures = replicas.filter((replica) => replica.state === "active").map(findUnreadableLines);
    if (!failures.some(Boolean)) return [];
    // A replica reports a failure only after it has tried a read, so the others may or may not succeed.
    if (!failures.every(Boolean)) return "tiered lines may fail";
    return failures.includes("some") ? "some tiered lines fail" : "tiered lines fail";
  });
  return [...Map.groupBy(outcomes, (outcome) => outcome)].map(([outcome, { length }]) =>
    ` Queries of ${outcome} on ${length === shards.length ? "every shard" : `${length} of ${shards.length} shards`}.`);
}

/**
 * What works and what does not.
 * @param {ClusterStatus} status
 */
function describeAvailability(status) {
  const { health, shards } = status;
  if (health === "healthy") return "Every replica is active.";
  /** @type {(subject: string, ability: "accepts_inserts" | "serves_queries") => string} */
  const describeAbility = (subject, ability) => {
    const count = shards.filter((shard) => shard[ability]).length;
    if (count === shards.length) return `${subject} work on every shard.`;
    return count === 0 ? `${subject} fail on every shard.` : `${subject} work on ${count} of ${shards.length} shards.`;
  };
  const hasPartialResults = shards.some((shard) => !shard.serves_queries) &&
    shards.some((shard) => shard.replicas.some((replica) => replica.state === "active"));
  const inserts = !hasVotingMajority(status) && shards.some((shard) => shard.accepts_inserts)
    ? "Inserts may fail, because this node finds no majority of voting coordinators."
    : describeAbility("Inserts", "accepts_inserts");
  const tierFailures = describeTierFailures(status).join("");
  const queries = describeAbility(tierFailures ? "Queries of lines on the disks" : "Queries", "serves_queries");
  return `${inserts} ${queries}${tierFailures}` +
    (hasPartialResults ? ' "Search what is available" still reads the active replicas.' : "");
}

/** @param {ClusterStatus} status */
function findStoreFault(status) {
  if (!status.store_quorum) return "no quorum";
  if (status.store_needs_restore) return "lost data";
  if (status.store_alarms.length > 0) return status.store_alarms.join(", ");
  if (status.store_write_error) return "read-only";
  return hasVotingMajority(status) ? undefined : "quorum unconfirmed";
}

/** @param {number | null} seconds */
function formatRetention(seconds) {
  if (seconds === null) return "not set";
  const [unit, unitSeconds] = RETENTION_UNITS.find(([, length]) => seconds % length === 0) ?? ["second", 1];
  return formatQuantity(seconds / unitSeconds, unit);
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

/**
 * @param {ClusterStatus} status
 * @param {("rows" | "bytes" | "remote_bytes" | "upload_backlog_bytes")[]} fields
 * @param {(value: number) => string} formatValue
 */
function formatTotal({ shards, totals_complete: isComplete }, fields, formatValue) {
  const values = shards.flatMap((shard) => fields.flatMap((field) => shard[field] ?? []));
  if (values.length === 0) return "unknown";
  return `${isComplete ? "" : "at least "}${formatValue(values.reduce((sum, value) => sum + value, 0))}`;
}

/** @param {ClusterStatus} status */
export function makeSummary(status) {
  const { health, nodes, shards } = status;
  const storeFault = findStoreFault(status);
  const replicas = shards.flatMap(listReplicas);
  const permanentReplicas = replicas.filter((replica) => !replica.temporary);
  const temporaryCount = replicas.length - permanentReplicas.length;
  // A replica that lacks its older parts has no position, so its lag is the length of the log.
  const lags = replicas.map((replica) => (replica.state === "lost" ? 0 : replica.lag ?? 0));
  const hasObjects = status.tiering !== undefined || shards.some((shard) => shard.remote_bytes);
  const rebuilding = replicas.filter((replica) => describeReplica(replica).condition === "rebuilding");
  const findings = abbreviateList(status.problems, MAX_FINDING_COUNT);
  const pendingBytes = rebuilding.reduce((sum, replica) => sum + (replica.pending_bytes ?? 0), 0);
  return [
    makeElement("div", { class: "verdict", "data-health": health },
      makeElement("h1", { id: "verdict" }, health),
      makeElement("span", { id: "availability" }, describeAvailability(status)),
      makeElement("span", { class: "spacer" }),
      makeElement("span", { class: "muted" }, `cluster ${status.cluster_id} · epoch ${status.epoch}`),
      findings.length > 0 &&
        makeElement("ul", { id: "findings" }, ...findings.map((text) => makeElement("li", {}, text)))),
    makeElement("div", { class: "statistics" },
      makeRatio("Nodes up", nodes, (node) => node.reachable),
      makeRatio("Shards healthy", shards, (shard) => shard.health === "healthy"),
      makeRatio("Replicas active", permanentReplicas, (replica) => replica.state === "active"),
      temporaryCount > 0 && makeStatistic("Temporary replicas", formatCount(temporaryCount), "degraded"),
      makeRatio("Coordinators voting", status.coordinators, (coordinator) => coordinator.state === "voting"),
      makeStatistic("Store", storeFault ?? "writable", storeFault ? "unavailable" : undefined),
      makeStatistic("Largest lag", formatCount(lags.reduce((largest, lag) => Math.max(largest, lag), 0))),
      rebuilding.length > 0 && makeStatistic("Left to rebuild", formatBytes(pendingBytes), "degraded"),
      makeStatistic("Lines", formatTotal(status, ["rows"], formatCompact)),
      makeStatistic("Size of one copy", formatTotal(status, ["bytes", "remote_bytes"], formatBytes)),
      hasObjects && makeStatistic("In object storage", formatTotal(status, ["remote_bytes"], formatBytes)),
      status.tiering !== undefined &&
        makeStatistic("Left to upload", formatTotal(status, ["upload_backlog_bytes"], formatBytes)),
      makeStatistic("Retention", formatRetention(status.retention_seconds)),
      makeStatistic("Format version", String(status.format_version),
        status.format_version_held_by.length > 0 ? "degraded" : undefined)),
  ];
}
