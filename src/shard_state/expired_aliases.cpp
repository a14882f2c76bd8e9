#include "shard_state/expired_aliases.h"

#include "common/time.h"
#include "part/service_alias.h"
#include "shard_state/shard_state.h"

namespace wintrail {

std::optional<int64_t> find_lost_alias_horizon(const ShardState& state) {
  std::optional<int64_t> horizon_ns;
  const auto extend_horizon = [&](int64_t time_ns) { horizon_ns = std::max(horizon_ns, std::optional(time_ns)); };
  for (const LoggedPart& part : state.lost_parts) {
    if (part.summary.min_timestamp_ns != kAliasTimestampNs) continue;
    extend_horizon(part.max_insert_time_ns + kClockSkewAllowance.count());
    for (const auto& [slot, time_ns] : part.summary.future_alias_times) extend_horizon(time_ns);
  }
  for (const EpochStart& start : state.epoch_starts) {
    // The log may lack any acknowledged entry.
    if ((start.has_unknown_deletions || start.is_give_up) && start.unix_time_ms > 0)
      extend_horizon((std::chrono::milliseconds(start.unix_time_ms) + kClockSkewAllowance).count());
  }
  return horizon_ns;
}

}  // namespace wintrail
