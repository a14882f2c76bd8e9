// The last phase of a deletion on one shard. Once rewrites have removed its rows from the target parts, the first
// replica has every node check its own files, and then logs the completion. Both sides are here.
#pragma once

#include <set>

#include "replica/parts/merger.h"
#include "replica/quorum.h"
#include "replica/tier/object_collector.h"

namespace wintrail {

// Succeeds if the receiver has no file with a row of the shard that was masked up to `position`, and will write none.
// Otherwise the error says what remains.
struct VerifyDeletionRequest {
  static constexpr MessageType kType = MessageType::kVerifyDeletion;
  using Reply = Ok;
  ShardId shard;
  LogExchange log;
  Position position;
};

// A name that is absent from the result stays absent after a power cut. It blocks, and throws Failure.
std::vector<DirectoryEntry> list_durable_entries(FileSystem& file_system, const std::string& path);

// The part of VerifyDeletionRequest that lies outside a replica. It follows the replica's, whose files may move to the
// quarantine.
Task<Status> verify_node_files(NodeContext& context, ShardId shard, bool has_replica);

class DeletionVerifier {
 public:
  DeletionVerifier(ShardCore& core, Quorum& quorum, const Merger& merger, ObjectCollector& collector)
      : core_(core), quorum_(quorum), merger_(merger), collector_(collector) {}

  // Call this periodically.
  void start_if_due();
  Task<Status> serve_verify(NodeId sender, VerifyDeletionRequest request);
  // What a pending deletion waits for, if this replica knows.
  std::string describe_pending_work() const;

 private:
  // The files that existed when the rows had left the target parts. No later file can hold one; see is_outdated and
  // ShardCore::min_stage_position.
  struct FileCheck {
    uint64_t generation = 0;
    Position position;
    // Less those that have been deleted or found to be target parts since.
    std::set<PartId> suspect_ids;
  };

  Task<> complete_deletions(Position position);
  Task<Status> verify_nodes(Position position);
  Task<Status> verify_objects(Position position, Position rewrite_position);

  ShardCore& core_;
  Quorum& quorum_;
  const Merger& merger_;
  ObjectCollector& collector_;
  std::optional<FileCheck> check_;
  Semaphore check_lock_{core_.context.runtime, 1};
  // The node that failed the last round, and why.
  std::optional<NodeId> failed_node_;
  std::string failure_;
  TaskScope tasks_;
};

}  // namespace wintrail
