#include "coordination/member_watcher.h"

#include <boost/json/value.hpp>

#include "coordination/etcd_alarms.h"
#include "coordination/etcd_membership.h"
#include "coordination/store_recovery.h"
#include "http/url.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

constexpr Duration kMarkerInterval = 5s;
// In marker intervals.
constexpr size_t kHashPeriod = 120;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kConnectTimeout = 500ms;
constexpr Duration kDiagnosisInterval = 2500ms;
// Raft never overwrites a committed entry, so a member that has some that a rolled-back quorum lacks cannot follow it.
// Its marker shows that only if it advanced meanwhile. If the member has just started, it never begins to serve
// clients.
constexpr int kMaxExclusionCount = 4;
// If it was running, it follows the new leader's heartbeats and commits nothing. A slow member still commits.
constexpr int kMaxDivergenceCount = 2;
// A member that has not seen its new store work by then was the only one to receive the request to form it.
constexpr Duration kFormationTimeout = 15s;
// Each supervisor clears its own member's alarm. After this long, that member is taken to be down or removed.
constexpr Duration kForeignAlarmTimeout = 8s;
constexpr Duration kAlarmRetryInterval = 1s;

}  // namespace

MemberWatcher::MemberWatcher(EventLoop& loop, HttpClient& http_client, const SupervisorOptions& options,
                             MemberDisk& disk, StateReporter& reporter, StoreLease& lease, MemberOrigin origin)
    : loop_(loop),
      http_client_(http_client),
      options_(options),
      disk_(disk),
      reporter_(reporter),
      lease_(lease),
      origin_(origin),
      local_endpoint_(options.make_local_url(options.listen_address)) {}

Task<StopReason> MemberWatcher::watch_member() {
  // From here on raft has the member's log checked, so an earlier suspicion is either confirmed again or void.
  disk_.set_suspicion("");
  const TimePoint start_time = loop_.get_time();
  diagnosis_time_ = start_time + kDiagnosisInterval;
  while (true) {
    bool is_voting = false;
    try {
      is_voting = co_await maintain_member();
    } catch (const Failure& failure) {
      success_count_ = 0;
      if (loop_.get_time() > start_time + kCallTimeout) reporter_.report_state("not voting: {}", failure.what());
    }
    try {
      if (!is_voting && loop_.get_time() >= diagnosis_time_ + kDiagnosisInterval) co_await diagnose_member();
    } catch (const Failure& failure) {
      reporter_.report_state("cannot verify the disk: {}", failure.what());
    }
    if (!disk_.get_suspicion().empty()) co_return StopReason::kSuspectDisk;
    if (origin_ == MemberOrigin::kNewStore && !disk_.has_advanced_marker()) {
      if (loop_.get_time() > start_time + kFormationTimeout) co_return StopReason::kFailedFormation;
    } else if (stall_time_ >= kStalledStoreTimeout) {
      co_return StopReason::kStalledStore;
    }
    co_await sleep_for(loop_, is_voting ? kMarkerInterval : kRetryInterval);
  }
}

// A write through the local member shows that it votes, has a leader, applies new entries and has no alarm.
// Yields false under a space alarm.
Task<bool> MemberWatcher::maintain_member() {
  // The others may have been rolled back while this machine was frozen.
  if (loop_.get_time() > success_time_ + kMarkerInterval + kCallTimeout) success_count_ = 0;
  if (success_count_ == 0) co_await prepare_voting();
  if (!co_await disk_.advance_marker(local_endpoint_)) {
    success_count_ = 0;
    (co_await etcd::call_member(http_client_, local_endpoint_, etcd::make_commit_probe(), kCallTimeout))
        .throw_if_error();
    reporter_.report_state("voting, but the store is full");
    co_return false;
  }
  // The operator may stop the leader as soon as this member reports that it votes.
  if (!has_voted_) co_await lease_.clear_raft_term();
  if ((success_count_ < 3 || success_count_ % 12 == 0) &&
      co_await etcd::has_diverged(http_client_, local_endpoint_, options_.endpoints,
                                  std::string(kMarkerKeyPrefix) + options_.name)) {
    disk_.set_suspicion("its data differs from the other members'");
  }
  // Raft takes two logs for equal if they end in the same term, which a rollback can repeat.
  if ((success_count_ < 3 || success_count_ % kHashPeriod == 0) &&
      co_await etcd::has_different_hash(http_client_, local_endpoint_,
                                        options_.make_local_url(options_.peer_listen_address))) {
    disk_.set_suspicion("the hash of its data differs from the other members'");
  }
  ++success_count_;
  success_time_ = loop_.get_time();
  has_voted_ = true;
  exclusion_count_ = divergence_count_ = 0;
  stall_time_ = 0s;
  reporter_.report_state("voting");
  co_return true;
}

Task<> MemberWatcher::prepare_voting() {
  commit_index_.reset();
  const auto status = *co_await etcd::call_member(http_client_, local_endpoint_, {etcd::kStatusPath}, kCallTimeout);
  if (etcd::get_integer(status, "leader") == 0) throw_failure(ErrorCode::kNoQuorum, "the member has no leader");
  if (etcd::get_flag(status, "isLearner")) {
    const auto endpoint = co_await find_quorum_member(loop_, http_client_, options_.endpoints);
    if (!endpoint) throw_failure(ErrorCode::kNoQuorum, "no quorum can promote the learner");
    co_return co_await etcd::promote_learner(http_client_, *endpoint,
                                             etcd::get_integer(etcd::get_object(status, "header"), "member_id"));
  }
  commit_index_ = etcd::get_integer(status, "raftIndex");
  if (!etcd::list_alarm_names(status).contains(etcd::kSpaceAlarm)) {
    alarm_time_ = kNoDeadline;
    co_return;
  }
  alarm_time_ = std::min(alarm_time_, loop_.get_time());
  co_await etcd::clear_space_alarm(http_client_, local_endpoint_, status,
                                   /*clears_all_members=*/loop_.get_time() - alarm_time_ >= kForeignAlarmTimeout);
  co_await sleep_for(loop_, kAlarmRetryInterval);
}

// Finds out why maintain_member fails. The probes are writes, so a member that follows a quorum commits them.
Task<> MemberWatcher::diagnose_member() {
  const TimePoint previous_time = std::exchange(diagnosis_time_, loop_.get_time());
  const std::optional<uint64_t> previous_index = std::exchange(diagnosed_commit_index_, commit_index_);
  const auto endpoint = co_await find_quorum_member(loop_, http_client_, options_.endpoints);
  if (endpoint || (commit_index_ && previous_index && commit_index_ != previous_index)) {
    stall_time_ = 0s;
  } else if (co_await are_members_running()) {
    stall_time_ += std::min(diagnosis_time_ - previous_time, 2 * kDiagnosisInterval);
  }
  if (!endpoint || co_await find_quorum_member(loop_, http_client_, {local_endpoint_})) {
    exclusion_count_ = divergence_count_ = 0;
    co_return;
  }
  const bool is_repeated = exclusion_count_++ > 0;
  divergence_count_ = is_repeated && commit_index_ && commit_index_ == previous_index ? divergence_count_ + 1 : 0;
  if (divergence_count_ >= kMaxDivergenceCount ||
      (origin_ == MemberOrigin::kKeptDisk && !has_voted_ && exclusion_count_ >= kMaxExclusionCount)) {
    disk_.set_suspicion("its member does not follow the quorum of the others");
  }
  // The others may have formed a new store, or removed this member.
  co_await disk_.verify_disk(*endpoint);
}

// An etcd without a quorum accepts connections on its client port, but may not answer. It does answer on its peer
// port, unless it is still loading its files or is overloaded, which a restart would prolong.
Task<bool> MemberWatcher::are_members_running() {
  try {
    for (const std::string& endpoint : options_.endpoints) {
      co_await connect_socket(loop_, parse_base_url(endpoint).address, loop_.get_time() + kConnectTimeout);
    }
  } catch (const Failure&) {
    co_return false;
  }
  co_return static_cast<bool>(co_await http_client_.send_request(options_.make_local_url(options_.peer_listen_address),
                                                                 {.method = "GET", .path = "/version"}, kCallTimeout));
}

}  // namespace wintrail
