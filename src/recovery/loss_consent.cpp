#include "recovery/loss_consent.h"

namespace wintrail {

LossConsent::LossConsent(ShardCore& core) : core_(core) { tasks_.spawn_task(watch_parts()); }

std::vector<LoggedPart> LossConsent::list_parts() {
  update_parts();
  std::vector<LoggedPart> parts;
  parts.reserve(part_ids_.size());
  for (const auto& [block, id] : part_ids_)
    parts.push_back(find_target_parts(core_.log.get_state(), {block, block})[0]);
  return parts;
}

bool LossConsent::covers_blocks(BlockRange blocks) {
  update_parts();
  const auto targets = find_target_parts(core_.log.get_state(), blocks);
  return targets.size() == 1 && part_ids_.contains(targets[0].blocks.first);
}

void LossConsent::withdraw_blocks(BlockRange blocks) {
  part_ids_.erase(part_ids_.lower_bound(blocks.first), part_ids_.upper_bound(blocks.last));
}

bool LossConsent::is_witness(NodeId node) const {
  const std::vector<EpochStart>& starts = core_.log.get_state().epoch_starts;
  return !starts.empty() && contains_node(starts.back().witnesses, node);
}

// A part that turns up and is lost again must not pass unseen.
Task<> LossConsent::watch_parts() {
  while (true) {
    Signal& signal = part_ids_.empty() && epoch_ == core_.witnessed_epoch ? core_.context.tick : core_.changed;
    co_await signal.wait_for_notification(kNoDeadline);
    update_parts();
  }
}

void LossConsent::update_parts() {
  const ShardState& state = core_.log.get_state();
  if (core_.log.get_epoch() != core_.witnessed_epoch || state.epoch_starts.empty()) return part_ids_.clear();
  if (std::exchange(epoch_, core_.witnessed_epoch) != core_.witnessed_epoch) {
    const EpochStart& start = state.epoch_starts.back();
    part_ids_.clear();
    required_nodes_ = {start.witnesses.begin(), start.witnesses.end()};
    for (const BlockRange range : start.lost_ranges) {
      for (const LoggedPart& part : find_target_parts(state, range)) {
        if (range.contains(part.blocks)) part_ids_[part.blocks.first] = part.id;
      }
    }
  }
  std::erase_if(part_ids_, [&](const auto& entry) {
    const auto targets = find_target_parts(state, {entry.first, entry.first});
    if (targets.empty() || targets[0].id != entry.second) return true;
    if (targets[0].is_remote() || !core_.parts.holds_blocks(targets[0].blocks)) return false;
    auto cover = core_.parts.find_cover(targets[0].blocks);
    return static_cast<bool>(core_.masks.attach_current_masks(cover));
  });
}

}  // namespace wintrail
