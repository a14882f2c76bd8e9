// Decides which services get a wider group of their own. No I/O. See journal/service-spread.md.
#pragma once

#include <span>

#include "coordination/routing.h"

namespace wintrail {

// Each one adds a piece to the batches that hold its service, and stays in the cluster map.
inline constexpr uint32_t kMaxSpreadServiceCount = 1024;

// In bytes of encoded rows per second.
struct ServiceRate {
  uint64_t service_hash = 0;
  // Decides whether to widen, so that one upload does not.
  double average_rate = 0;
  // Decides how far, so that a burst takes one step.
  double recent_rate = 0;
};

// Widens the services that put more on each of their shards than both `min_shard_rate` and half of an average shard's
// load, which follows from `total_rate`. The busiest come first, and the result fits one RoutingChange.
std::vector<ServiceSpread> plan_spreads(const ShardRouter& router, std::vector<ServiceRate> services, double total_rate,
                                        double min_shard_rate);

}  // namespace wintrail
