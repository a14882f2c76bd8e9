#include "shard_state/log_report.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace wintrail {
namespace {

// A restart with an empty log sets only the second field.
bool is_give_up(const EpochStart& start) { return start.is_give_up || start.has_unknown_deletions; }

}  // namespace

DeletionPoint find_last_shared_deletion(const ShardState& branch, const ShardState& kept, BlockRange blocks) {
  // A deletion after the loss of a part has not seen its rows.
  Position loss_position(UINT64_MAX);
  const auto overlaps_blocks = std::bind_front(&BlockRange::overlaps, blocks);
  for (const ShardState* const state : {&branch, &kept}) {
    const auto start = std::ranges::find_if(state->epoch_starts, [&](const EpochStart& candidate) {
      return std::ranges::any_of(candidate.lost_ranges, overlaps_blocks);
    });
    if (start != state->epoch_starts.end()) {
      loss_position = std::min(loss_position, start->position);
    } else if (std::ranges::any_of(state->lost_parts, overlaps_blocks, &LoggedPart::blocks)) {
      return {};
    }
  }
  const auto index_deletions = [](const ShardState& state) {
    std::map<Position, const LoggedDeletion*> deletions;
    for (const LoggedDeletion& deletion : state.deletion_log.deletions) deletions[deletion.position] = &deletion;
    return deletions;
  };
  const auto branch_deletions = index_deletions(branch);
  DeletionPoint point;
  for (const auto& [position, deletion] : index_deletions(kept)) {
    const auto shared = branch_deletions.find(position);
    if (position >= loss_position || shared == branch_deletions.end() || *shared->second != *deletion) break;
    point = {deletion->request.id, position};
  }
  return point;
}

std::optional<BranchPoint> find_branch_point(const LogChain& chain, const LogChain& kept) {
  const ShardState& state = chain.get_state();
  BlockNumber last_block = state.blocks.last;
  std::optional<RoutingVersion> fence_version;
  if (const auto shared = chain.find_shared_point(kept)) {
    last_block = chain.find_last_block(shared->position);
    fence_version = find_fence_version(chain, shared->position);
  } else {
    // One log has trimmed the shared point. A restore that only one of them has recorded bounds it.
    for (const auto& [own, other] : {std::pair(&state, &kept.get_state()), std::pair(&kept.get_state(), &state)}) {
      for (const EpochStart& start : own->epoch_starts) {
        if (start.last_valid_position < state.head.position && std::ranges::count(other->epoch_starts, start) == 0) {
          last_block = std::min(last_block, start.last_valid_block);
          fence_version = std::min(fence_version.value_or(start.fence_version), start.fence_version);
        }
      }
    }
    if (!fence_version && kept.relate_point(state.head) != ChainRelation::kTooOld) last_block = BlockNumber(0);
  }
  if (last_block == state.blocks.last) return std::nullopt;
  return BranchPoint{last_block, state.routing.fences, fence_version.value_or(RoutingVersion())};
}

RoutingVersion find_fence_version(const LogChain& chain, Position position) {
  const RoutingFences& fences = chain.get_state().routing.fences;
  const auto fence =
      fences.rbegin() + std::ranges::count_if(chain.get_recent_entries(), [&](const EncodedEntry& encoded) {
        return encoded.point.position > position && encoded.entry.type == EntryType::kFenceRouting;
      });
  return fence == fences.rend() ? RoutingVersion() : fence->version;
}

Lineage find_log_lineage(const std::vector<EpochStart>& starts) {
  for (const EpochStart& start : std::views::reverse(starts)) {
    if (start.lineage.get_id() != GiveUpId()) return start.lineage;
  }
  return {};
}

GiveUpId find_history_id(const std::vector<EpochStart>& starts) {
  if (const GiveUpId id = find_log_lineage(starts).get_id(); id != GiveUpId()) return id;
  const auto last = std::find_if(starts.rbegin(), starts.rend(), is_give_up);
  return last == starts.rend() ? GiveUpId() : GiveUpId(last->position.value);
}

bool descends_from(const std::vector<EpochStart>& starts, const std::vector<EpochStart>& other_starts) {
  const Lineage lineage = find_log_lineage(starts);
  if (!lineage.descends_from(find_log_lineage(other_starts))) return false;
  // A give-up before format version 4 has no id, so only its own entry shows that a log knows it.
  return lineage.get_id() != GiveUpId() || std::ranges::all_of(other_starts, [&](const EpochStart& start) {
           return !is_give_up(start) || std::ranges::count(starts, start) > 0;
         });
}

}  // namespace wintrail
