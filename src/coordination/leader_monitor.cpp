#include "coordination/leader_monitor.h"

#include <spdlog/spdlog.h>

#include <boost/json/value.hpp>

namespace wintrail::etcd {
namespace {

// A leader answers later than an idle follower, because it is busier and needs a quorum's reply.
constexpr Duration kLatencyMargin = 50ms;
// A probe that times out closes its connection, and a slow leader needs no handshakes on top.
constexpr Duration kProbeTimeout = 1s;
// The other follower is probed only for this long after a late reply of the leader.
constexpr Duration kComparisonTime = 10s;
// Otherwise probes are rare, because four a second double the CPU time of an idle store.
constexpr Duration kIdleProbeInterval = 1s;

}  // namespace

Task<> LeaderMonitor::monitor_leader() {
  while (true) {
    co_await sleep_for(runtime_,
                       runtime_.get_time() < comparison_end_time_ ? HealthScore::kPeriod : kIdleProbeInterval);
    try {
      co_await check_leader();
    } catch (const Failure& failure) {
      spdlog::debug("cannot check the store's leader: {}", failure.what());
      roles_.reset();
    }
  }
}

Task<LeaderMonitor::Roles> LeaderMonitor::read_roles() {
  const boost::json::object status = *co_await call_member(http_client_, local_endpoint_, {kStatusPath}, kProbeTimeout);
  Roles roles{get_integer(status, "raftTerm"), get_integer(get_object(status, "header"), "member_id")};
  const uint64_t leader_id = get_integer(status, "leader");
  if (leader_id == 0 || get_flag(status, "isLearner")) throw_failure(ErrorCode::kNoQuorum, "this member does not vote");
  if (leader_id == roles.local_id) co_return roles;
  for (const MemberRecord& member : co_await list_members(http_client_, local_endpoint_)) {
    if (member.id == leader_id) {
      roles.leader = member;
    } else if (member.id != roles.local_id && !member.is_learner) {
      roles.reference_endpoint = member.client_url;
    }
  }
  co_return roles;
}

Task<> LeaderMonitor::check_leader() {
  if (!roles_) roles_ = co_await read_roles();
  const Roles roles = *roles_;
  if (roles.reference_endpoint.empty()) {
    // The leader's role, or another member's, may change.
    roles_.reset();
    co_return;
  }
  if (std::exchange(scored_leader_id_, roles.leader.id) != roles.leader.id) score_.clear_samples();
  const bool is_slow = co_await is_leader_slow(roles);
  const TimePoint now = runtime_.get_time();
  if (!score_.record_sample(now, is_slow) || !is_slow || score_.is_demoted(now)) co_return;
  // The member may have lost its leadership meanwhile.
  roles_ = co_await read_roles();
  if (roles_->raft_term != roles.raft_term) co_return;
  spdlog::warn("taking over the store's leadership from {}: it answers much more slowly than the others",
               roles.leader.name);
  co_await transfer_leadership(http_client_, roles.leader.client_url, roles.local_id);
  score_.start_demotion(runtime_.get_time());
  roles_.reset();
}

// Both probes run at once, so that a pause of this machine delays both.
Task<bool> LeaderMonitor::is_leader_slow(Roles roles) {
  const TimePoint start_time = runtime_.get_time();
  const bool is_compared = start_time < comparison_end_time_;
  TaskGroup<Ok> reference_probe(runtime_);
  if (is_compared) reference_probe.spawn_task(yield_ok(probe_reference(roles.reference_endpoint)));
  if (!is_compared) peak_reference_latency_ = 0s;
  // A linearizable read passes the leader's raft loop, so it also waits for the leader's disk.
  const auto response = co_await call_member(http_client_, roles.leader.client_url, make_quorum_probe(), kProbeTimeout);
  const Duration latency = runtime_.get_time() - start_time;
  if (!response || get_integer(get_object(*response, "header"), "raft_term") != roles.raft_term) roles_.reset();
  if (latency > kLatencyMargin) comparison_end_time_ = runtime_.get_time() + kComparisonTime;
  co_await reference_probe.wait_for_result();
  co_return is_compared&& HealthScore::is_slow_latency(latency, peak_reference_latency_, kLatencyMargin);
}

// A follower that is down counts as slow: the leader then needs this member's replies wherever it runs.
Task<> LeaderMonitor::probe_reference(std::string endpoint) {
  const TimePoint start_time = runtime_.get_time();
  const auto response = co_await call_member(http_client_, std::move(endpoint), {kStatusPath}, kProbeTimeout);
  const Duration latency = response ? runtime_.get_time() - start_time : kProbeTimeout;
  peak_reference_latency_ = std::max(latency, peak_reference_latency_ - (peak_reference_latency_ / 16));
}

}  // namespace wintrail::etcd
