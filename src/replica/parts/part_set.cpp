#include "replica/parts/part_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "shard_state/deletion_fold.h"

namespace wintrail {
namespace {

// A new entry usually races the push of its part, so a fetch at once would move the bytes twice.
constexpr Duration kPushGraceTime = 50ms;
// Not needed for safety: a proposer whose stage has just expired need not send the bytes again.
constexpr Duration kMinStageTime = 3s;
// A file that has been unreadable for this long counts as lost.
constexpr Duration kMaxReadErrorTime = 5min;
constexpr BlockNumber kMaxBlock{std::numeric_limits<uint64_t>::max()};

}  // namespace

void PartSet::on_entry_applied(const LogEntry& entry) {
  if (entry.type == EntryType::kMaskRows) update_masked_parts(entry);
  if (entry.type != EntryType::kCreatePart) update_needed_masks();
  if (entry.type == EntryType::kReplaceLostPart) {
    demote_parts(entry.part.blocks);
    // A copy that has just become an abandoned part may have a mask.
    masks_changed_.notify_all();
  }
  const bool has_part = entry.type == EntryType::kCreatePart || entry.type == EntryType::kMergeParts ||
                        entry.type == EntryType::kReplaceLostPart || entry.type == EntryType::kCommitUpload;
  if (has_part || entry.type == EntryType::kDropRange) erase_missing_parts(entry.part.blocks);
  if (entry.type == EntryType::kDropRange) {
    cleanups_.push_back({log_.get_position(), {BlockNumber(0), entry.part.blocks.last}});
  } else if (has_part && !promote_unlogged_part(entry.part)) {
    missing_.emplace(entry.part.blocks.first, MissingPart{entry.part, context_.get_time() + kPushGraceTime});
  }
  record_change(has_part ? entry.part.blocks.first : BlockNumber(0));
}

void PartSet::on_state_replaced(const std::vector<LoggedPart>& superseded_parts) {
  // The new chain may not name a held part, or may name it for other blocks.
  demote_parts({BlockNumber(0), kMaxBlock});
  for (auto& [id, unlogged] : unlogged_) unlogged.last_position.reset();
  missing_.clear();
  cleanups_.clear();
  const ShardState& state = log_.get_state();
  for (const LoggedPart& part : superseded_parts) promote_unlogged_part(part);
  for (const LoggedPart& part : state.parts) {
    if (!promote_unlogged_part(part)) missing_.emplace(part.blocks.first, MissingPart{part});
  }
  cleanups_.push_back({log_.get_position(), {BlockNumber(0), state.blocks.first - 1}});
  update_needed_masks();
  masks_changed_.notify_all();
  record_change();
}

std::vector<LoggedPart> PartSet::list_superseded_parts() const {
  std::vector<LoggedPart> parts;
  const auto add_if_superseded = [&](const LoggedPart& part) {
    const auto targets = find_target_parts(log_.get_state(), part.blocks);
    if (targets.empty() || targets.front().id != part.id) parts.push_back(part);
  };
  for (const auto& [blocks, held] : logged_) add_if_superseded(held.part);
  for (const auto& [id, quarantined] : quarantined_) add_if_superseded(quarantined.held.part);
  return parts;
}

void PartSet::add_unlogged_part(PartId id, FoundFile file, std::optional<Position> last_position,
                                std::optional<BlockRange> blocks) {
  if (find_file(id)) {
    if (last_position) extend_stage(id, *last_position);
    return;
  }
  file.file->is_kept = true;
  unlogged_[id] = {std::move(file), last_position, context_.get_time(), blocks, /*has_unknown_origin=*/!last_position};
  // The entry may have arrived first. It is then among the newest, unless a merge result took long.
  const auto missing = std::find_if(missing_.rbegin(), missing_.rend(),
                                    [id](const auto& candidate) { return candidate.second.part.id == id; });
  if (missing != missing_.rend()) promote_unlogged_part(LoggedPart(missing->second.part));
  changed_.notify_all();
}

void PartSet::add_logged_part(const LoggedPart& part, std::shared_ptr<OwnedFile> file) {
  if (part.blocks.first < log_.get_state().blocks.first) return;
  if (!remove_older_version(part)) {
    // A full copy that arrives after its stub also outlives an unconfirmed commit.
    const std::optional<RemoteObject>& object = logged_.at(part.blocks).part.remote_object;
    if (object && object->source_id == part.id && !find_file(part.id)) {
      file->is_kept = true;
      unlogged_[part.id] = {{std::move(file), part.summary.byte_count}, log_.get_position()};
    }
    return;
  }
  file->is_kept = true;
  discard_unlogged_part(part.id);
  if (const auto quarantined = quarantined_.extract(part.id); quarantined && quarantined.mapped().held.file != file) {
    quarantined.mapped().held.file->is_kept = false;
  }
  if (part.remote_object) demote_quarantined_part(part.remote_object->source_id);
  // The caller's description may predate a mask.
  const LoggedPart& target = find_target_parts(log_.get_state(), part.blocks).front();
  logged_.emplace(part.blocks, HeldPart{target.id == part.id ? target : part, std::move(file)});
  logged_ranges_.emplace(part.id, part.blocks);
  if (is_missing(part)) missing_.erase(part.blocks.first);
  // Either this part covers others, or it arrived late and is covered itself.
  if (part.level > 0 || target.blocks != part.blocks) cleanups_.push_back({log_.get_position(), target.blocks});
  record_change(part.blocks.first);
}

bool PartSet::extend_stage(PartId id, Position last_position) {
  const auto unlogged = unlogged_.find(id);
  if (unlogged == unlogged_.end()) return logged_ranges_.contains(id);
  std::optional<Position>& known_position = unlogged->second.last_position;
  known_position = std::max(known_position.value_or(log_.get_position() + kMergeStagePositions), last_position);
  unlogged->second.stage_time = context_.get_time();
  return true;
}

void PartSet::discard_unlogged_part(PartId id) {
  if (const auto unlogged = unlogged_.extract(id)) unlogged.mapped().found.file->is_kept = false;
}

void PartSet::discard_merge_result(PartId id) {
  if (unlogged_.contains(id) && unlogged_.at(id).blocks) discard_unlogged_part(id);
}

std::vector<PartId> PartSet::list_uninspected_files() const {
  std::vector<PartId> ids;
  for (const auto& [id, unlogged] : unlogged_) {
    if (unlogged.awaits_inspection) ids.push_back(id);
  }
  return ids;
}

bool PartSet::request_inspections() {
  const std::vector<LoggedPart>& lost_parts = log_.get_state().lost_parts;
  bool is_pending = false;
  for (auto& [id, unlogged] : unlogged_) {
    const bool is_lost_part = std::ranges::count(lost_parts, id, &LoggedPart::id) > 0;
    unlogged.awaits_inspection = unlogged.has_unknown_origin && !lost_parts.empty() && !is_lost_part;
    is_pending |= unlogged.awaits_inspection || is_lost_part;
  }
  return is_pending;
}

void PartSet::record_inspection(PartId id) {
  if (const auto unlogged = unlogged_.find(id); unlogged != unlogged_.end())
    unlogged->second.has_unknown_origin = unlogged->second.awaits_inspection = false;
}

void PartSet::quarantine_part(const VisiblePart& part, bool may_be_intact) {
  const auto held = logged_.find(part.part.blocks);
  if (held == logged_.end() || held->second.file != part.file) return;
  quarantined_[part.part.id] = {held->second, context_.get_time() + (may_be_intact ? kMaxReadErrorTime : 0s),
                                may_be_intact};
  logged_ranges_.erase(part.part.id);
  logged_.erase(held);
  const auto targets = find_target_parts(log_.get_state(), part.part.blocks);
  if (!targets.empty() && targets.front().id == part.part.id) {
    missing_.emplace(part.part.blocks.first, MissingPart{part.part});
  }
  record_change();
}

void PartSet::release_from_quarantine(const HeldPart& held) {
  const auto quarantined = quarantined_.find(held.part.id);
  if (quarantined != quarantined_.end() && quarantined->second.held.file == held.file)
    add_logged_part(held.part, held.file);
}

std::vector<HeldPart> PartSet::list_quarantined_parts(BlockRange range) const {
  std::vector<HeldPart> parts;
  for (const auto& [id, quarantined] : quarantined_) {
    if (range.contains(quarantined.held.part.blocks)) parts.push_back(quarantined.held);
  }
  return parts;
}

std::vector<HeldPart> PartSet::list_unreadable_parts() const {
  std::vector<HeldPart> parts;
  for (const auto& [id, quarantined] : quarantined_) {
    if (quarantined.had_read_error) parts.push_back(quarantined.held);
  }
  return parts;
}

bool PartSet::may_recover_blocks(BlockRange range) const {
  return std::ranges::any_of(quarantined_, [&](const auto& entry) {
    return entry.second.held.part.blocks.overlaps(range) && context_.get_time() < entry.second.recovery_deadline;
  });
}

void PartSet::remove_obsolete_files(bool has_matched_store, bool are_peers_complete) {
  for (; !cleanups_.empty() && cleanups_.front().position <= log_.get_gc_position(); cleanups_.pop_front()) {
    remove_covered_parts(cleanups_.front());
  }
  const Position unsaved_position = log_.get_unsaved_gc_position();
  for (const Cleanup& cleanup : cleanups_) {
    if (cleanup.position > unsaved_position) break;
    if (cleanup.blocks.first == BlockNumber(0)) remove_covered_parts(cleanup);
  }
  const bool may_hold_last_copy = !missing_.empty() || !log_.get_branches().get_abandoned_parts().empty();
  if ((may_hold_last_copy && !are_peers_complete) || !log_.is_current()) return;
  remove_unlogged_parts(has_matched_store,
                        std::max(log_.get_gc_position(), are_peers_complete ? unsaved_position : Position(0)));
  if (may_hold_last_copy) return;
  for (const auto& [id, quarantined] : std::exchange(quarantined_, {})) quarantined.held.file->is_kept = false;
}

bool PartSet::is_incomplete_for_space() const {
  return std::ranges::any_of(missing_, [this](const auto& missing) {
    return missing.second.lacks_space && !holds_blocks(missing.second.part.blocks);
  });
}

bool PartSet::lacks_space() const {
  return !unlogged_.empty() &&
         std::ranges::any_of(missing_, [](const auto& missing) { return missing.second.lacks_space; });
}

bool PartSet::has_abandoned_stage(TimePoint time) const {
  return std::ranges::any_of(unlogged_, [&](const auto& entry) {
    const UnloggedPart& unlogged = entry.second;
    return unlogged.last_position > log_.get_position() && unlogged.stage_time < time;
  });
}

std::shared_ptr<OwnedFile> PartSet::find_file(PartId id) const {
  if (const auto range = logged_ranges_.find(id); range != logged_ranges_.end()) return logged_.at(range->second).file;
  const auto unlogged = unlogged_.find(id);
  return unlogged == unlogged_.end() ? nullptr : unlogged->second.found.file;
}

std::optional<VisiblePart> PartSet::find_logged_part(PartId id) const {
  const auto range = logged_ranges_.find(id);
  if (range == logged_ranges_.end()) return std::nullopt;
  const HeldPart& held = logged_.at(range->second);
  return VisiblePart{held.part, held.file};
}

bool PartSet::is_missing(const LoggedPart& part) const {
  const auto missing = missing_.find(part.blocks.first);
  return missing != missing_.end() && missing->second.part.id == part.id;
}

std::vector<VisiblePart> PartSet::find_cover(BlockRange range) const {
  std::vector<VisiblePart> cover;
  const auto targets = find_target_parts(log_.get_state(), range);
  if (targets.empty()) return cover;
  BlockNumber next_block = range.first;
  for (auto held = logged_.lower_bound({targets.front().blocks.first, kMaxBlock});
       held != logged_.end() && held->first.first <= range.last; ++held) {
    if (held->first.last < next_block) continue;
    cover.push_back({held->second.part, held->second.file});
    next_block = held->first.last + 1;
  }
  return cover;
}

std::vector<LoggedPart> PartSet::list_copies(BlockRange range) const {
  std::vector<LoggedPart> parts;
  for (const VisiblePart& held : find_cover(range)) parts.push_back(held.part);
  for (const HeldPart& held : list_quarantined_parts(range)) parts.push_back(held.part);
  return parts;
}

std::vector<BlockRange> PartSet::find_gaps(BlockRange range, size_t max_count) const {
  std::vector<BlockRange> gaps;
  const auto add_gap = [&](BlockRange gap) {
    if (gap.empty()) return;
    if (!gaps.empty() && gaps.back().last + 1 == gap.first) {
      gaps.back().last = gap.last;
    } else if (gaps.size() < max_count) {
      gaps.push_back(gap);
    }
  };
  const ShardState& state = log_.get_state();
  const auto targets = find_target_parts(state, range);
  for (auto missing = targets.empty() ? missing_.end() : missing_.lower_bound(targets.front().blocks.first);
       missing != missing_.end() && missing->first <= range.last && gaps.size() < max_count; ++missing) {
    BlockRange rest{std::max(missing->first, range.first), std::min(missing->second.part.blocks.last, range.last)};
    for (const VisiblePart& held : find_cover(rest)) {
      add_gap({rest.first, held.part.blocks.first - 1});
      rest.first = held.part.blocks.last + 1;
    }
    add_gap(rest);
  }
  add_gap({std::max(range.first, state.blocks.last + 1), range.last});
  return gaps;
}

std::vector<PartFileStatus> PartSet::list_files() const {
  std::vector<PartFileStatus> files;
  files.reserve(logged_.size() + unlogged_.size());
  for (const auto& [blocks, held] : logged_) {
    files.push_back({held.file->path, held.part.id, held.part.summary.byte_count, true});
  }
  for (const auto& [id, unlogged] : unlogged_) {
    files.push_back({unlogged.found.file->path, id, unlogged.found.byte_count, false});
  }
  return files;
}

bool PartSet::promote_unlogged_part(const LoggedPart& part) {
  const auto unlogged = unlogged_.extract(part.id);
  if (!unlogged) return false;
  const FoundFile& found = unlogged.mapped().found;
  if (found.byte_count != part.summary.byte_count) {
    ++context_.statistics.corrupt_part_count;
    quarantined_[part.id] = {{part, found.file}};
    return false;
  }
  // An expired part is not taken, and must not stay on disk.
  found.file->is_kept = false;
  add_logged_part(part, found.file);
  return true;
}

void PartSet::demote_parts(BlockRange range) {
  const auto demote_part = [&](const HeldPart& held) {
    if (!range.contains(held.part.blocks)) return false;
    if (!unlogged_.try_emplace(held.part.id, FoundFile{held.file, held.part.summary.byte_count}).second)
      held.file->is_kept = false;
    logged_ranges_.erase(held.part.id);
    return true;
  };
  std::erase_if(logged_, [&](const auto& entry) { return demote_part(entry.second); });
  std::erase_if(quarantined_, [&](const auto& entry) { return demote_part(entry.second.held); });
}

void PartSet::demote_quarantined_part(PartId id) {
  const auto quarantined = quarantined_.extract(id);
  if (!quarantined) return;
  const auto& [part, file] = quarantined.mapped().held;
  if (!unlogged_.try_emplace(id, FoundFile{file, part.summary.byte_count}, log_.get_position()).second)
    file->is_kept = false;
}

void PartSet::erase_missing_parts(BlockRange range) {
  missing_.erase(missing_.lower_bound(range.first), missing_.upper_bound(range.last));
}

void PartSet::update_masked_parts(const LogEntry& entry) {
  for (const MaskChange& change : entry.deletion->changes) {
    if (!logged_ranges_.contains(change.part_id)) continue;
    logged_.at(change.blocks).part = find_target_parts(log_.get_state(), change.blocks).front();
  }
  // No append is pending for the mask file now.
  if (const auto file = unlogged_.find(entry.part.id); file != unlogged_.end())
    file->second.last_position = log_.get_position();
  masks_changed_.notify_all();
}

// A mask file outlives the entry that ends the need for it, until a rollback can no longer undo that entry.
void PartSet::update_needed_masks() {
  for (const auto& [id, mask] : needed_masks_) {
    if (const auto file = unlogged_.find(id); file != unlogged_.end() && file->second.last_position)
      file->second.last_position = std::max(*file->second.last_position, log_.get_position());
  }
  const ShardState& state = log_.get_state();
  needed_masks_ = state.deletion_log.is_pending() ? list_mask_files(state.parts) : list_mask_files({});
}

bool PartSet::remove_older_version(const LoggedPart& part) {
  const auto held = logged_.find(part.blocks);
  if (held == logged_.end()) return true;
  const auto& [older, file] = held->second;
  // A rewrite omits more rows than its source, and a stub as many.
  if (std::pair(older.omitted_row_count, older.is_remote()) >= std::pair(part.omitted_row_count, part.is_remote()))
    return false;
  unlogged_[older.id] = {{file, older.summary.byte_count}, log_.get_position()};
  logged_ranges_.erase(older.id);
  logged_.erase(held);
  return true;
}

bool PartSet::is_dispensable(const LoggedPart& part) const {
  if (part.blocks.last < log_.get_state().blocks.first) return true;
  const std::vector<VisiblePart> cover = find_cover(part.blocks);
  return cover.size() == 1 && cover[0].part.id != part.id && cover[0].part.blocks.contains(part.blocks);
}

PartSet::HeldParts::iterator PartSet::delete_part(HeldParts::iterator held) {
  const auto& [part, file] = held->second;
  if (!is_dispensable(part)) {
    spdlog::error("shard {}: keeps part {}, which has neither expired nor a held successor", log_.get_shard(),
                  format_part_name(part));
    return std::next(held);
  }
  const auto needs_part = [id = part.id](const AbandonedDeletions& abandoned) {
    return std::ranges::count(abandoned.parts, id, &LoggedPart::id) > 0;
  };
  if (std::ranges::any_of(log_.get_branches().get_abandoned_deletions(), needs_part)) {
    unlogged_[part.id] = {{file, part.summary.byte_count}, log_.get_position()};
  } else {
    file->is_kept = false;
  }
  logged_ranges_.erase(part.id);
  ++revision_;
  first_changed_block_ = std::min(first_changed_block_, held->first.first);
  return logged_.erase(held);
}

void PartSet::remove_covered_parts(const Cleanup& cleanup) {
  // Block 0 does not exist, so a range that starts there stands for a drop, which covers everything in it.
  BlockNumber covered_through = cleanup.blocks.first == BlockNumber(0) ? cleanup.blocks.last : BlockNumber(0);
  for (auto held = logged_.lower_bound(cleanup.blocks);
       held != logged_.end() && held->first.first <= cleanup.blocks.last;) {
    if (held->first.last <= covered_through) {
      held = delete_part(held);
    } else {
      covered_through = held->first.last;
      ++held;
    }
  }
}

void PartSet::remove_unlogged_parts(bool has_matched_store, Position gc_position) {
  const ShardState& state = log_.get_state();
  auto needed_files = needed_masks_;
  for (const LoggedPart& lost : state.lost_parts) needed_files.emplace(lost.id, lost);
  const std::vector<LoggedPart> branch_parts = log_.get_branches().list_branch_parts();
  for (const LoggedPart& part : branch_parts) needed_files.emplace(part.id, part);
  needed_files.merge(list_mask_files(branch_parts));
  // The collection of an abandoned upload's object waits for its stub, which no entry can commit any more.
  for (const ObsoleteObject& object : state.tier.obsolete_objects) {
    if (object.is_uncommitted && object.position <= gc_position && !needed_files.contains(object.id))
      discard_unlogged_part(object.id);
  }
  for (auto entry = unlogged_.begin(); entry != unlogged_.end();) {
    auto& [id, unlogged] = *entry++;
    if (needed_files.contains(id)) continue;
    // An idle shard would never reach the last position, and would keep the expired rows.
    const bool has_expired =
        unlogged.blocks && unlogged.blocks->first < log_.get_state().blocks.first && gc_position == log_.get_position();
    const bool is_past_last_position = unlogged.last_position && gc_position >= *unlogged.last_position &&
                                       context_.get_time() >= unlogged.stage_time + kMinStageTime;
    if (has_expired || is_past_last_position) {
      unlogged.awaits_inspection = unlogged.has_unknown_origin && !state.lost_parts.empty();
      if (!unlogged.awaits_inspection) discard_unlogged_part(id);
    } else if (!unlogged.last_position && has_matched_store) {
      // Whoever staged it was then at or before the head that the store has shown since.
      unlogged.last_position = log_.get_position() + kMergeStagePositions;
      unlogged.stage_time = context_.get_time();
    }
  }
}

void PartSet::record_change(BlockNumber first_block) {
  first_changed_block_ = std::min(first_changed_block_, first_block);
  ++revision_;
  changed_.notify_all();
}

}  // namespace wintrail
