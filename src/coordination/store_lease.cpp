#include "coordination/store_lease.h"

#include <algorithm>

#include "common/encoding.h"

namespace wintrail {
namespace {

// Each request costs etcd about 2 ms. This leaves the writer 3 s of kStoreLeaseTime for an election.
constexpr Duration kHeartbeatInterval = 1s;
// The writer's period includes its request, so after one interval the other holders would compete with it. They take
// over at their second read without an advance, with 1 s of their lease left.
constexpr Duration kTakeoverDelay = 2 * kHeartbeatInterval;
constexpr Duration kStoreTimeout = 1s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kAcquisitionTimeout = 2 * kHeartbeatInterval;
constexpr Duration kAcquisitionPollInterval = 100ms;
constexpr const char* kAbsentKey = "absent";

}  // namespace

StoreLease::StoreLease(Runtime& runtime, KeyValueStore& store)
    : runtime_(runtime), store_(store), acquisition_lock_(runtime, 1), changed_(runtime) {}

std::optional<StoreIncarnation> StoreLease::get_incarnation() const {
  return heartbeat_ ? std::optional(heartbeat_->incarnation) : std::nullopt;
}

void StoreLease::record_read(TimePoint send_time, const std::vector<KeyValue>& values) {
  // An unreadable value counts as no heartbeat, and is replaced like one.
  const auto decoded =
      capture_failure([&] { return values.empty() ? Heartbeat{} : decode_value<Heartbeat>(values[0].value); });
  const Heartbeat heartbeat = decoded && !decoded->is_written_by_node ? *decoded : Heartbeat{};
  const TimePoint now = runtime_.get_time();
  if (heartbeat.incarnation != get_incarnation()) {
    // Reads overlap, and the incarnation must never move back.
    if (send_time < incarnation_time_) return;
    incarnation_time_ = sequence_time_ = now;
    expiry_time_ = {};
    changed_.notify_all();
  } else if (heartbeat.sequence > heartbeat_->sequence) {
    // The advance may be the one that verifies an election.
    heartbeat_->raft_term = heartbeat.raft_term;
    if (is_held()) expiry_time_ = std::max(expiry_time_, read_time_ + kStoreLeaseTime);
    sequence_time_ = now;
  } else if (heartbeat.sequence < heartbeat_->sequence) {
    if (send_time < sequence_time_) return;
    expiry_time_ = {};
    sequence_time_ = now;
  }
  is_challenged_ = heartbeat_ && heartbeat.incarnation == heartbeat_->incarnation &&
                   heartbeat.sequence == heartbeat_->sequence &&
                   (is_challenged_ || heartbeat.challenge != heartbeat_->challenge);
  heartbeat_ = heartbeat;
  stored_value_ = values.empty() ? std::nullopt : std::optional(values[0].value);
  read_time_ = send_time;
}

Task<bool> StoreLease::prove_incarnation(StoreIncarnation incarnation) {
  const TimePoint call_time = runtime_.get_time();
  const auto is_proven = [&] { return get_incarnation() == incarnation && is_held_at(call_time); };
  if (is_proven()) co_return true;
  const auto lock = co_await acquisition_lock_.acquire_permit();
  // The callers that waited behind a failed attempt do not each repeat it.
  if (!is_proven() && runtime_.get_time() - call_time < kAcquisitionPollInterval && co_await read_heartbeat() &&
      get_incarnation() == incarnation) {
    co_await acquire_lease();
  }
  co_return is_proven();
}

Task<> StoreLease::maintain_heartbeat(bool starts_incarnation) {
  for (bool has_written = false;; co_await sleep_for(runtime_, kHeartbeatInterval)) {
    // The last writer's swap serves as its read. Two requests for each renewal would outlast the lease on a slow store.
    const bool is_writer = std::exchange(has_written, false) && is_held();
    while (!is_writer && !co_await read_heartbeat()) co_await sleep_for(runtime_, kRetryDelay);
    co_await verify_election();
    if (is_held()) {
      // The holders that see another one writing only read. A challenge makes the swap fail, so it is repeated.
      while (is_held() && (is_challenged_ || (heartbeat_->raft_term != 0 && store_.verify_members()) ||
                           runtime_.get_time() - sequence_time_ >= (is_writer ? kHeartbeatInterval : kTakeoverDelay))) {
        Heartbeat next = *heartbeat_;
        ++next.sequence;
        if (next.raft_term != 0 && store_.verify_members()) next.raft_term = 0;
        // Otherwise a holder would take another one's equal value for its own, and both would keep writing.
        next.challenge = runtime_.draw_random();
        has_written = co_await swap_heartbeat(next);
        if (!has_written) co_await sleep_for(runtime_, 10ms);
      }
    } else if (starts_incarnation || heartbeat_->incarnation == StoreIncarnation(0) || is_stalled()) {
      starts_incarnation = false;
      co_await start_incarnation();
      has_written = is_held();
      if (has_written && heartbeat_->raft_term != 0) store_.verify_members();
    } else {
      co_await prove_incarnation(heartbeat_->incarnation);
    }
  }
}

Task<> StoreLease::verify_election() {
  while (has_term_ended() && runtime_.get_time() < expiry_time_) {
    if (store_.verify_members_since(heartbeat_->raft_term)) {
      Heartbeat next = *heartbeat_;
      ++next.sequence;
      next.challenge = runtime_.draw_random();
      next.raft_term = store_.get_raft_term();
      if (co_await swap_heartbeat(next)) continue;
    }
    co_await sleep_for(runtime_, kRetryDelay);
    co_await read_heartbeat();
  }
}

Task<bool> StoreLease::confirm_raft_term() {
  const TimePoint send_time = runtime_.get_time();
  // The comparison fails, but a leader that is alive has to commit it.
  const auto result = co_await store_.execute_transaction(
      {.comparisons = {{kAbsentKey, kAbsentKey}}, .deletions = {{kAbsentKey}}, .reads = {{kHeartbeatKey}}},
      kStoreTimeout);
  if (result) record_read(send_time, result->reads.at(0));
  co_return result && !has_term_ended();
}

Task<> StoreLease::clear_raft_term() {
  for (const TimePoint deadline = runtime_.get_time() + kAcquisitionTimeout; runtime_.get_time() < deadline;
       co_await sleep_for(runtime_, kRetryDelay)) {
    if (!co_await read_heartbeat()) continue;
    if (heartbeat_->raft_term == 0) co_return;
    if (has_term_ended() || !store_.verify_members()) continue;
    Heartbeat next = *heartbeat_;
    next.raft_term = 0;
    if (co_await swap_heartbeat(next)) co_return;
  }
}

bool StoreLease::has_term_ended() const {
  return heartbeat_ && heartbeat_->raft_term != 0 && heartbeat_->raft_term != store_.get_raft_term();
}

bool StoreLease::is_held_at(TimePoint time) const { return time < expiry_time_ && !has_term_ended(); }

Task<bool> StoreLease::read_heartbeat() {
  const TimePoint send_time = runtime_.get_time();
  const auto result = co_await store_.execute_transaction({.reads = {{kHeartbeatKey}}}, kStoreTimeout);
  if (result) record_read(send_time, result->reads.at(0));
  co_return static_cast<bool>(result);
}

Task<bool> StoreLease::swap_heartbeat(Heartbeat heartbeat) {
  const TimePoint send_time = runtime_.get_time();
  const std::vector<KeyValue> puts = {{kHeartbeatKey, encode_value(heartbeat)}};
  const auto result = co_await store_.execute_transaction(
      {.comparisons = {{kHeartbeatKey, stored_value_}}, .puts = puts, .reads = {{kHeartbeatKey}}}, kStoreTimeout);
  if (!result) co_return false;
  if (result->is_applied) read_time_ = std::max(read_time_, send_time);
  record_read(send_time, result->is_applied ? puts : result->reads.at(0));
  co_return stored_value_ == puts[0].value;
}

// A holder that advances the heartbeat past the challenge held the lease after the challenge was sent.
Task<> StoreLease::acquire_lease() {
  const StoreIncarnation incarnation = heartbeat_->incarnation;
  const TimePoint start_time = runtime_.get_time();
  const auto may_continue = [&] {
    return get_incarnation() == incarnation && runtime_.get_time() < start_time + kAcquisitionTimeout;
  };
  Heartbeat challenged;
  do {
    if (incarnation == StoreIncarnation(0) || !may_continue()) co_return;
    if (challenged.challenge != 0) co_await sleep_for(runtime_, 10ms);
    challenged = *heartbeat_;
    challenged.challenge = runtime_.draw_random();
  } while (!co_await swap_heartbeat(challenged));
  while (may_continue() && heartbeat_->sequence <= challenged.sequence) {
    co_await sleep_for(runtime_, kAcquisitionPollInterval);
    co_await read_heartbeat();
  }
  if (get_incarnation() == challenged.incarnation && heartbeat_->sequence > challenged.sequence) {
    expiry_time_ = std::max(expiry_time_, start_time + kStoreLeaseTime);
  }
}

Task<> StoreLease::start_incarnation() {
  const TimePoint send_time = runtime_.get_time();
  if (co_await swap_heartbeat(
          {.incarnation = StoreIncarnation(runtime_.draw_random() | 1), .raft_term = store_.get_raft_term()})) {
    expiry_time_ = send_time + kStoreLeaseTime;
  }
}

}  // namespace wintrail
