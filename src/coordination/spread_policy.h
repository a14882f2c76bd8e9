// Decides which services get a group of their own, and where. No I/O. See journal/service-spread.md.
#pragma once

#include "coordination/routing.h"

namespace wintrail {

// Each one adds a piece to the batches that hold its service, and stays in the cluster map.
inline constexpr uint32_t kMaxSpreadServiceCount = 1024;
// The map keeps every change, and etcd refuses a request of 1.5 MiB. Narrowing ends first, which leaves the rest for
// widening.
inline constexpr size_t kMaxHistoryBytesForNarrowing = 512 << 10;
inline constexpr size_t kMaxHistoryBytesForWidening = 768 << 10;
// Moving a service that puts less than this share of the mean load on each of its shards gains too little for its extra
// piece in each batch.
inline constexpr double kMinServiceLoad = 0.2;

// In bytes of encoded rows per second.
struct ServiceRate {
  uint64_t service_hash = 0;
  // Decides whether to change the routing, so that one upload does not.
  double average_rate = 0;
  // Decides how far to widen, so that a burst takes one step.
  double recent_rate = 0;
};

// Gives new groups to the busiest services of the overloaded shards, if they put more than `min_shard_rate` on each of
// their shards. `services` is the whole traffic. The busiest come first, and the result fits one RoutingChange.
std::vector<ServiceSpread> plan_spreads(const ShardRouter& router, std::vector<ServiceRate> services,
                                        double min_shard_rate);

}  // namespace wintrail
