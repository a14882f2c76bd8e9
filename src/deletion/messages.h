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
};

// The blocks that a deletion covers.
struct DeletionScope {
  ClusterId cluster_id;
  // Indexed by ShardId. A shard has none if its replica runs a release without bounds.
  std::vector<std::optional<DeletionBound>> bounds;
};

// The reply is the number of lines. The filter may name a secret, so it is neither stored nor logged.
struct DeleteLinesRequest {
  static constexpr MessageType kType = MessageType::kDeleteLines;
  using Reply = uint64_t;
  ShardId shard;
  DeletionRequest deletion;
  std::string filter;
  logql::Dialect dialect = logql::Dialect::kNative;
  // Only counts the lines.
  bool is_dry_run = false;
  std::optional<DeletionBound> bound;
};

// Extends ShardDeletions, which earlier releases reply with.
struct ListDeletionsReply {
  DeletionLog log;
  std::string pending_work;
  std::optional<DeletionBound> bound;
};

struct ListDeletionsRequest {
  static constexpr MessageType kType = MessageType::kListDeletions;
  using Reply = ListDeletionsReply;
  ShardId shard;
  // Asks for `bound` instead of the other fields.
  bool reads_bound = false;
};

}  // namespace wintrail
