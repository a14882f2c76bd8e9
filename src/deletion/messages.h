// What a gateway asks of a shard's replica to delete lines, and to report on deletions.
#pragma once

#include "query/messages.h"
#include "replica/replica_host.h"

namespace wintrail {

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
};

struct ListDeletionsRequest {
  static constexpr MessageType kType = MessageType::kListDeletions;
  using Reply = ShardDeletions;
  ShardId shard;
};

}  // namespace wintrail
