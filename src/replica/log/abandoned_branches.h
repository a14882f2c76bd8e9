// The parts and deletions that a replica's log had, and the log that replaced it lacks. They are saved with the local
// log, and their files stay, until src/recovery has handled them in order.
#pragma once

#include <functional>

#include "replica/log/local_log.h"
#include "runtime/runtime.h"

namespace wintrail {

class LogObserver;
class ShardLog;

class AbandonedBranches {
 public:
  // `request_save` is called after each change that belongs in the file.
  AbandonedBranches(Runtime& runtime, const ShardLog& log, std::function<void()> request_save)
      : runtime_(runtime), log_(log), request_save_(std::move(request_save)) {}

  void load_header(LogFileHeader& header);
  void fill_header(LogFileHeader& header) const;

  // Call this just before `kept` replaces the log; see ShardLog::replace_chain.
  void abandon_branch(const LogObserver& parts, const ShardState& kept, const std::optional<BranchPoint>& point);
  // For a shard that no longer exists. Only the first call on a chain has an effect.
  void abandon_held_parts(const LogObserver& parts);
  // Makes `copy`, whose file has rows of the part `lost`, an abandoned part.
  void abandon_lost_copy(const LoggedPart& copy, const LoggedPart& lost);

  // A spare copy has blocks that the kept history shares, in a part that it does not name. Nothing shows that a holder
  // of that history has those blocks: it may be a temporary replica. So each copy with blocks of a part that the log
  // has given up becomes an abandoned part, until the rebuild has made them redundant.
  void abandon_spare_copies();
  void forget_spare_copies() { spare_copies_.clear(); }
  const std::vector<AbandonedPart>& get_spare_copies() const { return spare_copies_; }

  const std::deque<AbandonedPart>& get_abandoned_parts() const { return abandoned_parts_; }
  // True if the part only awaits a comparison, in a log that can have no acknowledged fork.
  bool is_probable_prefix(const AbandonedPart& abandoned) const;
  // The blocks of the first abandoned part have been handled up to `last_block`.
  void record_recovery(BlockNumber last_block);
  // Moves the first abandoned part, whose read has failed with `error`, behind the others. It may be the only copy, and
  // the disk may recover.
  void defer_recovery(const Error& error);
  // The first abandoned part no longer waits for this disk.
  void clear_deferral() { unreadable_part_problems_.erase(abandoned_parts_.front().part.id); }
  // False if every abandoned part has been deferred.
  bool has_readable_abandoned_part() const;
  // The branch of the first abandoned part equals the kept history up to `last_block`.
  void advance_branch_point(BlockNumber last_block);
  const std::deque<AbandonedDeletions>& get_abandoned_deletions() const { return abandoned_deletions_; }
  // The last part of the first abandoned deletions has been handled.
  void record_deletion_replay();
  // Like defer_recovery, for that part.
  void defer_deletion_replay(const Error& error);
  // False while an abandoned part awaits its recovery, unless every such part has been unreadable for a minute. A
  // repeated deletion makes BranchRecovery quarantine the blocks that it may cover.
  bool may_replay_deletions() const;
  // Names a deferred part. Empty if there is none.
  std::string describe_unreadable_part() const;
  // The abandoned parts, and the parts of the abandoned deletions.
  std::vector<LoggedPart> list_branch_parts() const;

 private:
  // `deleted_row_count` is the most that the part's blocks may have lost to deletions.
  AbandonedPart describe_part(const LoggedPart& part, const ShardState& kept, const BranchPoint& point,
                              uint64_t deleted_row_count) const;
  void abandon_part(const LoggedPart& part, const ShardState& kept, const BranchPoint& point,
                    uint64_t deleted_row_count);
  void abandon_deletions(const LogObserver& parts, const ShardState& kept, BlockNumber last_common_block);
  void record_unreadable_part(const LoggedPart& part, const Error& error);

  Runtime& runtime_;
  const ShardLog& log_;
  std::function<void()> request_save_;
  std::deque<AbandonedPart> abandoned_parts_;
  std::vector<AbandonedPart> spare_copies_;
  std::deque<AbandonedDeletions> abandoned_deletions_;
  std::map<PartId, std::string> unreadable_part_problems_;
  // Of the last abandoned part that was first deferred, or of the last deferred deletion.
  TimePoint deferral_time_;
  // Of the last call of abandon_held_parts.
  std::optional<uint64_t> abandoned_generation_;
};

}  // namespace wintrail
