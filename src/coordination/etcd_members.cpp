#include "coordination/etcd_members.h"

#include <algorithm>
#include <boost/json/value.hpp>

namespace wintrail::etcd {
namespace {

constexpr Duration kMinResendDelay = 100ms;
constexpr Duration kMaxResendDelay = 2s;
// Shorter than the election timeout, so that a probe is waiting when an election ends.
constexpr Duration kProbeInterval = 300ms;
constexpr Duration kProbeTimeout = 3s;
// Longer than etcd's own request timeout, whose error says more.
constexpr Duration kAttemptTimeout = 10s;
constexpr Duration kStatusTimeout = 1s;
constexpr Duration kLeaderSearchSpread = 1s;
// After the leader was too slow to answer, it is left alone for this long.
constexpr Duration kLeaderAvoidanceTime = 10s;

}  // namespace

void ResendTimer::record_latency(Duration latency) {
  latency_deviation_ += (std::chrono::abs(latency - mean_latency_) - latency_deviation_) / 4;
  mean_latency_ += (latency - mean_latency_) / 8;
}

Duration ResendTimer::get_delay() const {
  return std::clamp(mean_latency_ + (4 * latency_deviation_), kMinResendDelay, kMaxResendDelay);
}

// One request and its attempts.
struct MemberSet::Exchange {
  Call call;
  ResendTimer& timer;
  std::optional<Result<boost::json::object>> outcome;
  size_t attempt_count = 0;
  size_t last_member_index = 0;
  bool has_last_attempt_failed = false;
  TaskScope attempts;
};

MemberSet::MemberSet(Runtime& runtime, HttpClient& http_client, const std::vector<std::string>& endpoints)
    : runtime_(runtime), http_client_(http_client), progressed_(runtime) {
  WINTRAIL_CHECK(!endpoints.empty(), "endpoints is empty");
  for (const std::string& endpoint : endpoints) members_.push_back({endpoint});
}

Task<Result<boost::json::object>> MemberSet::send_request(Call call, bool is_write, ResendTimer& timer,
                                                          std::function<bool()> is_abandoned) {
  Exchange exchange{std::move(call), timer};
  uint64_t seen_election_count = election_count_;
  Duration resend_delay = timer.get_delay();
  TimePoint resend_time = runtime_.get_time() + resend_delay;
  // A read is its own probe. Every node polls, so probes for reads would multiply the load on a store that is only
  // slow.
  TimePoint probe_time = is_write ? runtime_.get_time() + kProbeInterval : kNoDeadline;
  // Refusals move on to the next member at once, but only once around the cluster between two timed resends.
  size_t immediate_resend_count = 0;
  const auto may_resend_immediately = [&] {
    return exchange.has_last_attempt_failed && immediate_resend_count + 1 < members_.size();
  };
  start_attempt(exchange, preferred_index_);
  while (true) {
    const bool has_progressed = co_await progressed_.wait_until(
        std::min({resend_time, probe_time, runtime_.get_time() + kProbeInterval}),
        [&] { return exchange.outcome || seen_election_count != election_count_ || may_resend_immediately(); });
    if (exchange.outcome) co_return std::move(*exchange.outcome);
    if (is_abandoned()) co_return make_error(ErrorCode::kCancelled, "no caller waits for the etcd request");

    const size_t next_index = (exchange.last_member_index + 1) % members_.size();
    if (seen_election_count != election_count_) {
      seen_election_count = election_count_;
      resend_delay = timer.get_delay();
      resend_time = runtime_.get_time() + resend_delay;
      immediate_resend_count = 0;
      start_attempt(exchange, preferred_index_);
    } else if (has_progressed) {
      ++immediate_resend_count;
      start_attempt(exchange, next_index);
    } else {
      if (runtime_.get_time() >= probe_time) {
        probe_time = runtime_.get_time() + kProbeInterval;
        for (size_t index = 0; index < members_.size(); ++index) {
          if (!members_[index].has_probe_in_flight) tasks_.spawn_task(wait_for_election(index));
        }
      }
      if (runtime_.get_time() < resend_time) continue;
      resend_delay = std::min(2 * resend_delay, kMaxResendDelay);
      resend_time = runtime_.get_time() + resend_delay;
      immediate_resend_count = 0;
      start_attempt(exchange, next_index);
    }
  }
}

void MemberSet::start_attempt(Exchange& exchange, size_t member_index) {
  ++request_count_;
  if (exchange.attempt_count++ > 0) ++resend_count_;
  exchange.last_member_index = member_index;
  exchange.has_last_attempt_failed = false;
  exchange.attempts.spawn_task(run_attempt(exchange, member_index));
}

Task<> MemberSet::run_attempt(Exchange& exchange, size_t member_index) {
  const size_t attempt_number = exchange.attempt_count;
  const TimePoint start_time = runtime_.get_time();
  Member& member = members_[member_index];
  Result<boost::json::object> response =
      co_await call_member(http_client_, member.endpoint, exchange.call, kAttemptTimeout);
  if (exchange.outcome) co_return;
  if (response) {
    exchange.timer.record_latency(runtime_.get_time() - start_time);
    record_response(member_index, *response);
    if (attempt_number > 1 && member_index != preferred_index_) {
      preferred_index_ = member_index;
      tasks_.spawn_task(find_leader(kLeaderAvoidanceTime));
    }
  } else {
    member.last_error = response.get_error().message;
  }
  if (response || is_permanent_error(response.get_error())) {
    exchange.outcome = std::move(response);
  } else if (attempt_number == exchange.attempt_count) {
    exchange.has_last_attempt_failed = true;
  }
  progressed_.notify_all();
}

Task<> MemberSet::wait_for_election(size_t member_index) {
  Member& member = members_[member_index];
  member.has_probe_in_flight = true;
  ++request_count_;
  const uint64_t election_count = election_count_;
  const auto response = co_await call_member(http_client_, member.endpoint, make_quorum_probe(), kProbeTimeout);
  member.has_probe_in_flight = false;
  if (response) {
    record_response(member_index, *response);
  } else if (election_count == election_count_ &&
             response.get_error().message.find("leader changed") != std::string::npos) {
    raft_term_ = 0;
    record_election(member_index);
  }
}

void MemberSet::record_response(size_t member_index, const boost::json::object& response) {
  members_[member_index].last_error.clear();
  const Result<uint64_t> term =
      capture_failure([&] { return get_integer(get_object(response, "header"), "raft_term"); });
  if (!term || *term == raft_term_) return;
  // A lower term is that of a late response or of a new store; either way the next higher one is an election.
  const uint64_t previous_term = std::exchange(raft_term_, *term);
  if (previous_term != 0 && *term > previous_term) {
    record_election(member_index);
  } else {
    tasks_.spawn_task(find_leader(0s));
  }
}

void MemberSet::record_election(size_t member_index) {
  ++election_count_;
  preferred_index_ = member_index;
  progressed_.notify_all();
  tasks_.spawn_task(find_leader(0s));
}

// Requests to the leader save a network hop, and a follower's share of the CPU.
Task<> MemberSet::find_leader(Duration delay) {
  if (members_.size() == 1 || std::exchange(is_finding_leader_, true)) co_return;
  co_await sleep_for(runtime_, delay + Duration(runtime_.draw_random() % kLeaderSearchSpread.count()));
  TaskGroup<std::optional<size_t>> checks(runtime_);
  for (size_t index = 0; index < members_.size(); ++index) checks.spawn_task(check_leadership(index));
  while (const auto leader_index = co_await checks.wait_for_result()) {
    if (*leader_index) preferred_index_ = **leader_index;
  }
  is_finding_leader_ = false;
}

Task<std::optional<size_t>> MemberSet::check_leadership(size_t member_index) {
  ++request_count_;
  const auto status =
      co_await call_member(http_client_, members_[member_index].endpoint, {kStatusPath}, kStatusTimeout);
  const Result<bool> is_leader = capture_failure([&] {
    return get_integer(*status, "leader") == get_integer(get_object(*status, "header"), "member_id") &&
           get_integer(*status, "raftTerm") >= raft_term_;
  });
  co_return is_leader && *is_leader ? std::optional(member_index) : std::nullopt;
}

std::string MemberSet::describe_failures() const {
  std::vector<std::string> failures;
  failures.reserve(members_.size());
  for (const Member& member : members_) {
    failures.push_back(member.last_error.empty() ? member.endpoint + ": no response" : member.last_error);
  }
  return fmt::format("{}", fmt::join(failures, "; "));
}

}  // namespace wintrail::etcd
