// The response of /api/v1/status, which docs/http-api.md specifies, and what the page derives from it.
import { formatBytes, formatCount } from "../common/format.js";

/** @typedef {"healthy" | "degraded" | "unavailable"} Health */
/**
 * @typedef {object} Replica The optional fields are absent if its node did not answer.
 * @property {string} node
 * @property {"active" | "starting" | "lost" | "unreachable"} state
 * @property {number} [position]
 * @property {number} [lag]
 * @property {number} [first_block]
 * @property {number} [last_block]
 * @property {number} [part_count]
 * @property {number} [bytes]
 * @property {number} [pending_parts]
 * @property {number} [pending_bytes]
 * @property {number} [postponed_bytes]
 * @property {boolean} [temporary]
 * @property {string} [tier_problem]
 * @property {string} [problem]
 * @property {string} [query_error]
 */
/**
 * @typedef {object} Shard Its position and sizes are null if no replica knows them.
 * @property {number} shard
 * @property {Health} health
 * @property {boolean} accepts_inserts
 * @property {boolean} serves_queries
 * @property {number | null} log_position
 * @property {number | null} part_count
 * @property {number | null} rows
 * @property {number | null} bytes
 * @property {number | null} remote_bytes
 * @property {number | null} upload_backlog_bytes
 * @property {string[]} placement
 * @property {string[]} retiring
 * @property {Replica[]} replicas
 * @property {Replica | null} absent_replica The one for which a temporary replica stands in.
 */
/**
 * @typedef {object} ClusterNode The optional fields are absent if it is unreachable.
 * @property {string} name
 * @property {string} machine
 * @property {string} site
 * @property {string} url
 * @property {"active" | "draining"} state
 * @property {boolean} gateway_only
 * @property {boolean} reachable
 * @property {string} [version]
 * @property {number} [uptime_seconds]
 * @property {boolean} [shutting_down]
 * @property {boolean} [store_quorum]
 * @property {"ok" | "disk_full" | "disk_failure"} [disk]
 * @property {string} [disk_problem]
 * @property {string[]} [unreachable_peers]
 * @property {number} [stored_bytes]
 * @property {number} [free_disk_bytes]
 */
/**
 * @typedef {object} Coordinator
 * @property {string} name
 * @property {string} url
 * @property {"voting" | "learner" | "leaderless" | "unreachable"} state
 * @property {string} [error]
 * @property {boolean} [leader]
 * @property {number} [database_bytes]
 */
/**
 * @typedef {object} ClusterStatus
 * @property {Health} health
 * @property {string} served_by
 * @property {string} cluster_id
 * @property {number} epoch
 * @property {boolean} store_quorum
 * @property {boolean} totals_complete
 * @property {string[]} problems
 * @property {Coordinator[]} coordinators
 * @property {boolean} store_needs_restore
 * @property {string[]} store_alarms
 * @property {string} store_write_error
 * @property {number | null} retention_seconds
 * @property {{location: string, after_seconds: number}} [tiering]
 * @property {number} format_version
 * @property {string[]} format_version_held_by
 * @property {boolean} rebalancing
 * @property {ClusterNode[]} nodes
 * @property {Shard[]} shards
 */
/**
 * @typedef {object} View What the user has selected. The URL holds it.
 * @property {string | null} shard
 * @property {string | null} node
 * @property {(change: {shard?: string | null, node?: string | null}) => void} changeSelection
 */

// Replicas answer at slightly different times, so a small lag is normal.
const MAX_NORMAL_LAG = 3;

export const REPLICA_CONDITIONS = /** @type {const} */ (["active", "behind", "temporary", "rebuilding", "down"]);

/** @param {Shard} shard */
export function listReplicas({ replicas, absent_replica: absentReplica }) {
  return absentReplica ? [...replicas, absentReplica] : replicas;
}

/**
 * Which tiered lines `replica` cannot read. Its other problems with object storage affect no query.
 * @param {Replica} replica
 * @returns {"all" | "some" | undefined}
 */
export function findUnreadableLines({ tier_problem: problem = "" }) {
  if (problem.startsWith("cannot read an object")) return "all";
  return /^\d+ objects? \w+ missing or damaged/.test(problem) ? "some" : undefined;
}

/** @param {Replica} replica */
function hasOnlyNewLines({ temporary, postponed_bytes: postponedBytes = 0 }) {
  return Boolean(temporary) && postponedBytes > 0;
}

/**
 * The fraction of a replica's bytes that are on its disk.
 * @param {Replica} replica
 */
export function getRebuildProgress({ bytes = 0, pending_bytes: pendingBytes = 0 }) {
  return bytes > 0 ? Math.max(1 - pendingBytes / bytes, 0) : 0;
}

/** @param {Replica} replica */
export function getReplicaProblem(replica) {
  const queryProblem = hasOnlyNewLines(replica)
    ? "it holds only new lines, and copies the older ones if another replica fails" : replica.query_error;
  return [replica.problem || queryProblem, replica.tier_problem].filter(Boolean).join("; ");
}

/**
 * The text omits the problem, which is usually the same for many replicas, and which the summary states once.
 * @param {Replica} replica
 * @returns {{condition: typeof REPLICA_CONDITIONS[number], text: string}}
 */
export function describeReplica(replica) {
  const { state, lag = 0, problem } = replica;
  if (state === "unreachable") return { condition: "down", text: "down" };
  if (hasOnlyNewLines(replica)) return { condition: "temporary", text: "temporary, only new lines" };
  if (state === "lost") {
    const percent = Math.floor(100 * getRebuildProgress(replica));
    return { condition: "rebuilding", text: `rebuilding ${percent}%, ${formatBytes(replica.pending_bytes ?? 0)} left` };
  }
  if (state === "starting") return { condition: "behind", text: problem ? "waiting" : "starting" };
  if (replica.query_error) return { condition: "behind", text: "serves no queries" };
  if (findUnreadableLines(replica)) return { condition: "behind", text: "cannot read tiered lines" };
  if (replica.tier_problem) return { condition: "behind", text: "tiering problem" };
  if (replica.temporary) return { condition: "temporary", text: "temporary" };
  return { condition: lag > MAX_NORMAL_LAG || problem ? "behind" : "active", text: `lag ${formatCount(lag)}` };
}

/**
 * The blocks that queries see on `replica`, or undefined if there are none.
 * @param {Replica} replica
 */
export function getBlockRange({ first_block = 0, last_block = 0 }) {
  return last_block >= Math.max(first_block, 1) ? { first_block, last_block } : undefined;
}

/**
 * Higher is more urgent, and 0 needs no attention.
 * @param {Shard} shard
 */
export function getShardSeverity(shard) {
  const abnormalCount = listReplicas(shard)
    .filter((replica) => describeReplica(replica).condition !== "active").length;
  return abnormalCount + shard.retiring.length / 10 + (shard.health === "unavailable" ? 100 : 0);
}

/**
 * @param {ClusterNode} node
 * @returns {{health: Health, text: string}}
 */
export function describeNode(node) {
  if (!node.reachable) return { health: "unavailable", text: "down" };
  if (node.disk && node.disk !== "ok") return { health: "unavailable", text: node.disk.replace("_", " ") };
  if (node.shutting_down) return { health: "degraded", text: "stopping" };
  if (!node.store_quorum) return { health: "degraded", text: "no store" };
  if (node.unreachable_peers?.length) return { health: "degraded", text: "partitioned" };
  return node.state === "draining" ? { health: "degraded", text: "draining" } : { health: "healthy", text: "up" };
}
