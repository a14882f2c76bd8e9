#include "shard_state/merge_policy.h"

#include <algorithm>

namespace wintrail {
namespace {

constexpr size_t kMaxSourceCount = 128;
// A run that the size or time cap cuts shorter than this is not worth rewriting.
constexpr size_t kMinCappedSourceCount = 4;
// The fixed cost of a part, in bytes: it lets tiny parts of unequal size count as equals.
constexpr uint64_t kPartOverheadBytes = uint64_t{64} << 10;
// Below this fan-in, rounds of merges are too frequent to form peaks.
constexpr uint32_t kMinStaggeredFanIn = 16;
// A transfer takes this share of the time in which its rows arrived, so it adds that multiple of the shard's traffic.
constexpr int kTransferSpeedup = 8;
constexpr Duration kMaxTransferTime = 40s;
// A slower transfer would spare the network nothing. This is 8 MB/s.
constexpr Duration kMaxTransferTimePerByte = 125ns;

// Returns a value below `range`. By the golden ratio, any number of consecutive shards spread evenly over it.
uint64_t compute_shard_offset(ShardId shard, uint64_t range) {
  return (range * static_cast<uint32_t>(shard.value * 0x9E3779B9U)) >> 32;
}

// The length at which a growing run that starts with `first` is merged. It is policy.fan_in on average.
size_t select_fan_in(const LoggedPart& first, const MergePolicy& policy, ShardId shard) {
  const uint64_t fan_in = policy.fan_in;
  if (fan_in < kMinStaggeredFanIn) return fan_in;
  const uint64_t phase = compute_shard_offset(shard, fan_in);
  if (first.level > 0) return fan_in - (fan_in / 4) + ((phase + fan_in / 2) % fan_in / 2);
  // Runs of inserted parts end at fixed block numbers, so a shard regains its phase after an idle or late merge.
  const uint64_t count = fan_in - (first.blocks.first.value - 1 + phase) % fan_in;
  return count < fan_in / 4 ? count + fan_in : count;
}

// Equal shards would also reach the size limit together, so each has its own, up to 40% lower.
uint64_t select_max_part_bytes(const MergePolicy& policy, ShardId shard) {
  if (policy.fan_in < kMinStaggeredFanIn) return policy.max_part_bytes;
  return policy.max_part_bytes - (policy.max_part_bytes / 1000 * compute_shard_offset(shard, 400));
}

// The extent of a run that grows at either end. A wrong clock can put any of its parts first or last in time.
class RunExtent {
 public:
  void add_part(const LoggedPart& part) {
    byte_count_ += part.summary.byte_count;
    blocks_ = {std::min(blocks_.first, part.blocks.first), std::max(blocks_.last, part.blocks.last)};
    min_insert_time_ns_ = std::min(min_insert_time_ns_, part.min_insert_time_ns);
    max_insert_time_ns_ = std::max(max_insert_time_ns_, part.max_insert_time_ns);
  }

  uint64_t get_byte_count() const { return byte_count_; }

  bool fits_in_one_part(const MergePolicy& policy, const MergeLimits& limits) const {
    const auto boundary = limits.boundaries.upper_bound(blocks_.first);
    const auto later = limits.recent_spans.lower_bound(max_insert_time_ns_);
    const Duration max_span =
        later == limits.recent_spans.begin() ? limits.max_insert_time_span : std::prev(later)->second;
    return byte_count_ <= select_max_part_bytes(policy, limits.shard) &&
           max_insert_time_ns_ - min_insert_time_ns_ <= max_span.count() &&
           (boundary == limits.boundaries.end() || *boundary > blocks_.last);
  }

 private:
  uint64_t byte_count_ = 0;
  BlockRange blocks_{BlockNumber(UINT64_MAX), BlockNumber(0)};
  int64_t min_insert_time_ns_ = INT64_MAX;
  int64_t max_insert_time_ns_ = INT64_MIN;
};

// Returns the longest suffix whose merge at least multiplies the size of its largest part by 2.5.
std::span<const LoggedPart> select_idle_suffix(std::span<const LoggedPart> parts, const MergePolicy& policy,
                                               const MergeLimits& limits) {
  std::span<const LoggedPart> selected;
  RunExtent extent;
  uint64_t largest_bytes = 0;
  for (size_t count = 1; count <= std::min(parts.size(), kMaxSourceCount); ++count) {
    const LoggedPart& first = parts[parts.size() - count];
    extent.add_part(first);
    largest_bytes = std::max(largest_bytes, first.summary.byte_count);
    if (!extent.fits_in_one_part(policy, limits)) break;
    if (2 * (extent.get_byte_count() + count * kPartOverheadBytes) >= 5 * (largest_bytes + kPartOverheadBytes)) {
      selected = parts.last(count);
    }
  }
  return selected;
}

}  // namespace

std::vector<std::span<const LoggedPart>> select_merges(std::span<const LoggedPart> parts, const MergePolicy& policy,
                                                       const MergeLimits& limits) {
  std::vector<std::span<const LoggedPart>> runs;
  const auto is_busy = [&](const LoggedPart& part) {
    return std::ranges::any_of(limits.busy_ranges, [&](BlockRange busy) { return busy.overlaps(part.blocks); });
  };
  bool has_busy_part = false;
  for (size_t begin = 0; begin < parts.size();) {
    const LoggedPart& first = parts[begin];
    if (is_busy(first)) {
      has_busy_part = true;
      ++begin;
      continue;
    }
    RunExtent extent;
    extent.add_part(first);
    size_t end = begin + 1;
    for (; end < parts.size() && end - begin < kMaxSourceCount && parts[end].level == first.level; ++end) {
      extent.add_part(parts[end]);
      if (is_busy(parts[end]) || !extent.fits_in_one_part(policy, limits)) break;
    }
    // A run that is followed by a part of its own or a higher level can never grow, so it does not wait for fan_in.
    const bool can_grow = end == parts.size() || parts[end].level < first.level;
    const size_t min_count =
        can_grow ? select_fan_in(first, policy, limits.shard) : std::min<size_t>(policy.fan_in, kMinCappedSourceCount);
    if (end - begin >= std::max<size_t>(min_count, 2)) runs.push_back(parts.subspan(begin, end - begin));
    begin = end;
  }
  if (runs.empty() && !has_busy_part && !parts.empty() &&
      limits.now_ns - parts.back().max_insert_time_ns >= policy.idle_time.count()) {
    if (const auto suffix = select_idle_suffix(parts, policy, limits); !suffix.empty()) runs.push_back(suffix);
  }
  return runs;
}

Duration select_transfer_time(const LoggedPart& part, BlockNumber last_block) {
  const uint64_t block_count = part.blocks.last.value - part.blocks.first.value + 1;
  if (last_block > part.blocks.last + block_count / 2) return 0s;
  return std::min({Duration(part.max_insert_time_ns - part.min_insert_time_ns) / kTransferSpeedup, kMaxTransferTime,
                   kMaxTransferTimePerByte * static_cast<int64_t>(part.summary.byte_count)});
}

}  // namespace wintrail
