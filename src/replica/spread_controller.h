// Sums the gateways' traffic reports, and widens the services that are too busy for their groups. Every node has one,
// and the gateways report to the first responsive replica of shard 0. See docs/routing.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "coordination/spread_policy.h"
#include "flow_control/decaying_sum.h"
#include "replica/node_context.h"
#include "replica/routing_messages.h"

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
  Task<> widen_services();
  // Also forgets the services that have become quiet.
  std::vector<ServiceRate> collect_rates();

  NodeContext& context_;
  absl::flat_hash_map<uint64_t, Traffic> services_;
  TaskScope tasks_;
};

}  // namespace wintrail
