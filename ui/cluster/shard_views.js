// All shards at once: a map with one tile each, and a table with the most urgent first.
import { makeButton, makeElement, updateChildren } from "../common/dom.js";
import { formatBytes, formatCount } from "../common/format.js";
import { showTable } from "./paged_table.js";
import {
  describeReplica, getBlockRange, getRebuildProgress, getReplicaProblem, getShardSeverity, listReplicas,
} from "./status.js";

/** @import { Replica, Shard, View } from "./status.js" */

// Up to this many shards fit into the table, which makes the map redundant.
const MAX_UNMAPPED_SHARD_COUNT = 16;

/**
 * @param {Shard} shard
 * @param {View} view
 */
function isOnSelectedNode(shard, view) {
  return view.node === null || listReplicas(shard).some((replica) => replica.node === view.node);
}

/**
 * @param {Shard} shard
 * @param {View} view
 */
function makeTile(shard, view) {
  const name = String(shard.shard);
  const title = [`Shard ${name}: ${shard.health}`,
    ...listReplicas(shard).map((replica) => `${replica.node}: ${describeReplica(replica).text}`)].join("\n");
  const tile = makeButton(null, () => view.changeSelection({ shard: name }), {
    id: `tile-${name}`, class: isOnSelectedNode(shard, view) ? "tile" : "tile dimmed", title, "aria-label": title,
    // The table reaches every shard by keyboard, without hundreds of tab stops before it.
    tabindex: -1, "data-health": shard.health, "aria-pressed": String(view.shard === name),
  });
  tile.append(...listReplicas(shard).map((replica) =>
    makeElement("i", { "data-condition": describeReplica(replica).condition })));
  return tile;
}

/**
 * @param {HTMLElement} container
 * @param {Shard[]} shards
 * @param {View} view
 */
export function showShardMap(container, shards, view) {
  const mappedShards = shards.length > MAX_UNMAPPED_SHARD_COUNT ? shards : [];
  updateChildren(container, ...mappedShards.map((shard) => makeTile(shard, view)));
}

/**
 * @param {Replica} replica
 * @param {Shard} shard
 */
export function makeReplicaCell(replica, shard) {
  const { condition, text } = describeReplica(replica);
  const progress = condition === "rebuilding" ? getRebuildProgress(replica) : 0;
  const style = `--progress: ${100 * progress}%`;
  const title = getReplicaProblem(replica) || undefined;
  const isRetiring = shard.retiring.includes(replica.node) && replica !== shard.absent_replica;
  return makeElement("span", { class: "replica", "data-condition": condition, style, title },
    makeElement("b", {}, replica.node), isRetiring ? `${text}, retiring` : text);
}

/** @param {Shard} shard */
function formatBlockRange({ replicas }) {
  const leading = replicas.reduce((best, replica) =>
    ((replica.position ?? -1) > (best.position ?? -1) ? replica : best));
  const blocks = getBlockRange(leading);
  return blocks && `${blocks.first_block}–${blocks.last_block}`;
}

/**
 * @param {HTMLElement} container
 * @param {Shard[]} shards
 * @param {View} view
 */
export function showShardTable(container, shards, view) {
  const selectedShards = shards.filter((shard) => isOnSelectedNode(shard, view))
    .sort((left, right) => getShardSeverity(right) - getShardSeverity(left));
  showTable(container, selectedShards, {
    headings: ["Shard", "Health", "Replicas", "Position", "Blocks", "Parts", "Lines", "Size"],
    numericColumns: [3, 4, 5, 6, 7],
    makeCells: (shard) => [
      makeButton(`Shard ${shard.shard}`, () => view.changeSelection({ shard: String(shard.shard) }),
        { id: `shard-${shard.shard}`, class: "link" }),
      makeElement("span", { class: "badge", "data-health": shard.health }, shard.health),
      makeElement("div", { class: "replicas" },
        ...listReplicas(shard).map((replica) => makeReplicaCell(replica, shard))),
      formatIfKnown(shard.log_position), formatBlockRange(shard), formatIfKnown(shard.part_count),
      formatIfKnown(shard.rows), formatIfKnown(shard.bytes, formatBytes),
    ],
  });
}

/** @param {number | null} value */
function formatIfKnown(value, formatValue = formatCount) {
  return value === null ? "unknown" : formatValue(value);
}
