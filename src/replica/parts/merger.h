// Selects and runs a shard's merges, and logs each result once it is staged on two machines.
//
// The first replica that can merge owns the shard's merges. It runs several at a time if they are behind, and the next
// replica helps while it has no core for more. See journal/merge-throughput.md.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <optional>

#include "replica/quorum.h"

namespace wintrail {

class Merger {
 public:
  Merger(ShardCore& core, Quorum& quorum);

  // False if the next replica in the order of preference should take over.
  bool can_merge() const;
  // True if this replica has failed to obtain a mask or a masked part. The next one should then merge too; this one
  // continues, because every replica may lack that file.
  bool lacks_rewrite_input() const;
  // True if the object storage has refused this replica's last download. The next one should then rewrite tiered parts
  // too, because the cause may be this node's credentials.
  bool has_failed_download() const { return has_failed_download_; }
  // Why the last rewrite or large merge failed. Empty if it succeeded.
  const std::string& get_rewrite_problem() const {
    return lanes_[lanes_[kRemoteLane].problem.empty() ? kLargeLane : kRemoteLane].problem;
  }
  MergeStatus get_status() const;
  // Stages and logs a merge result or a stub, which was written from the log of `generation`.
  Task<Status> commit_result(LoggedPart part, std::shared_ptr<OwnedFile> file, uint64_t generation);

 private:
  // Small and large merges run side by side, so that a large one cannot let small parts pile up. The rewrites of
  // masked parts count as large. Those of tiered parts may wait for object storage, which must not delay the others.
  enum Lane : uint8_t { kSmallLane, kLargeLane, kRemoteLane, kLaneCount };

  struct LaneState {
    explicit LaneState(Runtime& runtime) : merge_ended(runtime) {}

    Signal merge_ended;
    std::string problem;
    // Since the last tick.
    bool has_failed = false;
    bool is_full = false;
  };
  // From its selection to its commit.
  struct RunningMerge {
    Lane lane;
    BlockRange blocks;
    bool is_rewrite;
    // Not the owner's only merge of this lane at its start.
    bool is_additional;
    // Its result is written, and waits for the copies of the lane's other results to end.
    bool is_queued = false;
    // The size of its result, from the start of the copy.
    uint64_t copied_byte_count = 0;
    std::shared_ptr<std::atomic<bool>> has_started = std::make_shared<std::atomic<bool>>(false);
  };
  // What the other replicas leave to this one.
  struct MergeShare {
    std::vector<BlockRange> peer_ranges;
    // An earlier replica owns the merges, but has no core for them.
    bool is_helper = false;
  };

  Task<> run_lane(Lane lane);
  // Returns once the lane has no merge left, or one has failed.
  Task<> dispatch_merges(Lane lane);
  Task<bool> try_start_merge(Lane lane);
  Task<> run_merge(std::list<RunningMerge>::iterator merge, std::vector<VisiblePart> sources);
  std::vector<std::span<const LoggedPart>> list_runs(const MergeShare& share) const;
  std::vector<VisiblePart> select_sources(Lane lane, const MergeShare& share) const;
  bool may_rewrite_remote_part(const LoggedPart& part) const;
  // Yields std::nullopt if an earlier replica runs all merges of `lane`.
  Task<std::optional<MergeShare>> check_merge_ownership(Lane lane);
  Task<Result<VisiblePart>> download_source(VisiblePart source);
  Task<Status> merge_sources(RunningMerge& merge, std::vector<VisiblePart> sources);
  Task<> wait_for_copy_slot(RunningMerge& merge, uint64_t byte_count);
  Task<Status> commit_merge(Proposal proposal);

  ShardCore& core_;
  Quorum& quorum_;
  std::array<LaneState, kLaneCount> lanes_;
  std::list<RunningMerge> merges_;
  // A lane has been full since the later replicas were last seen without merges.
  bool may_have_helpers_ = false;
  TimePoint retry_time_;
  bool has_failed_download_ = false;
  // Each halves a run whose result was too large.
  std::set<BlockNumber> boundaries_;
  TaskScope tasks_;
};

}  // namespace wintrail
