#include "shard_state/fence_horizon.h"

#include "shard_state/shard_state.h"

namespace wintrail {

std::vector<FenceHorizon> list_fence_horizons(const ShardState& state) {
  const RoutingFences& fences = state.routing.fences;
  const RoutingVersion confirmed_version = state.routing.confirmed.fence_version;
  const RoutingVersion expired_version = std::min(confirmed_version, find_block_version(fences, state.blocks.first));
  std::vector<FenceHorizon> horizons;
  if (expired_version > RoutingVersion(0)) horizons.push_back({expired_version});
  if (expired_version == confirmed_version) return horizons;

  const BlockNumber last_block =
      std::ranges::lower_bound(fences, confirmed_version, {}, &RoutingFence::version)->last_block;
  int64_t max_timestamp_ns = INT64_MIN;
  for (const LoggedPart& part : find_target_parts(state, {state.blocks.first, last_block}))
    max_timestamp_ns = std::max(max_timestamp_ns, part.summary.max_timestamp_ns);
  horizons.push_back({confirmed_version, max_timestamp_ns});
  return horizons;
}

}  // namespace wintrail
