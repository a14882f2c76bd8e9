// The steps that the cluster commands add when they build a cluster from a backup. The configuration directory, and
// each node's directory in it, holds the RestoreSpecification in the file `restore`. All throw Failure.
#pragma once

#include "backup/restore.h"
#include "cli/cluster_configuration.h"
#include "coordination/store_lease.h"
#include "runtime/event_loop.h"

namespace wintrail {

class KeyValueStore;

// Returns std::nullopt if options.location is empty. Otherwise `settings` gets the backup's shards.
std::optional<RestoreSpecification> select_restore(const RestoreOptions& options, ClusterSettings& settings);
// `configuration` must have all of its first nodes.
void record_restore(const ClusterConfiguration& configuration, RestoreSpecification specification);
std::optional<RestoreSpecification> read_recorded_restore(const std::string& directory);
// Fails unless `configuration` was created with `options`, so that a repeated command never passes for a restore.
void check_same_restore(const ClusterConfiguration& configuration, const RestoreOptions& options);
// Fails unless each node's `data_dir` is the directory in `cluster_directory` on which `cluster up` starts it.
void check_local_data_directories(const ClusterConfiguration& configuration, const std::string& cluster_directory);

// Seeds the data directory that `config_file` names. `location` replaces the recorded one unless it is empty.
void restore_node(const std::string& config_file, const std::string& location = "",
                  const TransferOptions& options = {});
// The counterpart of initialize_cluster. `map` is that of `specification` with this bootstrap's nodes, id and first
// position. Calls `record_attempt` after its checks, and before its first write to the store.
void initialize_restored_store(EventLoop& loop, KeyValueStore& store, const RestoreSpecification& specification,
                               const ClusterMap& map, StoreIncarnation incarnation,
                               const std::function<void()>& record_attempt);

}  // namespace wintrail
