// Follows one run of a supervised etcd member: advances its marker, promotes it, clears its alarms, and decides when
// it must stop.
#pragma once

#include <optional>
#include <string>

#include "coordination/member_disk.h"
#include "coordination/store_lease.h"

namespace wintrail {

// How a run of the member began.
enum class MemberOrigin : uint8_t { kKeptDisk, kLearner, kNewStore };

enum class StopReason : uint8_t {
  // MemberDisk::get_suspicion has the cause.
  kSuspectDisk,
  // All members run, and still commit nothing.
  kStalledStore,
  kFailedFormation,
  // etcd has ended. The watcher never yields this.
  kExit,
};

class MemberWatcher {
 public:
  MemberWatcher(EventLoop& loop, HttpClient& http_client, const SupervisorOptions& options, MemberDisk& disk,
                StateReporter& reporter, StoreLease& lease, MemberOrigin origin);

  Task<StopReason> watch_member();

 private:
  // These throw Failure.
  Task<bool> maintain_member();
  Task<> prepare_voting();
  Task<> diagnose_member();

  Task<bool> are_members_running();

  EventLoop& loop_;
  HttpClient& http_client_;
  const SupervisorOptions& options_;
  MemberDisk& disk_;
  StateReporter& reporter_;
  StoreLease& lease_;
  MemberOrigin origin_;
  std::string local_endpoint_;
  bool has_voted_ = false;
  // Successes of maintain_member since its last failure.
  size_t success_count_ = 0;
  TimePoint success_time_;
  TimePoint alarm_time_ = kNoDeadline;
  // The member's commit index, if its last status named a leader.
  std::optional<uint64_t> commit_index_;
  TimePoint diagnosis_time_;
  // commit_index_ at diagnosis_time_.
  std::optional<uint64_t> diagnosed_commit_index_;
  // Diagnoses in a row at which only the other members committed, and those of them at an unchanged commit index.
  int exclusion_count_ = 0;
  int divergence_count_ = 0;
  // For how long all members have run since the last commit.
  Duration stall_time_{};
};

}  // namespace wintrail
