// Combines the shards' records of deletions into the state of each request. No I/O.
#pragma once

#include "replica/replica_host.h"

namespace wintrail {

enum class DeletionState : uint8_t {
  kUnacknowledged,  // It is still running, or it failed and must be repeated. Some lines may be hidden.
  kHidden,          // No query returns the lines, but files still hold them.
  kComplete,
};

struct DeletionReport {
  DeletionRequest request;
  DeletionState state = DeletionState::kComplete;
  uint64_t line_count = 0;
  // Of the first shard that is not complete, if known.
  std::string pending_work;
};

// Returns the newest requests of all tenants, oldest first. `shards` is indexed by ShardId.
std::vector<DeletionReport> make_deletion_reports(std::span<const ShardDeletions> shards);

}  // namespace wintrail
