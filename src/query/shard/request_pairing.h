// Lets two requests for a busy shard share one freshness probe and one wake-up of a worker. A deferrable request waits
// for the shard's next request, and both then start in the same turn of the event loop. The wait precedes the request's
// freshness check, so it cannot make an answer stale. For the event loop thread. See journal/request-pairing.md.
#pragma once

#include <absl/container/node_hash_map.h>

#include "flow_control/decaying_sum.h"
#include "replica/read/snapshot.h"
#include "runtime/async.h"

namespace wintrail {

class RequestPairing {
 public:
  static constexpr Duration kMaxWaitTime = 40ms;
  // Requests a second. At this rate, four of five waits end before kMaxWaitTime.
  static constexpr double kMinRequestRate = 40;
  // A client that sends its next query only after an answer waits for kMaxWaitTime once in this time.
  static constexpr Duration kSuspensionPeriod = 5s;

  explicit RequestPairing(Runtime& runtime) : runtime_(runtime) {}

  // Call this for each request, directly before its freshness check.
  Task<> wait_for_next_request(ShardId shard, const ReadRequirement& requirement);

 private:
  struct ShardArrivals {
    DecayingSum request_rate{1s};
    std::optional<Future<Ok>> waiter;
    // Rises with each pair, and falls with each wait that times out. Below 0, waiting is suspended.
    int score = 0;
    TimePoint suspension_end_time = TimePoint::min();
  };

  Runtime& runtime_;
  absl::node_hash_map<ShardId, ShardArrivals> shards_;
};

}  // namespace wintrail
