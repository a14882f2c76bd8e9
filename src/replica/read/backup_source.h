// Serves a node's replicas to backups. A lease pins the files of one ShardImage against merges and expiry, until it is
// released or has not been read for a minute. For the event loop thread.
//
// An image has each tiered part as the local part that it was. So a backup needs no object of the cluster, an earlier
// backup's file of the part still serves, and a restored cluster knows no object that it could delete.
#pragma once

#include <map>
#include <memory>

#include "replica/read/snapshot.h"
#include "replica/shard_image.h"
#include "runtime/async.h"

namespace wintrail {

class ReplicaRegistry;
struct NodeContext;

class BackupSource {
 public:
  BackupSource(NodeContext& context, const ReplicaRegistry& registry);

  // The image reflects every entry that was acknowledged before the call. A lease whose encoding exceeds
  // `max_byte_count` is read in chunks; see BackupLease::encoded_byte_count.
  Task<Result<BackupLease>> create_lease(ShardId shard, uint64_t max_byte_count = UINT64_MAX);
  // Yields from 1 to `max_byte_count` bytes, within the node's send budget.
  Task<Result<std::string>> read_file(uint64_t lease_id, PartId file_id, uint64_t offset, uint64_t max_byte_count);
  // `suspect_file` failed its checksum at the reader, so the replica verifies it.
  void release_lease(uint64_t lease_id, std::optional<PartId> suspect_file);

 private:
  struct PinnedFile {
    std::shared_ptr<const PartFile> file;
    uint64_t byte_count = 0;
    // Set if `file` is a stub.
    std::optional<LoggedPart> stub;
    // Instead of `file`, for kLeaseFileId.
    SharedBytes contents;
  };
  struct Lease {
    ShardId shard;
    std::map<PartId, PinnedFile> files;
    TimePoint expiry_time;
  };

  Task<> release_idle_leases();

  NodeContext& context_;
  const ReplicaRegistry& registry_;
  std::map<uint64_t, Lease> leases_;
  TaskScope tasks_;
};

}  // namespace wintrail
