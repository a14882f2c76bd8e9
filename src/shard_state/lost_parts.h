// What a ShardState says about parts of which no replica had a copy.
#pragma once

#include "shard_state/shard_state.h"

namespace wintrail {

// True if `restore-log --allow-data-loss` has ever found all of `blocks` without a copy. That authorizes nothing now;
// see LossConsent.
inline bool is_loss_accepted(const ShardState& state, BlockRange blocks) {
  return std::ranges::any_of(state.epoch_starts, [&](const EpochStart& start) {
    return std::ranges::any_of(start.lost_ranges, [&](BlockRange range) { return range.contains(blocks); });
  });
}

// True if a retry of one of the batches of `part` may have lines that a deletion has removed.
inline bool may_have_deleted_lines(const ShardState& state, const LoggedPart& part) {
  return part.get_deleted_row_count() > 0 && !state.deletion_log.deletions.empty();
}

inline bool is_inside_lost_part(const ShardState& state, BlockRange blocks) {
  return std::ranges::any_of(state.lost_parts, [&](const LoggedPart& lost) { return lost.blocks.contains(blocks); });
}

// Returns the part with `block` that an empty one has replaced, or null.
inline const LoggedPart* find_lost_part(const ShardState& state, BlockNumber block) {
  const auto part = std::ranges::find_if(state.lost_parts,
                                         [&](const LoggedPart& lost) { return lost.blocks.contains({block, block}); });
  return part == state.lost_parts.end() ? nullptr : &*part;
}

}  // namespace wintrail
