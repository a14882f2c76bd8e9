// One shard: the block range of each replica, and the parts that cover it, on a common axis.
import { ApiError, callApi } from "../common/api.js";
import { makeButton, makeElement, makeTable } from "../common/dom.js";
import { formatBytes, formatCount, formatQuantity } from "../common/format.js";
import { makeNodeLink } from "../common/status_poller.js";
import { showTable } from "./paged_table.js";
import { makeReplicaCell } from "./shard_views.js";
import { describeReplica, findUnreadableLines, getBlockRange, getReplicaProblem, listReplicas } from "./status.js";

/** @import { ClusterNode, Shard, View } from "./status.js" */
/** @typedef {{first_block: number, last_block: number}} BlockRange */
/**
 * @typedef {BlockRange & {name: string, level: number, rows: number, bytes: number, min_timestamp: string,
 *   max_timestamp: string}} Part
 */
/** @typedef {Part[] | ApiError | undefined} LocalParts Undefined if this node has no active replica of the shard. */

const REQUEST_TIMEOUT_MS = 10_000;

/**
 * @param {string} shard
 * @returns {Promise<LocalParts>}
 */
export async function fetchLocalParts(shard) {
  try {
    /** @type {{state: string, parts: Part[]}} */
    const { state, parts } = await callApi(`shards/${encodeURIComponent(shard)}`, { timeoutMs: REQUEST_TIMEOUT_MS });
    return state === "active" ? parts : undefined;
  } catch (error) {
    if (error instanceof ApiError) return error.status === 404 ? undefined : error;
    throw error;
  }
}

/**
 * @param {Shard} shard
 * @param {ClusterNode[]} nodes
 * @param {ApiError | undefined} error
 */
function makeReplicaLinks(shard, nodes, error) {
  const links = nodes.filter((node) => node.reachable && shard.placement.includes(node.name))
    .flatMap((node) => [" ", makeNodeLink(node)]);
  const reason = error
    ? `The shard's parts could not be loaded: ${error.message}. They`
    : "This node has no active replica of the shard. Its parts";
  return makeElement("p", { class: "muted" }, `${reason} are listed on:`, ...links);
}

/** @param {Part[]} parts */
function makePartTable(parts) {
  const partTable = makeElement("div", { id: "parts" });
  showTable(partTable, parts, {
    headings: ["Part", "Blocks", "Level", "Lines", "Size", "Oldest line", "Newest line"],
    numericColumns: [1, 2, 3, 4],
    makeCells: (part) => [
      makeElement("code", {}, part.name), `${part.first_block}–${part.last_block}`, String(part.level),
      formatCount(part.rows), formatBytes(part.bytes),
      ...[part.min_timestamp, part.max_timestamp].map((timestamp) => timestamp.replace(/\.\d+/, "")),
    ],
  });
  return partTable;
}

/**
 * @param {Shard} shard
 * @param {LocalParts} localParts
 * @param {ClusterNode[]} nodes
 * @param {View} view
 */
export function makeShardDetails(shard, localParts, nodes, view) {
  const [parts, error] = localParts instanceof ApiError ? [undefined, localParts] : [localParts, undefined];
  const replicas = listReplicas(shard);
  const replicaRanges = replicas.map((replica) => [getBlockRange(replica) ?? []].flat());
  const ranges = [...replicaRanges.flat(), ...(parts ?? [])];
  const firstBlock = Math.min(...ranges.map((range) => range.first_block));
  const blockCount = Math.max(...ranges.map((range) => range.last_block)) + 1 - firstBlock;
  /** @type {(members: BlockRange[], condition: string) => HTMLElement} */
  const makeTrack = (members, condition) => makeElement("div", { class: "track", "data-condition": condition },
    ...members.map(({ first_block: first, last_block: last }) => makeElement("i", {
      title: `Blocks ${first}–${last}`,
      style: `left: ${(100 * (first - firstBlock)) / blockCount}%; width: ${(100 * (last + 1 - first)) / blockCount}%`,
    })));

  const rows = replicas.map((replica, index) => [
    makeReplicaCell(replica, shard), makeTrack(replicaRanges[index], describeReplica(replica).condition),
    ...[replica.position, replica.part_count, replica.pending_parts]
      .map((count) => count !== undefined && formatCount(count)),
  ]);
  if (parts) rows.push([`${formatQuantity(parts.length, "part")} on this node`, makeTrack(parts, "part"), "", "", ""]);
  const axis = ranges.length > 0 ? `Blocks ${firstBlock}–${firstBlock + blockCount - 1}` : "No blocks";
  return makeElement("div", { class: "shard-details" },
    makeElement("div", { class: "toolbar" }, makeElement("h2", {}, `Shard ${shard.shard}`),
      makeElement("span", { class: "badge", "data-health": shard.health }, shard.health),
      makeElement("span", { class: "muted" }, `${shard.accepts_inserts ? "takes" : "refuses"} inserts, `,
        `${shard.serves_queries ? "serves" : "refuses"} queries`,
        shard.serves_queries && shard.replicas.some(findUnreadableLines) && " of the lines on its disks"),
      makeElement("span", { class: "spacer" }),
      makeButton("Close", () => view.changeSelection({ shard: null }), { id: "close-shard" })),
    makeTable(["Replica", axis, "Position", "Parts", "To fetch"], rows, [2, 3, 4]),
    makeElement("ul", { class: "replica-problems" }, ...replicas.map((replica) =>
      getReplicaProblem(replica) !== "" && makeElement("li", {}, `${replica.node}: ${getReplicaProblem(replica)}`))),
    parts ? parts.length > 0 && makePartTable(parts) : makeReplicaLinks(shard, nodes, error));
}
