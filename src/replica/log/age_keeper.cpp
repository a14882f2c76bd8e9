#include "replica/log/age_keeper.h"

namespace wintrail {
namespace {

constexpr Duration kMinInterval = 1s;
// A restart of all replicas at once takes at most this much from the ages, besides its own duration.
constexpr Duration kMaxInterval = 10min;

}  // namespace

AgeKeeper::AgeKeeper(ShardCore& core) : core_(core) { tasks_.spawn_task(keep_ages()); }

Task<> AgeKeeper::keep_ages() {
  NodeContext& context = core_.context;
  ShardLog& log = core_.log;
  std::optional<uint64_t> merged_generation;
  TimePoint merge_time;
  // Replicas that have started together must not all rewrite their logs at once.
  const int64_t interval_percent = 50 + static_cast<int64_t>(context.runtime.draw_random() % 51);
  while (true) {
    co_await context.tick.wait_for_notification(kNoDeadline);
    if (!log.is_current() || (log.get_state().parts.empty() && log.get_state().epoch_starts.empty())) continue;
    const Duration interval =
        std::clamp(context.get_shortest_retention() / kRetentionPrecision, kMinInterval, kMaxInterval) *
        interval_percent / 100;
    log.save_block_ages(interval);
    // Release 0.4.0 sends no ages.
    if (!context.directory.get_map()->has_newest_format()) continue;
    const uint64_t generation = log.get_generation();
    if (merged_generation == generation && context.get_time() < merge_time + interval) continue;
    for (const NodeId peer : log.list_peers()) {
      if (co_await merge_peer_ages(peer)) merged_generation = generation;
    }
    merge_time = context.get_time();
  }
}

Task<bool> AgeKeeper::merge_peer_ages(NodeId peer) {
  const ReplicaStatusRequest request{.shard = core_.shard, .reads_block_ages = true};
  const auto status = co_await call_node(core_.context.network, peer, request);
  if (!status) co_return false;
  if (status->head.position > core_.log.get_position()) (void)co_await core_.follower.sync_with_peer(peer);
  co_return core_.log.merge_block_ages(status->head, status->block_ages);
}

}  // namespace wintrail
