// Brings in the parts that a replica lacks. The work is the difference between the target set and the held parts, taken
// afresh at each step, so there is no queue that a merge could make stale.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "replica/membership/history_postponer.h"
#include "replica/parts/part_messages.h"
#include "replica/shard_core.h"

namespace wintrail {

class PartFetcher {
 public:
  explicit PartFetcher(ShardCore& core) : core_(core), postponer_(core) {}

  // `partial_files` are the transfers that a crash interrupted.
  void start_fetching(std::map<PartId, FoundFile> partial_files);

  // Writes a part that a writer pushed, or this replica sealed, and stages it.
  Task<Status> store_pushed_part(LoggedPart part, SharedBytes bytes, Position last_position);
  // Obtains a merge result that is not logged yet, and stages it. The transfer goes on for as long as this is repeated.
  void pull_merged_part(const LoggedPart& part, NodeId source, Position last_position);
  // Fetches the part of `block` out of turn, because the retry of an old batch waits for it.
  void expedite_block(BlockNumber block);

  // True if the missing `part` is not fetched for now; see HistoryPostponer.
  bool is_postponed(const LoggedPart& part) const;

  // Deletes the partial files of parts that are no longer needed.
  void remove_abandoned_transfers();
  // The bytes of `part` that have yet to arrive.
  uint64_t get_remaining_byte_count(const LoggedPart& part) const;
  // Why a part cannot be obtained; empty if there is no such part.
  const std::string& get_problem() const { return problem_; }
  // Set if the last pushed part could not be written, for a few seconds: an idle shard gets no push that would clear
  // it.
  std::optional<ErrorCode> get_recent_push_error() const;

 private:
  struct Stage {
    NodeId source;
    Position last_position;
    TimePoint request_time;
  };
  struct Transfer {
    // Null before the first chunk. It survives failed attempts, so that the next one resumes.
    std::shared_ptr<PartFileWriter> writer;
    // A copy of the writer's byte count, which a worker changes during a write.
    uint64_t stored_byte_count = 0;
    std::optional<Stage> stage;
    // The generation of the chain that names the part, if one is known to.
    std::optional<uint64_t> logged_generation;
    bool is_running = false;
    bool has_tried_merging = false;
    // Of the confirmations that have found the part postponed.
    std::set<BlockNumber> requested_blocks;
    // It is no longer postponed, because an acknowledgement waits for it.
    bool is_awaited = false;
  };

  // What the missing blocks still need on the disk. 0 during a rebuild.
  uint64_t count_gap_bytes() const;
  Task<> schedule_fetches();
  // Returns the time at which a postponed part becomes due.
  TimePoint start_due_fetches();
  Task<> fetch_missing_part(LoggedPart part, bool is_urgent);
  Task<Status> obtain_part(LoggedPart part, TransferPurpose purpose);
  Task<Status> recover_part(LoggedPart part, std::vector<LoggedPart> smaller_parts, TransferPurpose purpose);
  Task<bool> reproduce_merge(LoggedPart part);
  Task<Status> download_part(LoggedPart part, TransferPurpose purpose, std::vector<LoggedPart>& smaller_parts);
  Task<Status> store_chunk(LoggedPart part, SharedBytes bytes, TransferPurpose purpose);
  // Spreads the copy of a merge result that is not logged yet over select_transfer_time, from `start_time` on.
  // Returns when the next chunk is due.
  TimePoint get_pull_time(const LoggedPart& part, TimePoint start_time) const;
  Task<> run_pull(LoggedPart part);
  ReplicaSet list_sources(const Transfer& transfer);
  bool is_needed(const LoggedPart& part) const;
  void install_part(const LoggedPart& part, std::shared_ptr<OwnedFile> file);
  void finish_transfer(PartId id);

  ShardCore& core_;
  HistoryPostponer postponer_;
  std::map<PartId, Transfer> transfers_;
  // Pushed parts that are being written.
  std::multiset<PartId> pushed_parts_;
  size_t background_count_ = 0;
  size_t urgent_count_ = 0;
  size_t next_source_index_ = 0;
  std::string problem_;
  std::optional<ErrorCode> push_error_;
  TimePoint push_time_;
  // Until then, a fetch that found the disk full refuses pushes. The free space need not show a quota.
  TimePoint space_error_expiry_time_;
  // The disk has refused a chunk since the last complete fetch.
  bool has_write_failed_ = false;
  TaskScope tasks_;
};

}  // namespace wintrail
