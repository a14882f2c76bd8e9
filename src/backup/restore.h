// Builds a new cluster from a backup: each node's directory is seeded before it starts, and the store is created with
// logs that continue from the backup's positions. Blocks, and throws Failure.
#pragma once

#include "backup/repository.h"
#include "coordination/cluster_map.h"
#include "disk/file_system.h"
#include "shard_state/log_chain.h"

namespace wintrail {

using ObjectStoreOpener = std::function<std::unique_ptr<ObjectStore>(const std::string& location)>;

struct RestoreOptions {
  std::string location;
  std::optional<uint32_t> backup_number;  // The newest by default.
  // Replaces the backup's retention. Required if that would expire lines at once.
  std::optional<Duration> retention;
  // Where the new cluster keeps its older parts. Without it, every part goes to the disks.
  std::string tier_location;
  // By default that of the backup's cluster, or 6h.
  std::optional<Duration> tier_age;
};

// What the nodes and the store of the new cluster must agree on.
struct RestoreSpecification {
  std::string location;
  BackupEntry backup;
  ClusterMap map;
  // Where every shard's log continues. It is 0 in the file of an earlier release.
  Position first_position;
  // If the map has tiering, the parts from before this insert time are restored to objects.
  int64_t tier_time_ns = 0;
  // Manifest::compute_fingerprint of the backup. It is 0 in the file of an earlier release.
  uint64_t manifest_fingerprint = 0;
  // When the backup was checked for expired lines. The restored blocks have their ages of this time.
  uint64_t unix_time_ms = 0;
};

// Checks that the backup is complete. The result still needs assign_restored_shards.
RestoreSpecification select_backup(const RestoreOptions& options);
// Places the shards on the nodes of the new cluster. Every other setting stays as in the backup.
void assign_restored_shards(RestoreSpecification& specification, ClusterId cluster_id, std::vector<NodeRecord> nodes);

// Throws unless the location has the very backup that select_backup has selected.
Manifest read_selected_manifest(const BackupRepository& repository, const RestoreSpecification& specification);

// For a repeated bootstrap, whose predecessor began at `previous` and may have given out positions. `random_number`
// separates two repetitions of one predecessor.
Position select_repeated_first_position(Position previous, uint64_t random_number);
// Also sets the epoch of that position.
void assign_first_position(ClusterMap& map, Position position);

// The log with which `shard` starts, in the store and on its replicas. `stubs` replace the parts with their ids.
Checkpoint make_restored_log(const Manifest& manifest, const RestoreSpecification& specification, ShardId shard,
                             std::span<const LoggedPart> stubs = {});
// Continues such a log at the first position of `map`, if a repeated bootstrap has raised that.
void skip_to_first_position(Checkpoint& checkpoint, const ClusterMap& map);
// Returns the stubs of each shard for make_restored_log, and hands their objects over to the cluster. Throws unless the
// nodes have uploaded all of them intact. The `started_shards`, which may have deleted objects, get no stubs.
std::vector<std::vector<LoggedPart>> read_restored_stubs(const Manifest& manifest,
                                                         const RestoreSpecification& specification,
                                                         const ObjectStoreOpener& open_store = open_object_store,
                                                         const std::set<ShardId>& started_shards = {});

// Skips what an earlier call has written. A replica that has a log keeps it, and gets the files that it names. Throws
// kConflict if such a replica still lacks lines of the backup.
TransferProgress seed_node(const RestoreSpecification& specification, NodeId node, FileSystem& file_system,
                           const std::string& data_directory, const TransferOptions& options,
                           const ObjectStoreOpener& open_store = open_object_store);

}  // namespace wintrail
