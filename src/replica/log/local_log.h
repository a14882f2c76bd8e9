// A replica's log file: a LogFileHeader record, then the appends. An append is a marker record and one record for each
// entry (see common/record.h). It blocks, for worker threads, and throws Failure.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "disk/file_system.h"
#include "shard_state/block_ages.h"
#include "shard_state/log_report.h"

namespace wintrail {

// An entry without fields. Earlier releases skip it, because it does not follow the head.
inline constexpr std::string_view kAppendMarker("\1\0\0\0\0", 5);

// A part of a branch that restore-log did not keep. Its file stays until BranchRecovery has handled its blocks.
struct AbandonedPart {
  LoggedPart part;
  BranchPoint branch_point;
  BlockNumber next_block;
  // Its branch may have deleted rows that neither its file nor its mask leaves out.
  bool lacks_deletions = false;
  // The end of its branch's log. An earlier release recorded none.
  EpochPosition branch_end;
  // The part already reflects this deletion of the kept log, and those at earlier positions.
  DeletionPoint last_applied_deletion;
  // What its branch had received from all tenants. Empty if the kept log has counted the part's blocks.
  ReceivedTotals branch_total;
  // The encoded HashedTotals of each block whose entry the branch still had.
  std::map<BlockNumber, std::string> block_totals;
  // Of a spare copy: its blocks up to this one are those of the log. Release 0.4.0 recorded none.
  BlockNumber last_common_block;
};

// The deletions of such a branch that the kept history lacks. The files of `parts` stay until DeletionReplay has read
// them.
struct AbandonedDeletions {
  std::vector<DeletionRequest> requests;
  // The branch's parts that have deleted rows. Never empty.
  std::vector<LoggedPart> parts;
  BlockNumber last_common_block;
  // The branch lost the rows of these blocks without deleting them.
  std::vector<BlockRange> lost_ranges;
};

// A shard's replicas in the saved map of a node that may have retired without a record; none if it is among them.
struct FormerPlacement {
  ReplicaSet replicas;
  uint64_t map_version = 0;
};

struct LogFileHeader {
  Checkpoint checkpoint;
  // See FenceLogRequest.
  Epoch fenced_epoch;
  bool is_lost = true;
  // Held parts that have left the target set. They serve until the part that covers them is here.
  std::vector<LoggedPart> superseded_parts;
  // Identifies the cluster and the shard.
  ChainPoint genesis;
  LogProvenance provenance;
  std::deque<AbandonedPart> abandoned_parts;
  // False in the files of earlier releases.
  bool has_append_markers = false;
  // See ShardLog::get_block_times.
  std::map<BlockNumber, Duration> block_ages;
  // Further abandoned parts. Only release 0.3.0 writes them.
  std::deque<AbandonedPart> unproven_parts;
  std::deque<AbandonedDeletions> abandoned_deletions;
  // See ShardLog::get_latest_retention.
  RetentionSetting abandoned_retention;
  // See ShardLog::list_predecessors.
  std::optional<FormerPlacement> former_placement;
  // See AbandonedBranches::abandon_spare_copies.
  std::vector<AbandonedPart> spare_copies;
  // See ShardLog::get_block_ages. Absent in the files of earlier releases, and after the restore of their backups.
  std::optional<AgeSamples> age_samples;
};

struct LogFileContents {
  LogFileHeader header;
  std::vector<std::string> entries;
  // A later append follows a damaged record, so this is not merely the torn end of an append that was never confirmed.
  bool is_damaged = false;
};

// Stops at the first damaged record, because later entries cannot be applied without it. Throws
// Failure(kUnsupported) for a newer format version, so that the file is never overwritten.
LogFileContents parse_log_file(std::string_view bytes);

class LocalLog {
 public:
  LocalLog(FileSystem& file_system, std::string directory, ChainPoint genesis)
      : file_system_(file_system), directory_(std::move(directory)), genesis_(genesis) {}

  // A missing file reads as an empty log. So does another shard's, which is kept as `log.foreign`; only that needs free
  // space.
  LogFileContents read_file() const;
  // Returns true if the file has been moved or replaced since the last call, after creating its directory. Safe beside
  // the other methods.
  bool prepare_missing_file();
  // Atomic and durable.
  void rewrite_file(LogFileHeader header);
  // Durable. Allowed only after rewrite_file, with no failure since. Fails if the file is no longer in place.
  void append_entries(const std::vector<std::string>& entries);

 private:
  bool detect_displacement();

  FileSystem& file_system_;
  std::string directory_;
  ChainPoint genesis_;
  std::mutex mutex_;
  std::unique_ptr<WritableFile> file_;
  // Absent while the contents are undefined.
  std::optional<uint64_t> byte_count_;
  bool was_displaced_ = false;
};

}  // namespace wintrail
