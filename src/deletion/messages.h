// What a gateway asks of a shard's replica to delete lines, and to report on deletions.
#pragma once

#include "query/messages.h"
#include "replica/replica_host.h"

namespace wintrail {

// The end of a shard's log when a deletion was requested or previewed. No attempt, however late, passes it.
struct DeletionBound {
  Position position;
  BlockNumber last_block;
  // See Snapshot::unconfirmed_hash.
  std::optional<ChainHash> unconfirmed_hash;
  RoutingVersion fence_version;
  // See Snapshot::unconfirmed_session.
  std::optional<WriterSession> unconfirmed_session;
};

// The blocks that a deletion covers.
struct DeletionScope {
  ClusterId cluster_id;
  std::vector<DeletionBound> bounds;  // Indexed by ShardId.
  // Those of the dry run, so that the end of an upgrade does not change which lines the filter selects.
  logql::LabelRules label_rules = logql::LabelRules::kUnsupported;
};

// The filter may name a secret, so it is neither stored nor logged.
struct DeleteLinesRequest {
  ShardId shard;
  DeletionRequest deletion;
  std::string filter;
  logql::Dialect dialect = logql::Dialect::kNative;
  // Only counts the lines.
  bool is_dry_run = false;
  // Set by DeletionService::delete_lines.
  std::optional<DeletionBound> bound;
  bool reserved_compares_rules = false;
  logql::LabelRules label_rules = logql::LabelRules::kPrevious;
};

// The reply is the number of lines.
struct DeleteBoundedLinesRequest {
  static constexpr MessageType kType = MessageType::kDeleteBoundedLines;
  using Reply = uint64_t;
  ShardId shard;
  DeleteLinesRequest request;
};

struct ReadDeletionBoundRequest {
  static constexpr MessageType kType = MessageType::kReadDeletionBound;
  using Reply = DeletionBound;
  ShardId shard;
};

struct ListDeletionsRequest {
  static constexpr MessageType kType = MessageType::kListDeletions;
  using Reply = ShardDeletions;
  ShardId shard;
};

}  // namespace wintrail
