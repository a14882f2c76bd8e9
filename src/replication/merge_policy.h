#pragma once

#include <cstdint>
#include <span>

#include "common/time.h"
#include "replication/logged_part.h"

namespace wintrail {

struct MergePolicy {
  // A merge must be this many times larger than its largest source. A wide fan-in rewrites each row fewer times, and
  // leaves queries more parts. See journal/merge-policy.md.
  uint32_t fan_in = 24;
  // Parts that have received no neighbour for this long merge at a low fan-in.
  Duration idle_time = 10s;
  // Keeps any one fetch well inside the 60 seconds in which replicas must converge.
  uint64_t max_part_bytes = uint64_t{1} << 30;
};

struct MergeLimits {
  uint64_t max_bytes = 0;
  // Retention drops whole parts, so one part must not span too much insert time.
  Duration max_insert_time_span{};
  int64_t now_ns = 0;
};

// Returns the best run to merge among `parts`, which are adjacent and in block order; empty if none is worthwhile.
std::span<const LoggedPart> select_merge(std::span<const LoggedPart> parts, const MergePolicy& policy,
                                         const MergeLimits& limits);

}  // namespace wintrail
