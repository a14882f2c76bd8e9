// Selects and runs a shard's merges, and logs each result once it is staged on two machines.
#pragma once

#include <array>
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
    return problems_[problems_[kRemoteLane].empty() ? kLargeLane : kRemoteLane];
  }
  // Stages and logs a merge result or a stub, which was written from the log of `generation`.
  Task<Status> commit_result(LoggedPart part, std::shared_ptr<OwnedFile> file, uint64_t generation);

 private:
  // Small and large merges run side by side, so that a large one cannot let small parts pile up. The rewrites of
  // masked parts count as large. Those of tiered parts may wait for object storage, which must not delay the others.
  enum Lane : uint8_t { kSmallLane, kLargeLane, kRemoteLane, kLaneCount };

  Task<> run_lane(Lane lane);
  std::vector<std::span<const LoggedPart>> list_runs() const;
  std::vector<VisiblePart> select_sources(Lane lane) const;
  bool may_rewrite_remote_part(const LoggedPart& part) const;
  Task<bool> check_merge_ownership(Lane lane);
  Task<Result<VisiblePart>> download_source(VisiblePart source);
  Task<Status> merge_sources(std::vector<VisiblePart> sources);
  Task<Status> commit_merge(Proposal proposal);

  ShardCore& core_;
  Quorum& quorum_;
  std::array<BlockRange, kLaneCount> busy_ranges_;
  TimePoint retry_time_;
  bool has_failed_download_ = false;
  std::array<std::string, kLaneCount> problems_;
  // Each halves a run whose result was too large.
  std::set<BlockNumber> boundaries_;
  TaskScope tasks_;
};

}  // namespace wintrail
