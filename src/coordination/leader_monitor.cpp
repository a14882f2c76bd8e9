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
// Otherwise probes are rare, because they are much of an idle store's CPU time.
constexpr Duration kIdleProbeInterval = 500ms;
constexpr Duration kSampleInterval = HealthScore::kPeriod / 2;

}  // namespace

Task<> LeaderMonitor::monitor_leader() {
  while (true) {
    co_await sleep_for(runtime_, is_follower_ ? kSampleInterval : 2 * kIdleProbeInterval);
    try {
      co_await check_leader();
    } catch (const Failure& failure) {
      spdlog::debug("cannot check the store's leader: {}", failure.what());
      roles_.reset();
      is_follower_ = false;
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
  is_follower_ = !roles.reference_endpoint.empty();
  if (!is_follower_) {
    // The leader's role, or another member's, may change.
    roles_.reset();
    co_return;
  }
  if (std::exchange(scored_leader_id_, roles.leader.id) != roles.leader.id) {
    score_.clear_samples();
    leader_probe_.task.cancel_tasks();
    leader_probe_.last_latency = 0s;
  }
  const bool is_slow = is_leader_slow(roles);
  const TimePoint now = runtime_.get_time();
  if (!score_.record_sample(now, is_slow) || !is_slow || score_.is_demoted(now)) co_return;
  // The member may have lost its leadership meanwhile.
  if ((co_await read_roles()).raft_term != roles.raft_term) co_return roles_.reset();
  spdlog::warn("taking over the store's leadership from {}: it answers much more slowly than the others",
               roles.leader.name);
  co_await transfer_leadership(http_client_, roles.leader.client_url, roles.local_id);
  score_.start_demotion(runtime_.get_time());
  roles_.reset();
}

// A probe that is still running counts, or the slowest leaders would be the last to be noticed.
bool LeaderMonitor::is_leader_slow(const Roles& roles) {
  const TimePoint now = runtime_.get_time();
  const Duration latency = leader_probe_.get_latency(now);
  const bool has_reference = now < comparison_end_time_;
  if (latency > kLatencyMargin) comparison_end_time_ = now + kComparisonTime;
  const bool is_comparing = now < comparison_end_time_;
  const Duration decayed_peak = peak_reference_latency_ - (peak_reference_latency_ / 32);
  peak_reference_latency_ = has_reference ? std::max(reference_probe_.get_latency(now), decayed_peak) : 0s;
  // The probes start together, so that a pause of this machine delays both.
  if (is_comparing && !reference_probe_.is_running())
    reference_probe_.task.spawn_task(probe_reference(roles.reference_endpoint));
  if (!leader_probe_.is_running() && (is_comparing || now >= leader_probe_.start_time + kIdleProbeInterval)) {
    leader_probe_.task.spawn_task(probe_leader(roles));
  }
  return has_reference && HealthScore::is_slow_latency(latency, peak_reference_latency_, kLatencyMargin);
}

// A linearizable read passes the leader's raft loop, so it also waits for the leader's disk.
Task<> LeaderMonitor::probe_leader(Roles roles) {
  leader_probe_.start_time = runtime_.get_time();
  const auto response = co_await call_member(http_client_, roles.leader.client_url, make_quorum_probe(), kProbeTimeout);
  leader_probe_.last_latency = runtime_.get_time() - leader_probe_.start_time;
  const auto term = capture_failure([&] { return get_integer(get_object(*response, "header"), "raft_term"); });
  if (!term || *term != roles.raft_term) roles_.reset();
}

// A follower that is down counts as slow: the leader then needs this member's replies wherever it runs.
Task<> LeaderMonitor::probe_reference(std::string endpoint) {
  reference_probe_.start_time = runtime_.get_time();
  const auto response = co_await call_member(http_client_, std::move(endpoint), {kStatusPath}, kProbeTimeout);
  reference_probe_.last_latency = response ? runtime_.get_time() - reference_probe_.start_time : kProbeTimeout;
}

}  // namespace wintrail::etcd
