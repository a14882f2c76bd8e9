#include "query/shard/window_plan.h"

#include <algorithm>
#include <bit>

#include "query/encoded_counts.h"
#include "query/window_buckets.h"

namespace wintrail {
namespace {

constexpr size_t kMaxBucketCount = 25'000;
// Up to this many gaps between reused buckets are scanned one by one. More share a pass, which reads whole granules.
constexpr size_t kMaxGapCount = 4;
// Buckets are prepared for this many more refreshes.
constexpr int64_t kPredictedShiftCount = 16;
// Predicted bounds may add this much to the counts, which a refresh takes about a millisecond to copy.
constexpr uint64_t kMaxPredictedBytes = uint64_t{256} << 10;
// A range query that is not aligned to its step gets a bucket for each second once it has been this expensive.
constexpr int64_t kMinGridCostNs = 2'000'000;
constexpr uint32_t kMinGridUnalignedCount = 2;
// If seconds do not fit its bounds or its memory, a range query of this cost gets cells of a fixed length. Each refresh
// then scans the cells that its bounds cut. They may take a byte for each kCostNsPerCellByte, up to kMaxCellBytes.
constexpr int64_t kMinCellCostNs = 20'000'000;
constexpr uint64_t kCostNsPerCellByte = 128;
constexpr uint64_t kMaxCellBytes = uint64_t{4} << 20;
constexpr int64_t kMinCellsPerStep = 4;
constexpr int64_t kMaxCellsPerStep = 64;

// Returns the start of each of the scan's buckets, continued up to `end_ns`, and then `end_ns`.
std::vector<int64_t> list_bucket_bounds(CountScan scan, int64_t end_ns) {
  scan.time_range.max_ns = end_ns - 1;
  const WindowBuckets buckets(scan);
  std::vector<int64_t> bounds = {scan.time_range.min_ns};
  while (bounds.back() < end_ns && bounds.size() <= 2 * kMaxBucketCount)
    bounds.push_back(buckets.find_bucket(bounds.back()).max_ns + 1);
  return bounds;
}

class WindowPlanner {
 public:
  WindowPlanner(const CountScan& scan, const Snapshot& snapshot, const CachedWindow* cached)
      : scan_(scan), snapshot_(snapshot), cached_(cached) {}

  std::optional<WindowPlan> make_plan() {
    if (query_bounds_.size() > kMaxBucketCount) return std::nullopt;
    update_history();
    select_reused_buckets();
    if (get_cell_ns() == 0 && find_gaps().size() > kMaxGapCount) is_reused_.clear();
    if (std::ranges::count(is_reused_, true) == 0) is_reused_.clear();
    const bool is_end_cached = !is_reused_.empty() && cached_->bounds.back() >= end_ns_;
    covered_end_ns_ = is_end_cached ? cached_->bounds.back() : end_ns_ + get_lookahead_ns();
    const std::vector<TimeRange> gaps = find_gaps();
    select_bounds(gaps);
    map_buckets();
    plan_.scopes = list_uncached_scopes(snapshot_, {{start_ns_, covered_end_ns_ - 1}}, gaps,
                                        is_reused_.empty() ? BlockNumber(0) : cached_->origin.blocks.last + 1);
    return std::move(plan_);
  }

 private:
  bool is_instant() const { return query_bounds_.size() == 2; }
  int64_t get_length_ns() const { return end_ns_ - start_ns_; }
  int64_t get_affordable_bucket_count() const {
    return static_cast<int64_t>(
        std::min(kMaxPredictedBytes / (plan_.history.bytes_per_bucket + sizeof(int64_t)), kMaxBucketCount));
  }

  void update_history() {
    WindowHistory& history = plan_.history;
    if (cached_ != nullptr) history = cached_->history;
    const int64_t shift_ns = start_ns_ - std::exchange(history.start_ns, start_ns_);
    if (cached_ == nullptr || shift_ns <= 0) return;
    history.is_shift_irregular = history.shift_ns > 0 && shift_ns % history.shift_ns != 0;
    history.shift_ns = shift_ns <= get_length_ns() / 4 ? shift_ns : 0;
    history.unaligned_count += shift_ns % scan_.step.count() == 0 ? 0 : 1;
  }

  // Returns the distance between predicted bounds other than the query's own, or 0 if there are none.
  int64_t get_unit_ns() const {
    const WindowHistory& history = plan_.history;
    if (history.shift_ns == 0 || cached_->bounds.empty()) return 0;
    const bool may_use_seconds = is_whole_seconds(history.shift_ns) && is_whole_seconds(get_length_ns());
    const int64_t affordable_ns = get_affordable_bucket_count() * kSecondNs;
    if (is_instant()) {
      return may_use_seconds && history.is_shift_irregular && history.shift_ns <= affordable_ns / 8 ? kSecondNs
                                                                                                    : history.shift_ns;
    }
    const bool uses_grid = may_use_seconds && is_whole_seconds(scan_.step.count()) &&
                           get_length_ns() <= affordable_ns && history.unaligned_count >= kMinGridUnalignedCount &&
                           history.max_cost_ns >= kMinGridCostNs;
    return uses_grid ? kSecondNs : 0;
  }

  // Returns 0 if the query has no cells. A power of two keeps their bounds when the length changes.
  int64_t get_cell_ns() const {
    const WindowHistory& history = plan_.history;
    if (is_instant() || history.shift_ns == 0 || cached_->bounds.empty() || history.max_cost_ns < kMinCellCostNs ||
        history.unaligned_count < (is_whole_seconds(history.shift_ns) ? kMinGridUnalignedCount : 1) ||
        get_unit_ns() > 0) {
      return 0;
    }
    const uint64_t byte_count = std::clamp(history.max_cost_ns / kCostNsPerCellByte, kMaxPredictedBytes, kMaxCellBytes);
    const uint64_t max_count =
        std::clamp<uint64_t>(byte_count / (history.bytes_per_bucket + sizeof(int64_t)), 1, kMaxBucketCount);
    const uint64_t cell_ns =
        std::bit_ceil(std::max<uint64_t>(get_length_ns() / max_count, scan_.step.count() / kMaxCellsPerStep));
    return std::cmp_less_equal(cell_ns, scan_.step.count() / kMinCellsPerStep) ? static_cast<int64_t>(cell_ns) : 0;
  }

  // Returns the time, at each end of an instant query, that has a bound at every unit.
  int64_t get_predicted_ns() const {
    const int64_t unit_ns = get_unit_ns();
    const int64_t span_ns =
        std::min(plan_.history.shift_ns, get_length_ns() / kPredictedShiftCount) * kPredictedShiftCount;
    return std::max<int64_t>(std::min(span_ns / unit_ns, get_affordable_bucket_count() / 2), 1) * unit_ns;
  }

  // Lines from clocks that run ahead are counted once, and not each time that the window advances.
  int64_t get_lookahead_ns() const {
    if (const int64_t unit_ns = get_unit_ns(); unit_ns > 0) {
      return is_whole_seconds(unit_ns) ? std::min(get_predicted_ns(), get_length_ns() / 4 / unit_ns * unit_ns) : 0;
    }
    if (is_instant() || plan_.history.shift_ns % scan_.step.count() != 0) return 0;
    const int64_t step_count = get_length_ns() / scan_.step.count();
    return std::min(kPredictedShiftCount, step_count / (plan_.history.shift_ns == 0 ? 32 : 4)) * scan_.step.count();
  }

  void select_reused_buckets() {
    if (cached_ == nullptr || cached_->bounds.empty() || !cached_->origin.is_prefix_of(snapshot_) ||
        cached_->bounds.back() - end_ns_ > get_length_ns() / 2) {
      return;
    }
    const std::vector<int64_t>& bounds = cached_->bounds;
    auto next_query_bound = query_bounds_.begin();
    for (size_t bucket = 0; bucket + 1 < bounds.size(); ++bucket) {
      while (next_query_bound != query_bounds_.end() && *next_query_bound <= bounds[bucket]) ++next_query_bound;
      is_reused_.push_back(bounds[bucket] >= start_ns_ &&
                           (next_query_bound == query_bounds_.end() || *next_query_bound >= bounds[bucket + 1]));
    }
    const auto merged = std::ranges::upper_bound(snapshot_.parts, cached_->origin.blocks.last, {},
                                                 [](const VisiblePart& visible) { return visible.part.blocks.last; });
    if (merged != snapshot_.parts.end() && merged->part.blocks.first <= cached_->origin.blocks.last) {
      discard_buckets(std::ranges::max(list_time_segments(merged->part.summary), {}, &TimeSegment::row_count));
    }
  }

  // A merge has joined cached blocks and newer ones. Telling their rows apart rules out every shortcut, so the time of
  // its ordinary rows is counted again, unless the buckets are much wider than that.
  void discard_buckets(const TimeSegment& segment) {
    const std::vector<int64_t>& bounds = cached_->bounds;
    const int64_t min_ns = std::max(segment.min_timestamp_ns, bounds.front());
    const int64_t max_ns = std::min(segment.max_timestamp_ns, bounds.back() - 1);
    if (min_ns > max_ns) return;
    const auto first = std::ranges::upper_bound(bounds, min_ns) - 1;
    const auto end = std::ranges::upper_bound(bounds, max_ns);
    if ((*end - *first) / 4 > max_ns - min_ns) return;
    std::fill_n(is_reused_.begin() + (first - bounds.begin()), end - first, false);
  }

  // Returns the covered times that no reused bucket has.
  std::vector<TimeRange> find_gaps() const {
    std::vector<TimeRange> gaps;
    int64_t next_ns = start_ns_;
    for (size_t bucket = 0; bucket < is_reused_.size(); ++bucket) {
      if (!is_reused_[bucket]) continue;
      if (next_ns < cached_->bounds[bucket]) gaps.push_back({next_ns, cached_->bounds[bucket] - 1});
      next_ns = cached_->bounds[bucket + 1];
    }
    if (next_ns < covered_end_ns_) gaps.push_back({next_ns, covered_end_ns_ - 1});
    return gaps;
  }

  void select_bounds(const std::vector<TimeRange>& gaps) {
    std::vector<int64_t>& bounds = plan_.bounds;
    bounds = query_bounds_;
    bounds.push_back(covered_end_ns_);
    if (!is_reused_.empty()) {
      bounds.insert(bounds.end(), std::ranges::upper_bound(cached_->bounds, start_ns_), cached_->bounds.end());
    }
    const auto add_bound = [&](int64_t time_ns) {
      if (std::ranges::any_of(gaps, [&](TimeRange gap) { return gap.contains(time_ns, time_ns); }))
        bounds.push_back(time_ns);
    };
    if (const int64_t cell_ns = get_cell_ns(); cell_ns > 0) {
      bounds.erase(std::remove_if(bounds.begin() + std::ssize(query_bounds_) + 1, bounds.end(),
                                  [&](int64_t time_ns) { return time_ns % cell_ns != 0; }),
                   bounds.end());
      for (const TimeRange gap : gaps) {
        for (int64_t time_ns = gap.min_ns; time_ns <= gap.max_ns; time_ns += cell_ns - (time_ns % cell_ns))
          bounds.push_back(time_ns);
        bounds.push_back(gap.max_ns + 1);
      }
    } else if (const int64_t unit_ns = get_unit_ns(); unit_ns > 0) {
      // Further on, a bucket is as wide as all before it, and is divided when the window's start reaches it.
      const int64_t dense_ns = is_instant() ? get_predicted_ns() : get_length_ns();
      for (int64_t offset_ns = unit_ns; offset_ns < get_length_ns();
           offset_ns += offset_ns < dense_ns ? unit_ns : offset_ns) {
        add_bound(start_ns_ + offset_ns);
      }
      for (int64_t time_ns = end_ns_; time_ns < std::min(covered_end_ns_, end_ns_ + dense_ns); time_ns += unit_ns)
        add_bound(time_ns);
    } else if (!is_instant() && !gaps.empty() && gaps.back().max_ns >= end_ns_) {
      std::ranges::for_each(list_bucket_bounds(scan_, covered_end_ns_), add_bound);
    }
    std::ranges::sort(bounds);
    bounds.erase(std::ranges::unique(bounds).begin(), bounds.end());
    if (is_instant() && std::ssize(bounds) > get_affordable_bucket_count()) join_inner_buckets();
  }

  // Each refresh leaves a narrow bucket behind the window's end. They are joined as they move away from it.
  void join_inner_buckets() {
    const int64_t dense_end_ns = start_ns_ + (get_unit_ns() > 0 ? get_predicted_ns() : 0);
    int64_t previous_ns = start_ns_;
    std::erase_if(plan_.bounds, [&](int64_t time_ns) {
      if (time_ns > dense_end_ns && time_ns - previous_ns < std::min(time_ns - start_ns_, end_ns_ - time_ns) / 3)
        return true;
      previous_ns = time_ns;
      return false;
    });
  }

  void map_buckets() {
    const auto map_starts = [](std::span<const int64_t> starts, std::span<const int64_t> bounds) {
      std::vector<uint64_t> buckets;
      buckets.reserve(starts.size());
      for (uint64_t end = 0; const int64_t start_ns : starts) {
        while (end < bounds.size() && bounds[end] <= start_ns) ++end;
        buckets.push_back(end == 0 || end == bounds.size() ? kDroppedBucket : end - 1);
      }
      return buckets;
    };
    plan_.result_bucket_map = map_starts(std::span(plan_.bounds).first(plan_.bounds.size() - 1), query_bounds_);
    if (is_reused_.empty()) return;
    plan_.cached_bucket_map = map_starts(std::span(cached_->bounds).first(is_reused_.size()), plan_.bounds);
    for (size_t bucket = 0; bucket < is_reused_.size(); ++bucket) {
      if (!is_reused_[bucket]) plan_.cached_bucket_map[bucket] = kDroppedBucket;
    }
  }

  const CountScan& scan_;
  const Snapshot& snapshot_;
  const CachedWindow* cached_;
  const int64_t start_ns_ = scan_.time_range.min_ns;
  const int64_t end_ns_ = scan_.time_range.max_ns + 1;
  const std::vector<int64_t> query_bounds_ = list_bucket_bounds(scan_, end_ns_);
  int64_t covered_end_ns_ = end_ns_;
  std::vector<bool> is_reused_;  // By cached bucket. Empty if none is.
  WindowPlan plan_;
};

}  // namespace

void add_part_scope(std::vector<PartScope>& scopes, const PartScope& scope) {
  const PartSummary& summary = scope.part->part.summary;
  const auto overlaps_scope = [&](const auto& rows) {
    return scope.time_range.overlaps(rows.min_timestamp_ns, rows.max_timestamp_ns) &&
           (!scope.times || overlaps_ranges(*scope.times, rows.min_timestamp_ns, rows.max_timestamp_ns));
  };
  if (summary.segments.empty() ? overlaps_scope(summary) : std::ranges::any_of(summary.segments, overlaps_scope))
    scopes.push_back(scope);
}

std::vector<PartScope> list_uncached_scopes(const Snapshot& snapshot, const TimeRanges& covered, const TimeRanges& gaps,
                                            BlockNumber first_new_block) {
  std::vector<PartScope> scopes;
  const auto gap_times = std::make_shared<const TimeRanges>(gaps);
  const auto reused_times = std::make_shared<const TimeRanges>(subtract_ranges(covered, gaps));
  const auto add_scopes = [&](const VisiblePart& visible, const std::shared_ptr<const TimeRanges>& times,
                              BlockRange blocks) {
    if (gaps.size() > kMaxGapCount)
      return add_part_scope(scopes, {&visible, {covered[0].min_ns, covered.back().max_ns}, blocks, times});
    for (const TimeRange range : *times) add_part_scope(scopes, {&visible, range, blocks});
  };
  for (const VisiblePart& visible : snapshot.find_parts_since(covered.empty() ? INT64_MAX : covered[0].min_ns)) {
    if (visible.part.blocks.first >= first_new_block) {
      for (const TimeRange range : covered) add_part_scope(scopes, {&visible, range});
      continue;
    }
    add_scopes(visible, gap_times, kAllBlocks);
    if (visible.part.blocks.last >= first_new_block)
      add_scopes(visible, reused_times, {first_new_block, kAllBlocks.last});
  }
  return scopes;
}

std::optional<WindowPlan> plan_window(const CountScan& scan, const Snapshot& snapshot, const CachedWindow* cached) {
  if (!is_window_cacheable(scan.time_range)) return std::nullopt;
  return WindowPlanner(scan, snapshot, cached).make_plan();
}

}  // namespace wintrail
