#include "coordination/leader_monitor.h"

#include <spdlog/spdlog.h>

#include <boost/json/value.hpp>

#include "coordination/health_score.h"

namespace wintrail::etcd {
namespace {

// A takeover stalls all appends for up to a second, so it pays only against long delays. A leader also answers later
// than a follower because it is busier, and its reads wait for a quorum and for the commits of its database.
constexpr Duration kVersionMargin = 100ms;
constexpr Duration kReadMargin = 250ms;
// A probe that times out closes its connection, and a slow leader needs no handshakes on top.
constexpr Duration kProbeTimeout = 1s;
// The mean. The actual interval is random, so that it cannot follow the period of a starved machine's time slices.
constexpr Duration kProbeInterval = 150ms;
constexpr Duration kIdleCheckInterval = 1s;
// The store counts as busy if its revision grows faster than markers and heartbeats explain: by 7 in this time.
constexpr Duration kActivityPeriod = 4s;
constexpr uint64_t kMinBusyRevisionCount = 9;
// A membership change does not change the term.
constexpr Duration kMaxRolesAge = 15s;
// The leader is slow after this many late probes, or after fewer that took kMaxSlowTime. One pause is neither.
constexpr int kSlowProbeCount = 3;
constexpr int kMaxPromptProbeCount = 2;
constexpr Duration kMaxSlowTime = 1200ms;
// An immediate probe would be answered in the same time slice as the last.
constexpr Duration kSlowProbeGap = 40ms;
// The other follower is probed only for this long after a late reply of the leader.
constexpr Duration kComparisonTime = 10s;
constexpr Duration kReferenceInterval = 25ms;
// No takeover follows a change of leader for this long. If leaders keep changing, the slowness follows the role.
constexpr Duration kMinBackoff = 5s;
constexpr Duration kMaxBackoff = 1h;
constexpr int kBackoffFactor = 8;
// A backoff is forgotten once a leader has outlasted it by this much.
constexpr Duration kStableLeaderTime = 10min;

}  // namespace

Task<> LeaderMonitor::monitor_leader() {
  while (true) {
    const bool is_probing = roles_ && !roles_->reference_endpoint.empty() && is_store_busy_;
    co_await sleep_for(runtime_, is_probing
                                     ? (kProbeInterval / 2) + Duration(runtime_.draw_random() % kProbeInterval.count())
                                     : kIdleCheckInterval);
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
  Roles roles{.raft_term = get_integer(status, "raftTerm"), .local_status = status, .read_time = runtime_.get_time()};
  const uint64_t local_id = get_integer(get_object(status, "header"), "member_id");
  const uint64_t leader_id = get_integer(status, "leader");
  if (leader_id == 0 || get_flag(status, "isLearner")) throw_failure(ErrorCode::kNoQuorum, "this member does not vote");
  if (leader_id == local_id) co_return roles;
  for (const MemberRecord& member : co_await list_members(http_client_, local_endpoint_)) {
    if (!member.is_learner && member.client_url.empty()) {
      throw_failure(ErrorCode::kNoQuorum, "member {:x} has not published its URL", member.id);
    }
    if (member.id == leader_id) {
      roles.leader = member;
    } else if (member.id > local_id && !member.is_learner) {
      // The follower with the lower id monitors. Two candidates at once would split the vote.
      roles.reference_endpoint = member.client_url;
    }
  }
  co_return roles;
}

Task<> LeaderMonitor::check_leader() {
  const EtcdStatistics statistics = get_statistics_();
  if (!roles_ || statistics.raft_term > roles_->raft_term || runtime_.get_time() > roles_->read_time + kMaxRolesAge) {
    const Roles roles = co_await read_roles();
    if (!roles_ || roles.reference_endpoint != roles_->reference_endpoint) reference_probes_.cancel_tasks();
    roles_ = roles;
    record_term(roles.raft_term);
    // Keeps a connection open, so that a comparison does not start with a handshake.
    if (!roles.reference_endpoint.empty()) co_await send_probe(roles.reference_endpoint, ProbeKind::kVersion);
  }
  record_revision(statistics.revision);
  if (roles_->reference_endpoint.empty() || runtime_.get_time() < backoff_end_time_) co_return;
  const bool probes_version = is_store_busy_ || statistics.last_latency > kVersionMargin;
  if (!(probes_version && co_await is_leader_slow(ProbeKind::kVersion)) &&
      !(statistics.last_latency > kReadMargin && co_await is_leader_slow(ProbeKind::kRead))) {
    co_return;
  }
  spdlog::warn("taking over the store's leadership from {}: it answers much more slowly than the others",
               roles_->leader.name);
  co_await start_election(http_client_, local_peer_url_, roles_->local_status);
  roles_.reset();
}

// Every supervisor sees each new term, so they all back off alike, whichever of them monitors next.
void LeaderMonitor::record_term(uint64_t raft_term) {
  const TimePoint now = runtime_.get_time();
  const uint64_t previous_term = std::exchange(raft_term_, raft_term);
  if (previous_term == 0 || previous_term == raft_term) return;
  if (backoff_ == 0s || now >= backoff_end_time_ + kStableLeaderTime) {
    backoff_ = kMinBackoff;
  } else if (now >= backoff_end_time_) {
    backoff_ = std::min(kBackoffFactor * backoff_, kMaxBackoff);
  }
  backoff_end_time_ = now + backoff_;
}

void LeaderMonitor::record_revision(uint64_t revision) {
  const bool has_many_writes = revision >= period_start_revision_ + kMinBusyRevisionCount;
  if (!has_many_writes && runtime_.get_time() < activity_period_end_time_) return;
  is_store_busy_ = has_many_writes;
  period_start_revision_ = revision;
  activity_period_end_time_ = runtime_.get_time() + kActivityPeriod;
}

Task<bool> LeaderMonitor::is_leader_slow(ProbeKind kind) {
  const TimePoint start_time = runtime_.get_time();
  const Duration margin = kind == ProbeKind::kRead ? kReadMargin : kVersionMargin;
  Duration min_latency = kProbeTimeout;
  for (int late_count = 0, prompt_count = 0;; co_await sleep_for(runtime_, kSlowProbeGap)) {
    const TimePoint probe_time = runtime_.get_time();
    // A refusal counts as a prompt reply: raft replaces a leader that is down.
    co_await send_probe(roles_->leader.client_url, kind);
    const Duration latency = runtime_.get_time() - probe_time;
    if (latency <= margin) {
      // A starved machine answers promptly at the end of a pause, and during its time slice.
      const bool is_suspect = late_count > 0 || latency > margin / 4;
      if (!is_suspect || ++prompt_count > kMaxPromptProbeCount) co_return false;
      continue;
    }
    if (get_statistics_().raft_term > roles_->raft_term) co_return false;
    comparison_end_time_ = runtime_.get_time() + kComparisonTime;
    if (reference_probes_.get_task_count() == 0) {
      reference_probes_.spawn_task(probe_reference(roles_->reference_endpoint));
    }
    min_latency = std::min(min_latency, latency);
    ++late_count;
    if (late_count >= kSlowProbeCount || (late_count > 1 && runtime_.get_time() >= start_time + kMaxSlowTime)) {
      co_return HealthScore::is_slow_latency(min_latency, get_reference_latency(), /*margin=*/0s);
    }
  }
}

Task<bool> LeaderMonitor::send_probe(std::string endpoint, ProbeKind kind) {
  if (kind == ProbeKind::kRead) {
    co_return static_cast<bool>(co_await call_member(http_client_, endpoint, make_quorum_probe(), kProbeTimeout));
  }
  const auto response =
      co_await http_client_.send_request(endpoint, {.method = "GET", .path = "/version"}, kProbeTimeout);
  co_return response && response->status == 200;
}

Task<> LeaderMonitor::probe_reference(std::string endpoint) {
  peak_reference_latency_ = 0s;
  while (runtime_.get_time() < comparison_end_time_) {
    reference_start_time_ = runtime_.get_time();
    const bool has_answered = co_await send_probe(endpoint, ProbeKind::kVersion);
    // A follower that is down counts as slow: the leader then needs this member's replies wherever it runs.
    const Duration latency = has_answered ? runtime_.get_time() - reference_start_time_ : kProbeTimeout;
    peak_reference_latency_ = std::max(latency, peak_reference_latency_ - (peak_reference_latency_ / 128));
    reference_start_time_ = kNoDeadline;
    co_await sleep_for(runtime_, kReferenceInterval);
  }
}

// A probe that is still running counts, so that a pause of this machine delays both.
Duration LeaderMonitor::get_reference_latency() const {
  const TimePoint now = runtime_.get_time();
  return std::max(peak_reference_latency_, now - std::min(now, reference_start_time_));
}

}  // namespace wintrail::etcd
