#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/time.h"
#include "shard_state/logged_part.h"

namespace wintrail {

struct MergePolicy {
  // This many adjacent parts of one level merge into one. A wide fan-in rewrites each row fewer times, and leaves
  // queries more parts. See journal/merge-policy.md.
  uint32_t fan_in = 48;
  // After this long without an insert, the newest parts merge at a low fan-in.
  Duration idle_time = 10s;
  // Keeps any one fetch well inside the 60 seconds in which replicas must converge.
  uint64_t max_part_bytes = uint64_t{1} << 30;
};

struct MergeLimits {
  // Retention drops whole parts, so one part must not span too much insert time.
  Duration max_insert_time_span{};
  int64_t now_ns = 0;
  // Selects the phase of the merges, so that shards with equal traffic do not merge at the same time.
  ShardId shard;
  // No run holds both one of these blocks and the block before it.
  std::set<BlockNumber> boundaries;
  // A run with a later insert time than a key has at most that key's span, because a tenant with a shorter retention
  // still has rows in it. The spans descend.
  std::map<int64_t, Duration> recent_spans;
  // The blocks of the merges in progress. No run has a part that overlaps them.
  std::vector<BlockRange> busy_ranges;
};

// Returns the runs of `parts` that are worth merging, in block order. They do not overlap. `parts` are adjacent and in
// block order.
std::vector<std::span<const LoggedPart>> select_merges(std::span<const LoggedPart> parts, const MergePolicy& policy,
                                                       const MergeLimits& limits);

// How long the peers should take to copy the merge result `part` while the shard takes inserts and its newest block is
// `last_block`. A burst would delay those inserts. Zero if the merges are behind.
Duration select_transfer_time(const LoggedPart& part, BlockNumber last_block);

}  // namespace wintrail
