#include "replica/log/abandoned_branches.h"

#include <spdlog/spdlog.h>

#include "replica/log/shard_log.h"
#include "shard_state/deletion_fold.h"
#include "shard_state/lost_parts.h"
#include "shard_state/received_fold.h"

namespace wintrail {
namespace {

constexpr Duration kUnreadablePartTimeout = 1min;

// A copy of the lost `blocks` counts as a branch that left the log just before them.
BranchPoint make_loss_point(const ShardState& state, BlockRange blocks) {
  const RoutingFences& fences = state.routing.fences;
  return {blocks.first - 1, fences, find_block_version(fences, blocks.last), /*is_lower_bound=*/true};
}

// For a part whose blocks only `branch` has counted.
void record_totals(AbandonedPart& abandoned, const LogChain& branch) {
  abandoned.branch_total = sum_all_tenants(branch.get_state());
  const BlockRange blocks{abandoned.next_block, abandoned.part.blocks.last};
  for (const EncodedEntry& encoded : branch.get_recent_entries()) {
    const LogEntry& entry = encoded.entry;
    if (entry.type == EntryType::kCreatePart && blocks.contains(entry.part.blocks))
      abandoned.block_totals[entry.part.blocks.first] =
          encode_value(hash_tenants(get_received(branch.get_state(), entry)));
  }
}

}  // namespace

void AbandonedBranches::load_header(LogFileHeader& header) {
  abandoned_parts_ = std::move(header.abandoned_parts);
  std::ranges::move(header.unproven_parts, std::back_inserter(abandoned_parts_));
  spare_copies_ = std::move(header.spare_copies);
  abandoned_deletions_ = std::move(header.abandoned_deletions);
}

void AbandonedBranches::fill_header(LogFileHeader& header) const {
  header.abandoned_parts = abandoned_parts_;
  header.spare_copies = spare_copies_;
  header.abandoned_deletions = abandoned_deletions_;
}

void AbandonedBranches::abandon_branch(const LogObserver& parts, const ShardState& kept,
                                       const std::optional<BranchPoint>& point) {
  if (point) {
    for (const LoggedPart& copy : parts.list_copies(log_.get_state().blocks)) {
      if (copy.blocks.last <= point->last_block || std::ranges::count(kept.parts, copy.id, &LoggedPart::id) > 0)
        continue;
      abandon_part(copy, kept, *point, count_deleted_rows(log_.get_state(), copy.blocks));
      record_totals(abandoned_parts_.back(), log_.get_chain());
    }
  }
  const BlockNumber last_common_block = point ? point->last_block : log_.get_state().blocks.last;
  for (const LoggedPart& lost : kept.lost_parts) {
    const BlockRange blocks{lost.blocks.first, std::min(lost.blocks.last, last_common_block)};
    if (std::ranges::count(log_.get_state().lost_parts, lost.id, &LoggedPart::id) > 0) continue;
    for (const LoggedPart& copy : parts.list_copies(blocks)) {
      abandon_part(copy, kept, make_loss_point(log_.get_state(), blocks),
                   std::max(lost.get_deleted_row_count(), count_deleted_rows(log_.get_state(), copy.blocks)));
    }
  }
  const auto limit_common_blocks = [last_common_block](AbandonedPart& earlier) {
    earlier.last_common_block = std::min(earlier.last_common_block, last_common_block);
  };
  std::ranges::for_each(spare_copies_, limit_common_blocks);
  std::ranges::for_each(abandoned_parts_, limit_common_blocks);
  for (const LoggedPart& copy : parts.list_copies({log_.get_state().blocks.first, last_common_block})) {
    const BlockRange blocks{copy.blocks.first, std::min(copy.blocks.last, last_common_block)};
    const auto targets = find_target_parts(kept, blocks);
    const auto is_lost = [&](const LoggedPart& lost) { return lost.blocks.overlaps(copy.blocks); };
    if (targets.empty() || targets.front().id == copy.id || std::ranges::any_of(kept.lost_parts, is_lost)) continue;
    const uint64_t deleted_row_count =
        std::max(count_deleted_rows(kept, blocks), count_deleted_rows(log_.get_state(), copy.blocks));
    spare_copies_.push_back(describe_part(copy, kept, make_loss_point(log_.get_state(), blocks), deleted_row_count));
    spare_copies_.back().last_common_block = blocks.last;
  }
  abandon_deletions(parts, kept, last_common_block);
}

bool AbandonedBranches::is_probable_prefix(const AbandonedPart& abandoned) const {
  return abandoned.branch_point.is_lower_bound && log_.is_in_first_epoch();
}

void AbandonedBranches::record_recovery(BlockNumber last_block) {
  clear_deferral();
  abandoned_parts_.front().next_block = last_block + 1;
  if (last_block == abandoned_parts_.front().part.blocks.last) abandoned_parts_.pop_front();
  request_save_();
}

void AbandonedBranches::defer_recovery(const Error& error) {
  if (!unreadable_part_problems_.contains(abandoned_parts_.front().part.id)) deferral_time_ = runtime_.get_time();
  record_unreadable_part(abandoned_parts_.front().part, error);
  std::ranges::rotate(abandoned_parts_, abandoned_parts_.begin() + 1);
}

bool AbandonedBranches::has_readable_abandoned_part() const {
  return std::ranges::any_of(abandoned_parts_, [this](const AbandonedPart& abandoned) {
    return !unreadable_part_problems_.contains(abandoned.part.id);
  });
}

void AbandonedBranches::record_unreadable_part(const LoggedPart& part, const Error& error) {
  const std::string problem = fmt::format(
      "cannot read part {} of an abandoned branch, which may hold the only copy of acknowledged lines or deletions: {}",
      format_part_name(part), error.message);
  if (unreadable_part_problems_.insert_or_assign(part.id, problem).second)
    spdlog::error("shard {}: {}", log_.get_shard(), problem);
}

bool AbandonedBranches::may_replay_deletions() const {
  return abandoned_parts_.empty() ||
         (!has_readable_abandoned_part() && runtime_.get_time() >= deferral_time_ + kUnreadablePartTimeout);
}

std::string AbandonedBranches::describe_unreadable_part() const {
  return unreadable_part_problems_.empty() ? "" : unreadable_part_problems_.begin()->second;
}

void AbandonedBranches::advance_branch_point(BlockNumber last_block) {
  for (AbandonedPart& abandoned : abandoned_parts_) {
    if (abandoned.branch_end != abandoned_parts_.front().branch_end) break;
    // The keys of a deferred part are searched from its own branch point.
    if (abandoned.part.blocks.last < abandoned_parts_.front().part.blocks.first) continue;
    abandoned.branch_point.last_block = std::max(abandoned.branch_point.last_block, last_block);
  }
}

AbandonedPart AbandonedBranches::describe_part(const LoggedPart& part, const ShardState& kept, const BranchPoint& point,
                                               uint64_t deleted_row_count) const {
  return {part,
          point,
          std::max(part.blocks.first, point.last_block + 1),
          deleted_row_count > part.get_deleted_row_count(),
          EpochPosition(log_.get_epoch(), log_.get_position()),
          find_last_shared_deletion(log_.get_state(), kept, part.blocks)};
}

void AbandonedBranches::abandon_part(const LoggedPart& part, const ShardState& kept, const BranchPoint& point,
                                     uint64_t deleted_row_count) {
  abandoned_parts_.push_back(describe_part(part, kept, point, deleted_row_count));
  request_save_();
}

void AbandonedBranches::abandon_spare_copies() {
  const std::vector<LoggedPart>& lost_parts = log_.get_state().lost_parts;
  std::erase_if(spare_copies_, [&](AbandonedPart copy) {
    const auto lost = std::ranges::find_if(
        lost_parts, [&](const LoggedPart& part) { return part.blocks.overlaps(copy.part.blocks); });
    if (lost == lost_parts.end()) return false;
    // The kept history may have deleted rows of those blocks since.
    copy.lacks_deletions |= lost->get_deleted_row_count() > copy.part.get_deleted_row_count();
    abandoned_parts_.push_back(std::move(copy));
    request_save_();
    return true;
  });
}

void AbandonedBranches::abandon_held_parts(const LogObserver& parts) {
  if (std::exchange(abandoned_generation_, log_.get_generation()) == log_.get_generation()) return;
  for (const LoggedPart& copy : parts.list_copies(log_.get_state().blocks))
    abandon_part(copy, log_.get_state(), {BlockNumber(0), log_.get_state().routing.fences},
                 count_deleted_rows(log_.get_state(), copy.blocks));
}

void AbandonedBranches::abandon_lost_copy(const LoggedPart& copy, const LoggedPart& lost) {
  abandon_part(copy, log_.get_state(), make_loss_point(log_.get_state(), lost.blocks), lost.get_deleted_row_count());
}

void AbandonedBranches::abandon_deletions(const LogObserver& parts, const ShardState& kept,
                                          BlockNumber last_common_block) {
  for (AbandonedDeletions& earlier : abandoned_deletions_)
    earlier.last_common_block = std::min(earlier.last_common_block, last_common_block);
  AbandonedDeletions abandoned{.last_common_block = last_common_block};
  const DeletionLog& own_log = log_.get_state().deletion_log;
  const auto is_abandoned = [&kept](Position position) {
    return position > kept.head.position || find_invalidating_restore(kept, position) != nullptr;
  };
  for (const LoggedDeletion& own : own_log.deletions) {
    const auto is_kept = [&](const LoggedDeletion& other) {
      return other.request == own.request && other.is_confirmed;
    };
    if (own.row_count > 0 && is_abandoned(own.position) && std::ranges::none_of(kept.deletion_log.deletions, is_kept)) {
      abandoned.requests.push_back(own.request);
    }
  }
  if (abandoned.requests.empty()) return;
  for (const VisiblePart& held : parts.find_cover(log_.get_state().blocks)) {
    if (held.part.get_deleted_row_count() > 0) abandoned.parts.push_back(held.part);
  }
  // The deleted rows of a part that is not held are unknown, which DeletionReplay reports.
  for (const LoggedPart& target : log_.get_state().parts) {
    if (target.get_deleted_row_count() > 0 && std::ranges::count(abandoned.parts, target.id, &LoggedPart::id) == 0)
      abandoned.parts.push_back(target);
  }
  for (const LoggedPart& lost : log_.get_state().lost_parts) abandoned.lost_ranges.push_back(lost.blocks);
  if (abandoned.parts.empty()) return;
  // The replay cannot tell a tenant's expired rows from its deleted ones, and the kept history may have a longer
  // retention.
  const auto has_expired_rows = [&](const DeletionRequest& request) {
    return is_abandoned(own_log.get_expiry_position(request.tenant));
  };
  AbandonedDeletions ambiguous = abandoned;
  ambiguous.lost_ranges.push_back({BlockNumber(1), own_log.last_expiry_block});
  std::erase_if(ambiguous.requests, std::not_fn(has_expired_rows));
  std::erase_if(abandoned.requests, has_expired_rows);
  if (!abandoned.requests.empty()) abandoned_deletions_.push_back(std::move(abandoned));
  if (!ambiguous.requests.empty()) abandoned_deletions_.push_back(std::move(ambiguous));
}

void AbandonedBranches::record_deletion_replay() {
  unreadable_part_problems_.erase(abandoned_deletions_.front().parts.back().id);
  abandoned_deletions_.front().parts.pop_back();
  if (abandoned_deletions_.front().parts.empty()) abandoned_deletions_.pop_front();
  request_save_();
}

void AbandonedBranches::defer_deletion_replay(const Error& error) {
  std::vector<LoggedPart>& parts = abandoned_deletions_.front().parts;
  // If the whole disk fails, the recovery should run first once it works again.
  deferral_time_ = runtime_.get_time();
  record_unreadable_part(parts.back(), error);
  std::ranges::rotate(parts, parts.end() - 1);
  std::ranges::rotate(abandoned_deletions_, abandoned_deletions_.begin() + 1);
}

std::vector<LoggedPart> AbandonedBranches::list_branch_parts() const {
  std::vector<LoggedPart> parts;
  std::ranges::transform(abandoned_parts_, std::back_inserter(parts), &AbandonedPart::part);
  for (const AbandonedDeletions& abandoned : abandoned_deletions_)
    std::ranges::copy(abandoned.parts, std::back_inserter(parts));
  return parts;
}

}  // namespace wintrail
