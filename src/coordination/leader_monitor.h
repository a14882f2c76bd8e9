// Moves the store's leadership off a slow machine, for which every insert would wait.
//
// One follower compares the leader with the other follower. If only the leader is slow, then neither this member nor
// the link between the followers is, and it takes over. See journal/machine-health.md.
#pragma once

#include <functional>

#include "coordination/etcd_membership.h"
#include "coordination/etcd_store.h"
#include "runtime/async.h"

namespace wintrail::etcd {

class LeaderMonitor {
 public:
  // Nothing else may use `http_client`: a probe must not wait for a handshake with a slow leader.
  // `get_statistics` describes a client that uses the store regularly, whose requests save the monitor its own.
  LeaderMonitor(Runtime& runtime, HttpClient& http_client, std::string local_endpoint, std::string local_peer_url,
                std::function<EtcdStatistics()> get_statistics)
      : runtime_(runtime),
        http_client_(http_client),
        local_endpoint_(std::move(local_endpoint)),
        local_peer_url_(std::move(local_peer_url)),
        get_statistics_(std::move(get_statistics)) {}

  // Never returns.
  Task<> monitor_leader();

 private:
  struct Roles {
    uint64_t raft_term = 0;
    boost::json::object local_status;
    MemberRecord leader;
    // Another voting follower. Empty unless the local member is the one that monitors.
    std::string reference_endpoint;
    TimePoint read_time;
  };

  enum class ProbeKind : uint8_t {
    // Shows a slow processor or link, at a fraction of a read's cost.
    kVersion,
    // Passes the leader's raft loop, so it also waits for the leader's disk.
    kRead,
  };

  // These throw Failure.
  Task<Roles> read_roles();
  Task<> check_leader();

  void record_term(uint64_t raft_term);
  void record_revision(uint64_t revision);
  Task<bool> is_leader_slow(ProbeKind kind);
  // Yields true if the member answered.
  Task<bool> send_probe(std::string endpoint, ProbeKind kind);
  Task<> probe_reference(std::string endpoint);
  Duration get_reference_latency() const;

  Runtime& runtime_;
  HttpClient& http_client_;
  std::string local_endpoint_;
  std::string local_peer_url_;
  std::function<EtcdStatistics()> get_statistics_;
  std::optional<Roles> roles_;
  TimePoint comparison_end_time_;
  // A decaying maximum, because a lossy link of this machine delays only some of the probes.
  Duration peak_reference_latency_{};
  // kNoDeadline unless a probe of the reference is running.
  TimePoint reference_start_time_ = kNoDeadline;
  uint64_t raft_term_ = 0;
  Duration backoff_{};
  TimePoint backoff_end_time_;
  // No insert waits for an idle store, so it gets no probes.
  bool is_store_busy_ = false;
  uint64_t period_start_revision_ = 0;
  TimePoint activity_period_end_time_;
  TaskScope reference_probes_;
};

}  // namespace wintrail::etcd
