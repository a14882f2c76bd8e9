// Orders and merges cluster maps, which a rollback of the store can fork.
#pragma once

#include "coordination/cluster_map.h"

namespace wintrail {

// Lines may have been stored under any routing version, so that counts first, except that a completed restore-log has
// abandoned every other fork.
bool is_older(const ClusterMap& left, const ClusterMap& right);

// True if `map` has each node of `other` under the same id, or records that merge_maps displaced it. Any fork can raise
// the counters of is_older, but no descendant of `other` fails this.
bool contains_nodes(const ClusterMap& map, const ClusterMap& other);

// True if a node that holds `other` may adopt `map`.
bool is_successor(const ClusterMap& map, const ClusterMap& other);

// The result contains the nodes of both maps, and is older than neither. If one map succeeds the other, it is that map.
// Where the two gave one id to different nodes, the losing fork's node is appended as removed.
ClusterMap merge_maps(ClusterMap map, ClusterMap other);

}  // namespace wintrail
