// Decides which services have needed far fewer shards than their own group has, for a whole period. No I/O.
// See journal/service-spread.md.
#pragma once

#include <map>

#include "common/time.h"
#include "coordination/spread_policy.h"

namespace wintrail {

class NarrowingPolicy {
 public:
  // Longer than a day, so that daily peaks and nightly jobs keep their groups.
  static constexpr Duration kPeriod = 25h;

  // Call this regularly with the whole traffic. A period ends with its last narrowing, or at a gap in the calls.
  std::vector<ServiceSpread> plan_spreads(TimePoint now, const ShardRouter& router,
                                          std::span<const ServiceRate> services, double min_shard_rate);

 private:
  struct Demand {
    ShardGroup group;
    uint32_t max_width = 0;
  };

  void start_period(TimePoint now, const ShardRouter& router);

  // Of the services that had their own group when the period began.
  std::map<uint64_t, Demand> demands_;
  TimePoint period_end_time_;
  std::optional<TimePoint> last_call_time_;
};

}  // namespace wintrail
