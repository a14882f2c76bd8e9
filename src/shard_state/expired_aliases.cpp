#include "shard_state/expired_aliases.h"

#include "common/time.h"
#include "part/key_window.h"
#include "shard_state/shard_state.h"

namespace wintrail {

void record_dropped_aliases(ShardState& state, BlockRange blocks) {
  // ExpiredKeys still make a retry's alias rows duplicates, and the replacement of a lost part does not show them.
  const bool is_recorded = (!state.expired_keys.empty() && state.expired_aliases.contains(kAnyAliasSlot)) ||
                           std::ranges::any_of(state.lost_parts, [&](const LoggedPart& lost) {
                             return blocks.contains(lost.blocks) && has_alias_rows(lost);
                           });
  record_expired_aliases(state.expired_aliases, find_target_parts(state, blocks), state.blocks.last);
  if (is_recorded) state.expired_aliases[kAnyAliasSlot].next_block = state.blocks.last + 1;
}

std::optional<int64_t> find_lost_alias_horizon(const ShardState& state) {
  std::optional<int64_t> horizon_ns;
  const auto extend_horizon = [&](int64_t time_ns) { horizon_ns = std::max(horizon_ns, std::optional(time_ns)); };
  constexpr int64_t kMaxRetryDelayNs = (kKeyWindowTime + kClockSkewAllowance).count();
  if (state.expired_aliases.contains(kAnyAliasSlot)) {
    for (const auto& [key, expired] : state.expired_keys) extend_horizon(expired.insert_time_ns + kMaxRetryDelayNs);
  }
  for (const LoggedPart& part : state.lost_parts) {
    if (!has_alias_rows(part)) continue;
    extend_horizon(part.max_insert_time_ns + kMaxRetryDelayNs);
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
