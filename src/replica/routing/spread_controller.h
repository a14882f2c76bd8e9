// Sums the gateways' traffic reports, and widens or narrows the services' groups accordingly. Every node has one,
// and the gateways report to the first responsive replica of shard 0. See docs/internals/routing.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "coordination/narrowing_policy.h"
#include "flow_control/decaying_sum.h"
#include "replica/node_context.h"
#include "replica/routing/routing_messages.h"

namespace wintrail {

class SpreadController {
 public:
  explicit SpreadController(NodeContext& context);

 private:
  static constexpr Duration kAverageTime = 30s;
  static constexpr Duration kRecentTime = 2s;

  struct Traffic {
    DecayingSum average_bytes{kAverageTime};
    DecayingSum recent_bytes{kRecentTime};
  };

  Task<Result<bool>> serve_report(ServiceTrafficRequest request);
  Task<> adjust_spreads();
  // Also forgets the services that have become quiet.
  std::vector<ServiceRate> collect_rates();

  NodeContext& context_;
  absl::flat_hash_map<uint64_t, Traffic> services_;
  NarrowingPolicy narrowing_;
  TaskScope tasks_;
};

}  // namespace wintrail
