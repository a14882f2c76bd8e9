// The part files that a replica holds, related to its log. It does no I/O: every file that it is given is durable.
//
// A held part is either logged (the log names it, now or before a merge covered it) or unlogged (staged, or of unknown
// origin). Logged parts never overlap partially: they are disjoint or nested.
//
// A file is deleted only for one of these reasons, and only for entries up to ShardLog::get_gc_position:
// - a held logged part covers it, or the log dropped its blocks. For a drop, get_unsaved_gc_position suffices,
//   as it does below once two peers hold every missing part;
// - it is unlogged and can no longer be committed, and no target part is missing, or two peers hold them all. The log
//   has then passed its last position, or dropped some of its blocks. Abandoned parts stay, and count as missing
//   ones do. Only BranchRecovery deletes the file of a lost part. While the log has one, BranchRecovery also inspects
//   each file of unknown origin first.
//
// A mask file counts as unlogged, and is kept while a target part refers to it. A part that a rewrite or a
// stub has replaced becomes unlogged too, as does an obsolete part that DeletionReplay has yet to read.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "replica/log/shard_log.h"
#include "replica/parts/part_directory.h"

namespace wintrail {

// How many positions past its proposer's head a staged part may be committed.
inline constexpr uint64_t kInsertStagePositions = 8;
inline constexpr uint64_t kMergeStagePositions = 64;

struct MissingPart {
  LoggedPart part;
  TimePoint next_attempt_time;
  // An attempt to obtain it has failed, so it may never arrive.
  bool has_failed = false;
  // That attempt found the disk full.
  bool lacks_space = false;
};

struct HeldPart {
  LoggedPart part;
  std::shared_ptr<OwnedFile> file;
};

class PartSet : public LogObserver {
 public:
  PartSet(NodeContext& context, const ShardLog& log, Signal& changed)
      : context_(context), log_(log), changed_(changed), masks_changed_(context.runtime) {}

  void on_entry_applied(const LogEntry& entry) override;
  void on_state_replaced(const std::vector<LoggedPart>& superseded_parts) override;
  std::vector<LoggedPart> list_superseded_parts() const override;

  // Without `last_position`, the part may have been staged for any position. Only a merge result has `blocks`.
  void add_unlogged_part(PartId id, FoundFile file, std::optional<Position> last_position,
                         std::optional<BlockRange> blocks = std::nullopt);
  // The current chain must name `part`.
  void add_logged_part(const LoggedPart& part, std::shared_ptr<OwnedFile> file);
  // Returns false if the part is not held.
  bool extend_stage(PartId id, Position last_position);
  // For a part that this replica staged and will certainly never propose.
  void discard_unlogged_part(PartId id);
  // Does nothing unless `id` is a staged merge result.
  void discard_merge_result(PartId id);
  // The files of unknown origin that stay only because they may be sources of a lost part.
  std::vector<PartId> list_uninspected_files() const;
  // Before the whole replica is deleted. Returns true if BranchRecovery has yet to handle a file.
  bool request_inspections();
  void record_inspection(PartId id);
  // Treats the part as missing. Its file stays until a good copy arrives. `may_be_intact`: it failed with a read error.
  void quarantine_part(const VisiblePart& part, bool may_be_intact);
  // True if a file with blocks in `range` was recently quarantined for a read error, which may be transient.
  bool may_recover_blocks(BlockRange range) const;
  // For a quarantined file that has passed verification after all.
  void release_from_quarantine(const HeldPart& held);
  // Those that lie inside `range`.
  std::vector<HeldPart> list_quarantined_parts(BlockRange range) const;
  // Those that failed with a read error, and so may be intact.
  std::vector<HeldPart> list_unreadable_parts() const;

  // Deletes what the rules above allow. `has_matched_store`: no append in flight can be far past the log's head.
  // `are_peers_complete`: two other replicas hold every block that is missing here.
  void remove_obsolete_files(bool has_matched_store, bool are_peers_complete = false);
  // True if a missing part does not fit on the disk, and unlogged files take space.
  bool lacks_space() const;
  // True if blocks are missing because their part does not fit on the disk.
  bool is_incomplete_for_space() const;

  // True if a part that was last staged before `time` stays only because the log has not passed its last position.
  bool has_abandoned_stage(TimePoint time) const;

  std::shared_ptr<OwnedFile> find_file(PartId id) const;
  std::optional<VisiblePart> find_logged_part(PartId id) const;
  // The target parts that are not held, by first block.
  std::map<BlockNumber, MissingPart>& get_missing_parts() { return missing_; }
  const std::map<BlockNumber, MissingPart>& get_missing_parts() const { return missing_; }
  bool is_missing(const LoggedPart& part) const;
  std::vector<VisiblePart> find_cover(BlockRange range) const override;
  std::vector<LoggedPart> list_copies(BlockRange range) const override;
  // The unexpired blocks of `range` that no held logged part covers, up to `max_count` ranges.
  std::vector<BlockRange> find_gaps(BlockRange range, size_t max_count = SIZE_MAX) const;
  bool holds_blocks(BlockRange range) const { return find_gaps(range, 1).empty(); }
  std::vector<PartFileStatus> list_files() const;
  // Changes whenever the log or the logged parts do.
  uint64_t get_revision() const { return revision_; }
  // No part that ends before the result has changed since the last call. For SnapshotSource alone.
  BlockNumber take_first_changed_block() { return std::exchange(first_changed_block_, BlockNumber(UINT64_MAX)); }
  // Notified when a part may have got a mask.
  Signal& get_mask_signal() { return masks_changed_; }

 private:
  struct UnloggedPart {
    FoundFile found;
    std::optional<Position> last_position;
    TimePoint stage_time;
    std::optional<BlockRange> blocks;
    bool has_unknown_origin = false;
    bool awaits_inspection = false;
  };
  struct QuarantinedPart {
    HeldPart held;
    // Until this time the file counts as possibly intact.
    TimePoint recovery_deadline;
    bool had_read_error = false;
  };
  // Orders by first block, and an enclosing range before the ranges inside it.
  struct RangeOrder {
    bool operator()(const BlockRange& left, const BlockRange& right) const {
      return left.first != right.first ? left.first < right.first : left.last > right.last;
    }
  };
  using HeldParts = std::map<BlockRange, HeldPart, RangeOrder>;
  // Once ShardLog::get_gc_position reaches `position`, the parts strictly inside `blocks` may be deleted.
  struct Cleanup {
    Position position;
    BlockRange blocks;
  };

  // Returns false if no file of the right size is waiting under the part's id.
  bool promote_unlogged_part(const LoggedPart& part);
  // Makes the logged and quarantined parts inside `range` unlogged.
  void demote_parts(BlockRange range);
  // Its file may be intact, so it then stays until the log's last entry is at get_gc_position.
  void demote_quarantined_part(PartId id);
  void erase_missing_parts(BlockRange range);
  void update_masked_parts(const LogEntry& entry);
  void update_needed_masks();
  // Returns false if a held part with the same blocks is no older than `part`.
  bool remove_older_version(const LoggedPart& part);
  // Holds by construction for each part that is deleted. A deletion cannot be undone, so it is checked again.
  bool is_dispensable(const LoggedPart& part) const;
  HeldParts::iterator delete_part(HeldParts::iterator held);
  void remove_covered_parts(const Cleanup& cleanup);
  void remove_unlogged_parts(bool has_matched_store, Position gc_position);
  void record_change(BlockNumber first_block = BlockNumber(0));

  NodeContext& context_;
  const ShardLog& log_;
  Signal& changed_;
  Signal masks_changed_;
  // The mask files of the target parts.
  std::map<PartId, LoggedPart> needed_masks_;
  HeldParts logged_;
  std::map<PartId, BlockRange> logged_ranges_;
  std::map<PartId, UnloggedPart> unlogged_;
  std::map<PartId, QuarantinedPart> quarantined_;
  std::map<BlockNumber, MissingPart> missing_;
  std::deque<Cleanup> cleanups_;
  uint64_t revision_ = 1;
  BlockNumber first_changed_block_;
};

}  // namespace wintrail
