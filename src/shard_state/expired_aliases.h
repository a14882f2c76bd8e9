// Shards expire independently, so a line can outlive its alias row. See part/service_alias.h.
#pragma once

#include <map>
#include <span>

#include "part/service_alias.h"
#include "shard_state/logged_part.h"

namespace wintrail {

struct ExpiredAlias {
  int64_t max_timestamp_ns = INT64_MIN;
  // The first block after the alias row's expiry. Once it has expired too, the line is a whole retention overdue.
  BlockNumber next_block;

  bool operator==(const ExpiredAlias&) const = default;
};

// The PartSummary::future_alias_times of expired parts.
using ExpiredAliases = std::map<uint32_t, ExpiredAlias>;

// No result of get_alias_slot. Its entry has no timestamp, and says that any alias rows have expired. Until then, a
// retry may have stored their lines with a later arrival time, while the piece with those rows counted as a duplicate.
inline constexpr uint32_t kAnyAliasSlot = UINT32_MAX;

// No result of get_alias_slot. Its entry has the latest insert time of the expired parts. An earlier release records
// nothing, so the absence of kAnyAliasSlot is reliable only once this entry's next_block has expired.
inline constexpr uint32_t kInsertTimeSlot = UINT32_MAX - 1;

inline bool has_alias_rows(const LoggedPart& part) { return part.summary.min_timestamp_ns == kAliasTimestampNs; }

// `last_block` is the newest block of the shard.
inline void record_expired_aliases(ExpiredAliases& aliases, std::span<const LoggedPart> expired_parts,
                                   BlockNumber last_block) {
  for (const LoggedPart& part : expired_parts) {
    std::erase_if(aliases, [&](const auto& entry) {
      return entry.first != kInsertTimeSlot && entry.second.next_block <= part.blocks.last;
    });
    const BlockNumber next_block = part.blocks.first == BlockNumber(1) ? part.blocks.first : last_block + 1;
    ExpiredAlias& inserts = aliases.try_emplace(kInsertTimeSlot, ExpiredAlias{.next_block = next_block}).first->second;
    inserts.max_timestamp_ns = std::max(inserts.max_timestamp_ns, part.max_insert_time_ns);
    if (has_alias_rows(part)) aliases[kAnyAliasSlot].next_block = last_block + 1;
    for (const auto& [slot, time_ns] : part.summary.future_alias_times) {
      aliases[slot] = {std::max(aliases[slot].max_timestamp_ns, time_ns), last_block + 1};
    }
  }
}

struct ShardState;

// Updates state.expired_aliases. Must precede the other effects of a DropRange of `blocks`.
void record_dropped_aliases(ShardState& state, BlockRange blocks);

// Lines of other shards up to this timestamp may have lost their alias row with data that the operator gave up, or lack
// it because its batch key has outlived it.
std::optional<int64_t> find_lost_alias_horizon(const ShardState& state);

}  // namespace wintrail
