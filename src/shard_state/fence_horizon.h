// What a shard still holds from before a routing fence, so that queries can skip the groups that a service has left.
// See docs/internals/routing.md.
#pragma once

#include <optional>
#include <vector>

#include "shard_state/routing_state.h"

namespace wintrail {

struct ShardState;

// It stays true, because a shard refuses the pieces from before a fence, and quarantines such blocks of another branch
// if they have a service that has moved.
struct FenceHorizon {
  RoutingVersion version;
  // No line from before the fence `version` is later. std::nullopt if all of them have expired.
  std::optional<int64_t> max_timestamp_ns;

  bool operator==(const FenceHorizon&) const = default;
};

// For the last confirmed fence, and for the last one whose earlier blocks have expired.
std::vector<FenceHorizon> list_fence_horizons(const ShardState& state);

}  // namespace wintrail
