// Moves the store's leadership off a slow machine, for which every insert would wait.
//
// Each follower compares the leader with another follower. If only the leader is slow, then neither this member nor the
// link between the followers is, and it takes over. See journal/machine-health.md.
#pragma once

#include "coordination/etcd_membership.h"
#include "coordination/health_score.h"
#include "runtime/async.h"

namespace wintrail::etcd {

class LeaderMonitor {
 public:
  LeaderMonitor(Runtime& runtime, HttpClient& http_client, std::string local_endpoint)
      : runtime_(runtime), http_client_(http_client), local_endpoint_(std::move(local_endpoint)) {}

  // Never returns.
  Task<> monitor_leader();

 private:
  struct Roles {
    uint64_t raft_term = 0;
    uint64_t local_id = 0;
    MemberRecord leader;
    // Another voting follower. Empty unless the local member is one, too.
    std::string reference_endpoint;
  };

  // One request at a time to one member.
  struct Probe {
    bool is_running() const { return task.get_task_count() > 0; }
    // That of the running request so far, or of the last one if that is more.
    Duration get_latency(TimePoint now) const { return std::max(last_latency, is_running() ? now - start_time : 0s); }

    TimePoint start_time;
    Duration last_latency{};
    TaskScope task;
  };

  // These throw Failure.
  Task<Roles> read_roles();
  Task<> check_leader();

  // Also starts the probes that are due.
  bool is_leader_slow(const Roles& roles);
  Task<> probe_leader(Roles roles);
  Task<> probe_reference(std::string endpoint);

  Runtime& runtime_;
  HttpClient& http_client_;
  std::string local_endpoint_;
  // Empty after a sign of an election.
  std::optional<Roles> roles_;
  bool is_follower_ = false;
  uint64_t scored_leader_id_ = 0;
  TimePoint comparison_end_time_;
  // A decaying maximum, because a lossy link of this machine delays only some of the probes.
  Duration peak_reference_latency_{};
  // Its demotion is the time until this member may take over again.
  HealthScore score_;
  Probe leader_probe_;
  Probe reference_probe_;
};

}  // namespace wintrail::etcd
