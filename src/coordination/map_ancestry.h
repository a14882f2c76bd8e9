// Orders and merges cluster maps, which a rollback of the store can fork.
#pragma once

#include "coordination/cluster_map.h"

namespace wintrail {

// Before format version 4, a give-up left only its time in ClusterMap::restore_count. That value serves as its id.
Lineage get_lineage(const ClusterMap& map);

// Makes `map` one of `lineage`, which descends from its own.
void enter_lineage(ClusterMap& map, Lineage lineage);

// A given-up disk may return with another history, which the operator may keep, and which names the objects from before
// the give-up. No node can tell that such a disk is gone, so nothing is deleted until the operator has said so.
inline bool is_collection_suspended(const ClusterMap& map) {
  return map.collection_lineage_id != get_lineage(map).get_id();
}

// True if the collection has been resumed after the give-up `id`, or after a later one. An object that a history
// without that give-up names may then be gone.
bool has_resumed_collection(const ClusterMap& map, GiveUpId id);

// Raises ClusterMap::restore_count to `count`. Before format version 4, that can change the lineage.
void raise_restore_count(ClusterMap& map, uint32_t count);

// The version for a new retention. It exceeds every version of each history that `map` has given up.
uint64_t get_next_retention_version(const ClusterMap& map);

// Maps of different lineages are ordered by descent alone, so neither may be older. Within a lineage, lines may have
// been stored under any routing version, so that counts first, except that a completed restore-log has abandoned every
// other fork.
bool is_older(const ClusterMap& left, const ClusterMap& right);

// True if `map` has each node of `other` under the same id, or records that merge_maps displaced it. Any fork can raise
// the counters of is_older, but no descendant of `other` fails this.
bool contains_nodes(const ClusterMap& map, const ClusterMap& other);

// True if `map` is from a later give-up than `other`, and lacks one of its routing changes. Given-up replicas may have
// made that change after the give-up, and have stored lines under it, so only the operator may drop it.
bool drops_routing(const ClusterMap& map, const ClusterMap& other);

// True if a node that holds `other` may adopt `map`.
bool is_successor(const ClusterMap& map, const ClusterMap& other);

// One lineage must descend from the other. The result contains the nodes of both maps, and is older than neither. If
// one map succeeds the other, it is that map. Where the two gave one id to different nodes, the losing fork's node is
// appended as removed.
ClusterMap merge_maps(ClusterMap map, ClusterMap other);

// A given-up machine may have the log of a former shard with the same number, which must not pass for the new one.
inline Epoch get_added_shard_epoch(const ClusterMap& map) { return map.restore_count > 0 ? map.epoch : Epoch(1); }

}  // namespace wintrail
