#include "query/shard/request_pairing.h"

namespace wintrail {
namespace {

// The score falls once over a quarter of the waits time out.
constexpr int kTimeoutPenalty = 3;
constexpr int kMaxScore = 4 * kTimeoutPenalty;

}  // namespace

Task<> RequestPairing::wait_for_next_request(ShardId shard, const ReadRequirement& requirement) {
  if (requirement.allows_stale) co_return;
  ShardArrivals& arrivals = shards_[shard];
  const TimePoint now = runtime_.get_time();
  arrivals.request_rate.add_term(now, 1);
  if (const auto waiter = std::exchange(arrivals.waiter, std::nullopt); waiter && waiter->has_waiter()) {
    // The waiter resumes before the callback that starts the caller's probe.
    waiter->set_value({});
    arrivals.score = std::min(arrivals.score + 1, kMaxScore);
    co_return;
  }
  if (requirement.urgency != ReadUrgency::kDeferrable || now < arrivals.suspension_end_time ||
      arrivals.request_rate.get_value(now) < kMinRequestRate) {
    co_return;
  }
  if (co_await arrivals.waiter.emplace(runtime_).wait_until(now + kMaxWaitTime)) co_return;
  arrivals.score -= kTimeoutPenalty;
  if (arrivals.score >= 0) co_return;
  arrivals.score = 0;
  // All nodes resume together, or a client that queries many shards would wait for each of them in turn.
  arrivals.suspension_end_time =
      runtime_.get_time() + kSuspensionPeriod - (Duration(runtime_.get_unix_time_ns()) % kSuspensionPeriod);
}

}  // namespace wintrail
