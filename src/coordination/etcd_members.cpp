#include "coordination/etcd_members.h"

#include <algorithm>
#include <boost/json/value.hpp>

#include "coordination/store_lease.h"

namespace wintrail::etcd {
namespace {

constexpr Duration kMinResendDelay = 100ms;
constexpr Duration kMaxResendDelay = 1s;
// Reads are mostly polls, which every node sends and no insert waits for. They stay away from most of an election.
constexpr Duration kMinReadResendDelay = 500ms;
// The time until one more member is probed. For a write, a probe must be waiting at a live member when an election
// ends.
constexpr Duration kWriteProbeInterval = 200ms;
constexpr Duration kReadProbeInterval = 500ms;
constexpr Duration kFailedProbeBackoff = 300ms;
constexpr Duration kProbeTimeout = 3s;
// Longer than etcd's own request timeout, whose error says more.
constexpr Duration kAttemptTimeout = 10s;
constexpr Duration kStatusTimeout = 1s;
// A new leader is busy with the requests that waited for it.
constexpr Duration kMemberCheckSpread = 5s;
constexpr Duration kMemberCheckInterval = 45s;
constexpr Duration kFailedMemberCheckInterval = 15s;
// After the leader was too slow to answer, it is left alone for this long.
constexpr Duration kLeaderAvoidanceTime = 10s;
// More elections than fit into kStoreLeaseTime.
constexpr size_t kMaxWriteTermCount = 16;

// The term of the last entry that the member has applied.
Result<uint64_t> get_applied_term(const boost::json::object& response) {
  return capture_failure([&] { return get_integer(get_object(response, "header"), "raft_term"); });
}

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
  bool is_write = false;
  ResendTimer& timer;
  std::function<bool()> is_abandoned;
  std::optional<Result<boost::json::object>> outcome;
  size_t attempt_count = 0;
  bool has_last_attempt_failed = false;
  TaskScope attempts;
};

MemberSet::MemberSet(Runtime& runtime, HttpClient& http_client, const std::vector<std::string>& endpoints)
    : runtime_(runtime), http_client_(http_client), progressed_(runtime), member_check_scheduled_(runtime) {
  WINTRAIL_CHECK(!endpoints.empty(), "endpoints is empty");
  for (const std::string& endpoint : endpoints) members_.push_back({endpoint});
  if (members_.size() > 1) tasks_.spawn_task(check_members());
}

Task<Result<boost::json::object>> MemberSet::send_request(Call call, bool is_write, ResendTimer& timer,
                                                          std::function<bool()> is_abandoned) {
  Exchange exchange{std::move(call), is_write, timer, std::move(is_abandoned)};
  Duration resend_delay = std::max(timer.get_delay(), is_write ? 0s : kMinReadResendDelay);
  while (true) {
    co_await wait_for_working_member(exchange, is_write ? kWriteProbeInterval : kReadProbeInterval);
    if (exchange.outcome) co_return std::move(*exchange.outcome);
    if (exchange.is_abandoned()) co_return make_error(ErrorCode::kCancelled, "no caller waits for the etcd request");

    const uint64_t election_count = election_count_;
    const size_t member_index = preferred_index_;
    start_attempt(exchange);
    // Later failures wait out the delay, since a member may answer probes and still refuse this request.
    const bool may_resend_early = exchange.attempt_count < members_.size();
    co_await progressed_.wait_until(runtime_.get_time() + resend_delay, [&] {
      return exchange.outcome || election_count != election_count_ ||
             (may_resend_early && exchange.has_last_attempt_failed);
    });
    if (exchange.outcome || election_count != election_count_) continue;
    resend_delay = std::min(2 * resend_delay, kMaxResendDelay);
    if (std::exchange(is_stalled_, true)) continue;
    last_probed_index_ = member_index;
    last_probe_time_ = TimePoint::min();
  }
}

// Returns early once the exchange has an outcome or is abandoned.
Task<> MemberSet::wait_for_working_member(Exchange& exchange, Duration probe_interval) {
  while (is_stalled_ && !exchange.outcome && !exchange.is_abandoned()) {
    if (runtime_.get_time() >= last_probe_time_ + probe_interval) {
      start_probe();
    } else {
      co_await progressed_.wait_for_notification(last_probe_time_ + probe_interval);
    }
  }
}

Task<Result<boost::json::object>> MemberSet::call_verified_member(size_t member_index, Call call, bool is_write,
                                                                  Duration timeout) {
  const TimePoint send_time = runtime_.get_time();
  auto response = co_await call_member(http_client_, members_[member_index].endpoint, std::move(call), timeout);
  if (!response) co_return response;
  const Result<uint64_t> term = get_applied_term(*response);
  if (!term) co_return term.get_error();
  const bool has_skipped_terms = std::max(*term, verified_term_) - std::min(*term, verified_term_) >= kMinTermIncrement;
  if (!is_write && (has_skipped_terms || runtime_.get_time() >= verification_time_ + kStoreLeaseTime)) {
    ++request_count_;
    auto probe = co_await call_verified_member(member_index, make_commit_probe(), /*is_write=*/true, timeout);
    co_return std::move(probe ? response : probe);
  }
  if (Member& member = members_[member_index]; is_write && !member.has_applied_write(*term)) {
    if (member.write_terms.size() == kMaxWriteTermCount) member.write_terms.erase(member.write_terms.begin());
    member.write_terms.push_back(*term);
  }
  // Only a request that was sent after the last answer shows that the term has gone back.
  if (*term > verified_term_ || send_time >= answer_time_) verified_term_ = *term;
  answer_time_ = runtime_.get_time();
  verification_time_ = std::max(verification_time_, send_time);
  co_return response;
}

bool MemberSet::verify_members() {
  const auto is_verified = [this](const Member& member) { return member.has_applied_write(verified_term_); };
  for (size_t index = 0; index < members_.size(); ++index) {
    if (!is_verified(members_[index]) && !std::exchange(members_[index].is_being_verified, true))
      tasks_.spawn_task(verify_member(index));
  }
  return std::ranges::all_of(members_, is_verified);
}

bool MemberSet::verify_members_since(uint64_t earlier_term) {
  verify_members();
  const auto verified_count = std::ranges::count_if(members_, [&](const Member& member) {
    return member.has_applied_write(earlier_term) && member.has_applied_write(verified_term_);
  });
  return verified_count >= std::max(std::ssize(members_) - 1, (std::ssize(members_) / 2) + 1);
}

Task<> MemberSet::verify_member(size_t member_index) {
  ++request_count_;
  (void)co_await call_verified_member(member_index, make_commit_probe(), /*is_write=*/true, kStatusTimeout);
  members_[member_index].is_being_verified = false;
}

void MemberSet::start_attempt(Exchange& exchange) {
  ++request_count_;
  if (exchange.attempt_count++ > 0) ++resend_count_;
  exchange.has_last_attempt_failed = false;
  exchange.attempts.spawn_task(run_attempt(exchange, preferred_index_));
}

Task<> MemberSet::run_attempt(Exchange& exchange, size_t member_index) {
  const size_t attempt_number = exchange.attempt_count;
  const TimePoint start_time = runtime_.get_time();
  const uint64_t election_count = election_count_;
  Result<boost::json::object> response =
      co_await call_verified_member(member_index, exchange.call, exchange.is_write, kAttemptTimeout);
  if (exchange.outcome) co_return;
  if (response) {
    exchange.timer.record_latency(runtime_.get_time() - start_time);
    record_response(member_index, *response);
  } else {
    record_error(member_index, response.get_error(), election_count);
  }
  if (response || is_permanent_error(response.get_error())) {
    exchange.outcome = std::move(response);
  } else if (attempt_number == exchange.attempt_count) {
    exchange.has_last_attempt_failed = true;
  }
  progressed_.notify_all();
}

// Probes the next member that has no probe in flight.
void MemberSet::start_probe() {
  last_probe_time_ = runtime_.get_time();
  for (size_t offset = 1; offset <= members_.size(); ++offset) {
    const size_t index = (last_probed_index_ + offset) % members_.size();
    if (members_[index].next_probe_time > last_probe_time_) continue;
    last_probed_index_ = index;
    tasks_.spawn_task(run_probe(index));
    return;
  }
}

Task<> MemberSet::run_probe(size_t member_index) {
  Member& member = members_[member_index];
  member.next_probe_time = kNoDeadline;
  const uint64_t election_count = election_count_;
  ++request_count_;
  const auto response =
      co_await call_verified_member(member_index, make_quorum_probe(), /*is_write=*/false, kProbeTimeout);
  member.next_probe_time = runtime_.get_time();
  if (response) {
    record_response(member_index, *response);
  } else {
    member.next_probe_time += kFailedProbeBackoff;
    last_probe_time_ = TimePoint::min();
    record_error(member_index, response.get_error(), election_count);
  }
  progressed_.notify_all();
}

void MemberSet::record_response(size_t member_index, const boost::json::object& response) {
  members_[member_index].last_error.clear();
  const Result<uint64_t> term = capture_failure([&] {
    const boost::json::object& header = get_object(response, "header");
    revision_ = get_integer(header, "revision");
    return get_integer(header, "raft_term");
  });
  if (term && *term != raft_term_) {
    // A lower term is that of a late response or of a new store; either way the next higher one is an election.
    const uint64_t previous_term = std::exchange(raft_term_, *term);
    if (previous_term != 0 && *term > previous_term) {
      ++election_count_;
      select_member_after_election(member_index);
    }
    schedule_member_check(0s);
  }
  end_stall(member_index);
}

void MemberSet::record_error(size_t member_index, const Error& error, uint64_t election_count_at_start) {
  members_[member_index].last_error = error.message;
  // The waiting requests may get the same error, or may not be subject to it.
  if (is_permanent_error(error)) end_stall(member_index);
  // Each read that a member held fails so. Only the first is news, and the next response has the new term.
  if (error.message.find("leader changed") == std::string::npos || election_count_at_start != election_count_) return;
  raft_term_ = 0;
  ++election_count_;
  select_member_after_election(member_index);
}

// A leader that is alive loses its role mostly because it is slow, so any other member is better.
void MemberSet::select_member_after_election(size_t responding_index) {
  const bool was_leader = std::exchange(leader_index_, {}) == responding_index;
  preferred_index_ = (responding_index + (was_leader ? 1 : 0)) % members_.size();
  is_stalled_ = false;
}

void MemberSet::end_stall(size_t member_index) {
  if (!std::exchange(is_stalled_, false) || member_index == preferred_index_) return;
  preferred_index_ = member_index;
  schedule_member_check(kLeaderAvoidanceTime);
}

void MemberSet::schedule_member_check(Duration min_delay) {
  const Duration delay = min_delay + Duration(runtime_.draw_random() % kMemberCheckSpread.count());
  member_check_time_ = std::min(member_check_time_, runtime_.get_time() + delay);
  member_check_scheduled_.notify_all();
}

// Finds the leader, which saves a network hop and a follower's share of the CPU. It also restores the connections to a
// member that has restarted, which would otherwise get every node's TLS handshakes in the next election.
Task<> MemberSet::check_members() {
  while (true) {
    while (runtime_.get_time() < member_check_time_) {
      co_await member_check_scheduled_.wait_for_notification(member_check_time_);
    }
    member_check_time_ = kNoDeadline;
    // A store that does not work is left alone.
    bool have_all_answered = !is_stalled_;
    TaskGroup<bool> checks(runtime_);
    for (size_t index = 0; index < members_.size() && !is_stalled_; ++index) checks.spawn_task(check_member(index));
    while (const auto has_answered = co_await checks.wait_for_result()) have_all_answered &= *has_answered;
    schedule_member_check(have_all_answered ? kMemberCheckInterval : kFailedMemberCheckInterval);
  }
}

// Prefers the member if it leads. Yields true if it answered.
Task<bool> MemberSet::check_member(size_t member_index) {
  ++request_count_;
  const auto status =
      co_await call_member(http_client_, members_[member_index].endpoint, {kStatusPath}, kStatusTimeout);
  const Result<bool> is_leader = capture_failure([&] {
    return get_integer(*status, "leader") == get_integer(get_object(*status, "header"), "member_id") &&
           get_integer(*status, "raftTerm") >= raft_term_;
  });
  if (is_leader && *is_leader) leader_index_ = preferred_index_ = member_index;
  co_return static_cast<bool>(status);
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
