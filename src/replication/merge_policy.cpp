#include "replication/merge_policy.h"

#include <algorithm>

namespace wintrail {
namespace {

constexpr size_t kMaxSourceCount = 128;
// A run that the size or time cap cuts shorter than this is not worth rewriting.
constexpr size_t kMinCappedSourceCount = 4;
// The fixed cost of a part, in bytes: it lets tiny parts of unequal size count as equals.
constexpr uint64_t kPartOverheadBytes = uint64_t{64} << 10;

bool fits_in_one_part(const LoggedPart& first, const LoggedPart& last, uint64_t byte_count, const MergePolicy& policy,
                      const MergeLimits& limits) {
  return byte_count <= policy.max_part_bytes &&
         last.max_insert_time_ns - first.min_insert_time_ns <= limits.max_insert_time_span.count();
}

// Returns the longest suffix whose merge at least multiplies the size of its largest part by 2.5.
std::span<const LoggedPart> select_idle_suffix(std::span<const LoggedPart> parts, const MergePolicy& policy,
                                               const MergeLimits& limits) {
  std::span<const LoggedPart> selected;
  uint64_t total_bytes = 0;
  uint64_t largest_bytes = 0;
  for (size_t count = 1; count <= std::min(parts.size(), kMaxSourceCount); ++count) {
    const LoggedPart& first = parts[parts.size() - count];
    total_bytes += first.summary.byte_count;
    largest_bytes = std::max(largest_bytes, first.summary.byte_count);
    if (!fits_in_one_part(first, parts.back(), total_bytes, policy, limits)) break;
    if (2 * (total_bytes + count * kPartOverheadBytes) >= 5 * (largest_bytes + kPartOverheadBytes)) {
      selected = parts.last(count);
    }
  }
  return selected;
}

}  // namespace

std::vector<std::span<const LoggedPart>> select_merges(std::span<const LoggedPart> parts, const MergePolicy& policy,
                                                       const MergeLimits& limits) {
  std::vector<std::span<const LoggedPart>> runs;
  for (size_t begin = 0; begin < parts.size();) {
    const LoggedPart& first = parts[begin];
    uint64_t byte_count = first.summary.byte_count;
    size_t end = begin + 1;
    for (; end < parts.size() && end - begin < kMaxSourceCount && parts[end].level == first.level; ++end) {
      byte_count += parts[end].summary.byte_count;
      if (!fits_in_one_part(first, parts[end], byte_count, policy, limits)) break;
    }
    // A run that is followed by a part of its own or a higher level can never grow, so it does not wait for fan_in.
    const bool can_grow = end == parts.size() || parts[end].level < first.level;
    const size_t min_count = can_grow ? policy.fan_in : std::min<size_t>(policy.fan_in, kMinCappedSourceCount);
    if (end - begin >= std::max<size_t>(min_count, 2)) runs.push_back(parts.subspan(begin, end - begin));
    begin = end;
  }
  if (runs.empty() && !parts.empty() && limits.now_ns - parts.back().max_insert_time_ns >= policy.idle_time.count()) {
    if (const auto suffix = select_idle_suffix(parts, policy, limits); !suffix.empty()) runs.push_back(suffix);
  }
  return runs;
}

}  // namespace wintrail
