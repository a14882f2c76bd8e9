// A node's own record in the cluster map. For the event loop thread.
#pragma once

#include "coordination/cluster_directory.h"
#include "runtime/event_loop.h"

namespace wintrail {

// A node whose log has the second after the last of the first has exited because of its removal, which `wintrail
// cluster up` does not count as a failure.
inline constexpr std::string_view kStartNotice = "starting as";
inline constexpr std::string_view kRemovalNotice = "was removed from the cluster";
// `wintrail cluster bootstrap --repeat` requires it in every node's answer to /ready.
inline constexpr std::string_view kMissingMapNotice = "this node has no cluster map yet";

// Waits for a map, adds `record` to it if its name is missing, and yields the node's id. Yields kConflict for a node
// that was removed, unless it has a new data directory: a restart by a supervisor must not undo the removal.
Task<Result<NodeId>> join_cluster(Runtime& runtime, ClusterDirectory& directory, NodeRecord record,
                                  bool has_new_data_directory);

// Yields kConflict as soon as the map gives `node` to another name, as restore-log does if the node joined a fork. The
// process must then stop at once, because all that it does would count for the other node. The same holds if it has
// started on a disk from before it joined again, under a later id.
Task<Status> wait_for_displacement(ClusterDirectory& directory, NodeId node, NodeRecord record);

// Writes the addresses, machine and site of `record` into the map if they differ, then watches it. Yields success when
// the node has been removed, and kConflict when another process has registered under its name, because two processes
// with one id could count as the same replica while they hold different data. `data_directory` then records that.
Task<Status> maintain_membership(Runtime& runtime, ClusterDirectory& directory, NodeId node, NodeRecord record,
                                 FileSystem& file_system, std::string data_directory);

// Yields kConflict while the process that took this one's name still listens, or answers through `store`. Under a
// supervisor, the two would otherwise evict each other for ever.
Task<Status> check_not_superseded(EventLoop& loop, ClusterDirectory& directory, KeyValueStore& store, NodeId node,
                                  FileSystem& file_system, std::string data_directory);
// Answers check_not_superseded for `node`. Never returns.
Task<> answer_name_challenges(ClusterDirectory& directory, KeyValueStore& store, NodeId node);

}  // namespace wintrail
