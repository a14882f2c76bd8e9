#include "query/patterns/pattern_comparison.h"

#include "common/units.h"
#include "query/patterns/change_statistics.h"
#include "query/patterns/field_differences.h"

namespace wintrail {
namespace {

constexpr uint32_t kStepCount = 30;
// This many of the first changes get field values.
constexpr size_t kExplainedChangeCount = 3;
// Each field costs a pass over the lines, so they are compared in a part of the range that has about this many.
constexpr double kMaxFieldLineCount = 1e6;
// In less time, the shares depend on when each sender has sent a batch.
constexpr Duration kMinFieldPeriod = 10s;

// A new pattern with fewer lines may be a rare one that the baseline lacks by chance. The first few of those are
// searched for in a longer period.
constexpr uint64_t kMinCertainLineCount = 16;
constexpr size_t kMaxSearchedChangeCount = 8;
constexpr int64_t kSearchedPeriodCount = 8;

TimeRange shift_time_range(TimeRange range, Duration offset) {
  return {range.min_ns - offset.count(), range.max_ns - offset.count()};
}

void check_request(const ComparisonRequest& request) {
  const __int128_t length_ns = __int128_t{request.time_range.max_ns} - request.time_range.min_ns + 1;
  if (length_ns <= 0) throw_failure(ErrorCode::kBadRequest, "a comparison needs an end after its start");
  if (request.offset <= 0s) throw_failure(ErrorCode::kBadRequest, "compare must be positive");
  if (request.offset.count() < length_ns) {
    throw_failure(ErrorCode::kBadRequest,
                  "compare={} is shorter than the time range, so the two periods would overlap; shorten the range",
                  format_duration(request.offset));
  }
  if (__int128_t{request.time_range.min_ns} - request.offset.count() < INT64_MIN)
    throw_failure(ErrorCode::kBadRequest, "the earlier period must not start before the year 1678");
}

// Returns the last of the steps from `first_step` up to `end_step` with at least half the median of their counts above
// 0.
uint32_t find_last_typical_step(std::span<const uint64_t> counts, uint32_t first_step, uint32_t end_step) {
  std::vector<uint64_t> positive_counts(counts.begin() + first_step, counts.begin() + end_step);
  std::erase(positive_counts, 0);
  std::ranges::sort(positive_counts);
  uint32_t step = end_step - 1;
  while (!positive_counts.empty() && 2 * counts[step] < positive_counts[positive_counts.size() / 2]) --step;
  return step;
}

TimeRange get_step_range(const StepGrid& grid, uint32_t first_step, uint32_t last_step) {
  return {grid.get_step_start_ns(first_step), last_step + 1 < grid.get_step_count()
                                                  ? grid.get_step_start_ns(last_step + 1) - 1
                                                  : grid.get_time_range().max_ns};
}

// Returns the end of the steps from `first_step` to `last_step`, or std::nullopt if all lines of `service` in them can
// be compared.
std::optional<TimeRange> shorten_time_range(const PatternComparison& comparison, std::string_view service,
                                            uint32_t first_step, uint32_t last_step) {
  const StepGrid& grid = comparison.grid;
  uint64_t line_count = 0;
  uint64_t baseline_count = 0;
  for (const PatternSeries& series : comparison.counts.series) {
    if (!service.empty() && series.service != service) continue;
    for (uint32_t step = first_step; step <= last_step; ++step) {
      line_count += series.counts[step];
      baseline_count += series.baseline_counts[step];
    }
  }
  const TimeRange range = get_step_range(grid, first_step, last_step);
  const double fraction = kMaxFieldLineCount / static_cast<double>(std::max({line_count, baseline_count, uint64_t{1}}));
  const double length_ns = grid.get_length_ns(first_step, last_step + 1);
  const double limited_length_ns = std::max(fraction * length_ns, static_cast<double>(kMinFieldPeriod.count()));
  if (limited_length_ns >= length_ns) return std::nullopt;
  // Clients open the range, and some have a resolution of only a millisecond.
  const Duration length = std::chrono::floor<std::chrono::seconds>(Duration(static_cast<int64_t>(limited_length_ns)));
  // Rollups answer for whole minutes.
  const auto end = std::chrono::floor<std::chrono::minutes>(Duration(range.max_ns) - 1min + 1ns) + 1min;
  const Duration start = end - std::chrono::round<std::chrono::minutes>(length);
  if (start < end && start.count() >= range.min_ns) return TimeRange{start.count(), Duration(end).count() - 1};
  return TimeRange{range.max_ns - length.count() + 1, range.max_ns};
}

// Returns the steps from `first_step` up to `end_step`, or if `service` has too many lines in them, a part that ends
// with `preferred_last_step`.
TimeRange select_field_period(PatternComparison& comparison, std::string_view service, uint32_t first_step,
                              uint32_t end_step, uint32_t preferred_last_step) {
  if (!shorten_time_range(comparison, service, first_step, end_step - 1))
    return get_step_range(comparison.grid, first_step, end_step - 1);
  comparison.has_shortened_field_period = true;
  return shorten_time_range(comparison, service, first_step, preferred_last_step)
      .value_or(get_step_range(comparison.grid, first_step, preferred_last_step));
}

Task<std::vector<FieldDifference>> compare_fields(ScanSequence& scans, PatternComparison& comparison,
                                                  FieldComparison selections) {
  FieldDifferences result = co_await find_field_differences(scans, std::move(selections));
  comparison.omitted_field_names.insert(result.omitted_names.begin(), result.omitted_names.end());
  co_return std::move(result.differences);
}

// Compares the lines of `change` with the other lines of its service at the same time, which is the baseline if they
// have stopped.
Task<> explain_change(ScanSequence& scans, const ComparisonRequest& request, PatternComparison& comparison,
                      PatternChange& change) {
  const PatternSeries& series = change.series;
  if (series.pattern_index >= PatternSeries::kAllLines) co_return;
  const bool has_stopped = change.kind == PatternChange::Kind::kStopped;
  const std::vector<uint64_t>& counts = has_stopped ? series.baseline_counts : series.counts;
  const uint32_t first_step = has_stopped ? 0 : change.first_step;
  const TimeRange period = select_field_period(comparison, series.service, first_step, change.end_step,
                                               find_last_typical_step(counts, first_step, change.end_step));
  const TimeRange range = shift_time_range(period, has_stopped ? request.offset : 0s);
  change.fields = co_await compare_fields(
      scans, comparison,
      {.lines = {request.query + format_series_filter(comparison.counts, series, scans.get_dialect()), range},
       .reference = {request.query + format_service_filter(series.service, scans.get_dialect()), range},
       .is_subset = true});
}

// Removes the new patterns of few lines that were about as frequent before the baseline.
Task<> remove_recurring_patterns(ScanSequence& scans, const ComparisonRequest& request, PatternComparison& comparison) {
  constexpr double kMinEvidence = 10;
  const TimeRange baseline = shift_time_range(request.time_range, request.offset);
  int64_t length_ns = 0;
  int64_t start_ns = 0;
  if (__builtin_mul_overflow(baseline.max_ns - baseline.min_ns + 1, kSearchedPeriodCount, &length_ns) ||
      __builtin_sub_overflow(baseline.min_ns, length_ns, &start_ns)) {
    co_return;
  }
  std::vector<size_t> indexes;
  std::vector<CountScan> searches;
  for (size_t index = 0; index < comparison.changes.size() && indexes.size() < kMaxSearchedChangeCount; ++index) {
    const PatternChange& change = comparison.changes[index];
    if (change.kind != PatternChange::Kind::kNew || change.changed_count >= kMinCertainLineCount ||
        change.series.pattern_index >= PatternSeries::kAllLines) {
      continue;
    }
    indexes.push_back(index);
    searches.push_back(
        {.query = request.query + format_series_filter(comparison.counts, change.series, scans.get_dialect()),
         .time_range = {start_ns, baseline.min_ns - 1},
         .step = Duration::max(),
         .range = Duration::max()});
  }
  if (searches.empty()) co_return;
  const std::vector<uint64_t> line_counts = *co_await scans.count_series(std::move(searches), [](MergedCounts& merged) {
    std::vector<uint64_t> totals;
    for (const CountMerger& merger : merged.scans) {
      merger.visit_series([&total = totals.emplace_back()](std::string_view, std::span<const BucketEntry> entries) {
        for (const BucketEntry& entry : entries) total += entry.count;
      });
    }
    return totals;
  });
  for (size_t position = indexes.size(); position-- > 0;) {
    const auto change = comparison.changes.begin() + static_cast<ptrdiff_t>(indexes[position]);
    const auto count = static_cast<double>(change->changed_count);
    const auto earlier_count = static_cast<double>(line_counts[position]);
    const double ratio = 1.0 / (kSearchedPeriodCount + 1);
    if (earlier_count > 0 &&
        (count < ratio * earlier_count || compute_ratio_evidence(count, earlier_count, ratio) < kMinEvidence))
      comparison.changes.erase(change);
  }
}

// Compares the lines of `service`, or if that is empty all, up to `last_step` with their earlier ones.
Task<> add_field_differences(ScanSequence& scans, const ComparisonRequest& request, PatternComparison& comparison,
                             std::string service, uint32_t last_step) {
  const TimeRange range = select_field_period(comparison, service, 0, last_step + 1, last_step);
  const std::string service_filter = format_service_filter(service, scans.get_dialect());
  const std::string query = request.query + service_filter;
  std::vector<FieldDifference> fields = co_await compare_fields(
      scans, comparison, {.lines = {query, range}, .reference = {query, shift_time_range(range, request.offset)}});
  for (FieldDifference& field : fields) {
    const auto is_same = [&](const FieldDifference& other) {
      return other.name == field.name && other.value == field.value;
    };
    if (std::ranges::any_of(comparison.fields, is_same)) continue;
    field.service = service;
    field.filter.insert(0, service_filter);
    comparison.fields.push_back(std::move(field));
  }
}

}  // namespace

Task<PatternComparison> compare_patterns(ScanSequence& scans, ComparisonRequest request) {
  check_request(request);
  const StepGrid grid(request.time_range, StepGrid::select_step(request.time_range, kStepCount));
  PatternCounts counts =
      co_await count_patterns(scans, {.query = request.query, .grid = grid, .baseline_offset = request.offset});
  const size_t work_bytes = counts.series.size() * kStepCount * sizeof(uint64_t) * 8;
  PatternComparison comparison = *co_await run_sized_work(
      scans.get_runtime(), work_bytes,
      [grid, counts = std::move(counts), max_count = request.max_change_count]() mutable {
        std::vector<PatternChange> changes = find_pattern_changes(counts, grid);
        const size_t omitted_count = changes.size() - std::min<size_t>(changes.size(), max_count);
        changes.resize(changes.size() - omitted_count);
        return PatternComparison{grid, std::move(counts), std::move(changes), omitted_count};
      });
  co_await remove_recurring_patterns(scans, request, comparison);
  if (!request.compares_fields) co_return comparison;
  comparison.explained_change_count = std::min(comparison.changes.size(), kExplainedChangeCount);
  for (PatternChange& change : std::span(comparison.changes).first(comparison.explained_change_count))
    co_await explain_change(scans, request, comparison, change);
  co_await add_field_differences(scans, request, comparison, "", grid.get_step_count() - 1);
  if (comparison.changes.empty() || comparison.changes[0].kind == PatternChange::Kind::kStopped) co_return comparison;
  // The version of a small service is no notable share of all lines.
  const PatternChange& first = comparison.changes[0];
  const auto has_other_service = [&](const PatternSeries& series) { return series.service != first.series.service; };
  if (first.end_step < grid.get_step_count() ||
      (!first.series.service.empty() && std::ranges::any_of(comparison.counts.series, has_other_service)))
    co_await add_field_differences(scans, request, comparison, first.series.service, first.end_step - 1);
  co_return comparison;
}

}  // namespace wintrail
