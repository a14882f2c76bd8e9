// A node's own record in the cluster map. For the event loop thread.
#pragma once

#include "coordination/cluster_directory.h"

namespace wintrail {

// Ends the log of a node that exits because of its removal, which `wintrail cluster up` does not count as a failure.
inline constexpr std::string_view kRemovalNotice = "was removed from the cluster";

// Waits for a map, adds `record` to it if its name is missing, and yields the node's id. Yields kConflict for a node
// that was removed, unless it has a new data directory: a restart by a supervisor must not undo the removal.
Task<Result<NodeId>> join_cluster(Runtime& runtime, ClusterDirectory& directory, NodeRecord record,
                                  bool has_new_data_directory);

// Writes the addresses of `record` into the map if they differ, then watches it. Yields success when the node has been
// removed, and kConflict when another process has registered under its name, because two processes with one id could
// count as the same replica while they hold different data.
Task<Status> maintain_membership(Runtime& runtime, ClusterDirectory& directory, NodeId node, NodeRecord record);

}  // namespace wintrail
