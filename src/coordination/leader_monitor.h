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

  // These throw Failure.
  Task<Roles> read_roles();
  Task<> check_leader();
  Task<bool> is_leader_slow(Roles roles);
  Task<> probe_reference(std::string endpoint);

  Runtime& runtime_;
  HttpClient& http_client_;
  std::string local_endpoint_;
  // Empty after a sign of an election.
  std::optional<Roles> roles_;
  uint64_t scored_leader_id_ = 0;
  TimePoint comparison_end_time_;
  // A decaying maximum, because a lossy link of this machine delays only some of the probes.
  Duration peak_reference_latency_{};
  // Its demotion is the time until this member may take over again.
  HealthScore score_;
};

}  // namespace wintrail::etcd
