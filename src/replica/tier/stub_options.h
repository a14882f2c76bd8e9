#pragma once

#include "replica/options.h"
#include "shard_state/shard_state.h"
#include "tier/object_builder.h"

namespace wintrail {

// `part` is a target part of `state`. `min_time_ns` is a lower bound of the present time.
inline StubOptions select_stub_options(const ShardState& state, const LoggedPart& part, const ReplicaOptions& options,
                                       int64_t min_time_ns) {
  // A sender's clock counts as wrong from this far ahead.
  constexpr Duration kMaxClockLead = 1h;
  const int64_t time_ns = std::min(min_time_ns, state.parts.back().max_insert_time_ns);
  // With twice the window, neither a clock's error nor a replica's lag makes a writer read keys from the object.
  return {.keeps_batch_keys = part.blocks.last + (2 * options.deduplication_blocks) > state.blocks.last ||
                              part.max_insert_time_ns + (2 * options.deduplication_time.count()) >= time_ns,
          .future_time_ns = part.max_insert_time_ns + kMaxClockLead.count()};
}

}  // namespace wintrail
