#include "replica/parts/part_scrubber.h"

namespace wintrail {
namespace {

constexpr Duration kScrubStartDelay = 2s;
constexpr Duration kScrubPause = 30s;
// Damage is likeliest after a crash, so the first bytes after a start are verified without throttling.
constexpr uint64_t kUnthrottledScrubBytes = uint64_t{64} << 20;
// What opening a file costs, so that many tiny parts are throttled too.
constexpr uint64_t kMinScrubChargeBytes = uint64_t{64} << 10;

Task<> throttle_scrub(NodeContext& context, uint64_t& charged_bytes, uint64_t byte_count) {
  context.statistics.scrubbed_byte_count += byte_count;
  byte_count = std::max(byte_count, kMinScrubChargeBytes);
  charged_bytes += byte_count;
  if (charged_bytes <= kUnthrottledScrubBytes) co_return;
  co_await sleep_for(context.runtime, 1us * (byte_count * 1'000'000 / context.options.scrub_bytes_per_second));
}

std::vector<PartFileStatus> list_files(const ReplicaRegistry& registry, ShardId shard) {
  const auto replica = registry.find_replica(shard);
  return replica ? (*replica)->get_core().parts.list_files() : std::vector<PartFileStatus>();
}

}  // namespace

Task<> scrub_parts(NodeContext& context, const ReplicaRegistry& registry) {
  uint64_t charged_bytes = 0;
  const PartVerifier::ReadPacer pacer = [&](uint64_t byte_count) {
    return throttle_scrub(context, charged_bytes, byte_count);
  };
  co_await sleep_for(context.runtime, kScrubStartDelay);
  while (true) {
    std::vector<ShardId> shards = registry.list_shards();
    // A pass over a large node takes days, so restarts must not always begin it at the same shard.
    if (!shards.empty()) std::ranges::rotate(shards, shards.begin() + context.runtime.draw_random() % shards.size());
    for (const ShardId shard : shards) {
      const std::vector<PartFileStatus> files = list_files(registry, shard);
      for (auto file = files.rbegin(); file != files.rend(); ++file) {
        const auto replica = registry.find_replica(shard);
        if (replica) co_await (*replica)->get_core().verifier.verify_held_part(file->id, pacer);
      }
    }
    co_await sleep_for(context.runtime, kScrubPause);
  }
}

}  // namespace wintrail
