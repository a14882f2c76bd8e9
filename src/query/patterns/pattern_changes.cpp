#include "query/patterns/pattern_changes.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "query/patterns/change_statistics.h"
#include "query/pipeline/label_names.h"

namespace wintrail {
namespace {

using Kind = PatternChange::Kind;

constexpr double kMinGrowthFactor = 2;
constexpr double kMaxStoppedFactor = 0.1;
// A shorter silence may be only the delay of a log shipper.
constexpr double kMinStoppedFraction = 0.2;
// The probability that steady traffic has some change among its errors, and among its other lines.
constexpr double kFalseErrorProbability = 0.05;
constexpr double kFalseChangeProbability = 0.01;
// A change that starts within the range is the best of many candidates, which takes this much more evidence.
constexpr double kOnsetEvidence = 2.5;
// The trend of a service's traffic is the median of at least this many series of at least this many lines.
constexpr size_t kMinTrendSeriesCount = 4;
constexpr double kMinTrendLineCount = 20;
// A pattern that has changed alike in this many services is reported once.
constexpr size_t kMinWidespreadServiceCount = 3;

double sum_counts(std::span<const uint64_t> counts) {
  return static_cast<double>(std::reduce(counts.begin(), counts.end()));
}

bool is_error_level(std::string_view level) { return level == "error" || level == "fatal" || level == "critical"; }

class ChangeFinder {
 public:
  ChangeFinder(const PatternCounts& counts, const StepGrid& grid) : counts_(counts), grid_(grid) {
    for (const PatternSeries& series : counts.series) ++test_counts_[is_error_level(series.level) ? 1 : 0];
    compute_trends();
  }

  std::vector<PatternChange> find_changes() const {
    std::vector<PatternChange> changes;
    for (std::span remaining = counts_.series; !remaining.empty();) {
      const auto end = std::ranges::find_if(remaining, [&](const PatternSeries& series) {
        return series.pattern_index != remaining[0].pattern_index || series.level != remaining[0].level;
      });
      add_pattern_changes({remaining.begin(), end}, changes);
      remaining = {end, remaining.end()};
    }
    std::ranges::sort(changes, {}, [](const PatternChange& change) {
      return std::tuple(-change.score, change.series.pattern_index, std::string_view(change.series.level),
                        std::string_view(change.series.service));
    });
    return changes;
  }

 private:
  // Sets trends_. Growth that all patterns of a service share says nothing about one of them.
  void compute_trends() {
    absl::flat_hash_map<std::string_view, std::vector<double>> ratios;
    for (const PatternSeries& series : counts_.series) {
      const double baseline_count = sum_counts(series.baseline_counts);
      if (baseline_count < kMinTrendLineCount) continue;
      const double ratio = sum_counts(series.counts) / baseline_count;
      ratios[series.service].push_back(ratio);
      if (!series.service.empty()) ratios[""].push_back(ratio);
    }
    for (auto& [service, values] : ratios) {
      if (values.size() < kMinTrendSeriesCount) continue;
      const auto median = values.begin() + static_cast<ptrdiff_t>((values.size() - 1) / 2);
      std::ranges::nth_element(values, median);
      trends_[service] = std::max(*median, 1.0);
    }
  }

  // Returns how many times the variance of the baseline's steps exceeds that of independent lines.
  double compute_dispersion(const PatternSeries& series, double rate) const {
    const uint32_t step_count = grid_.get_step_count();
    if (rate == 0 || step_count < 2) return 1;
    double squared_deviation = 0;
    for (uint32_t step = 0; step < step_count; ++step) {
      const double deviation =
          static_cast<double>(series.baseline_counts[step]) - (rate * grid_.get_length_ns(step, step + 1));
      squared_deviation += deviation * deviation;
    }
    return std::max(1.0, squared_deviation / (rate * length_ns_) * step_count / (step_count - 1));
  }

  // Finds the suffix of the range whose rate differs most surely from that of the baseline.
  std::optional<PatternChange> find_series_change(const PatternSeries& series) const {
    const double baseline_count = sum_counts(series.baseline_counts);
    const double dispersion = compute_dispersion(series, baseline_count / length_ns_);
    const auto trend = trends_.find(series.service);
    const bool is_error = is_error_level(series.level);
    double best_evidence = std::log(static_cast<double>(test_counts_[is_error ? 1 : 0]) /
                                    (is_error ? kFalseErrorProbability : kFalseChangeProbability));
    std::optional<PatternChange> best;
    uint64_t line_count = 0;
    for (uint32_t step = grid_.get_step_count(); step-- > 0;) {
      line_count += series.counts[step];
      const auto count = static_cast<double>(line_count);
      const double fraction = grid_.get_length_ns(step, grid_.get_step_count()) / length_ns_;
      // A few lines in a very short last step are no rate.
      const double rate_fraction =
          std::max(fraction, std::min(1.0, static_cast<double>(grid_.get_step().count()) / length_ns_));
      const double growth_ratio = rate_fraction * (trend == trends_.end() ? 1 : trend->second);
      const bool has_grown = count > 0 && count >= kMinGrowthFactor * growth_ratio * baseline_count;
      const bool has_stopped = fraction >= kMinStoppedFraction && count < kMaxStoppedFactor * fraction * baseline_count;
      if (!has_grown && !has_stopped) continue;
      // Without a baseline, nothing tells a burst from independent lines, so its brevity is no evidence.
      const double ratio = has_stopped ? fraction : baseline_count == 0 ? 1 : growth_ratio;
      const double evidence = (compute_ratio_evidence(count, baseline_count, ratio) / dispersion) -
                              (step > 0 && baseline_count > 0 ? kOnsetEvidence : 0);
      if (evidence <= best_evidence) continue;
      best_evidence = evidence;
      best = {.kind = has_stopped           ? Kind::kStopped
                      : baseline_count == 0 ? Kind::kNew
                                            : Kind::kGrown,
              .first_step = step,
              .changed_count = line_count,
              .expected_count = fraction * baseline_count};
    }
    if (!best) return best;
    best->series = series;
    best->score = compute_score(*best, best_evidence);
    return best;
  }

  // Each point stands for a doubling of the evidence.
  static double compute_score(const PatternChange& change, double evidence) {
    constexpr double kErrorPoints = 6;
    constexpr double kWarningPoints = 3;
    constexpr double kNoveltyPoints = 3;
    const std::string_view level = change.series.level;
    return std::log2(evidence) + (change.kind == Kind::kNew ? kNoveltyPoints : 0) +
           (change.kind == Kind::kStopped ? 0
            : is_error_level(level)       ? kErrorPoints
            : level == "warn"             ? kWarningPoints
                                          : 0);
  }

  // `group` has the series of one pattern and level.
  void add_pattern_changes(std::span<const PatternSeries> group, std::vector<PatternChange>& changes) const {
    std::vector<PatternChange> service_changes;
    for (const PatternSeries& series : group) {
      if (std::optional<PatternChange> change = find_series_change(series))
        service_changes.push_back(*std::move(change));
    }
    if (group.size() > 1 && (service_changes.empty() || service_changes.size() >= kMinWidespreadServiceCount)) {
      PatternSeries total = group[0];
      total.service.clear();
      for (const PatternSeries& series : group.subspan(1)) {
        std::ranges::transform(total.counts, series.counts, total.counts.begin(), std::plus());
        std::ranges::transform(total.baseline_counts, series.baseline_counts, total.baseline_counts.begin(),
                               std::plus());
      }
      if (std::optional<PatternChange> change = find_series_change(total)) {
        std::erase_if(service_changes, [&](const PatternChange& other) {
          return (other.kind == Kind::kStopped) == (change->kind == Kind::kStopped);
        });
        changes.push_back(*std::move(change));
      }
    }
    std::ranges::move(service_changes, std::back_inserter(changes));
  }

  const PatternCounts& counts_;
  const StepGrid& grid_;
  const double length_ns_ = grid_.get_length_ns(0, grid_.get_step_count());
  std::array<size_t, 2> test_counts_{};  // Of other levels, and of errors.
  // By service, and for all under the empty name: the typical ratio of a series' lines to its baseline, if above 1.
  absl::flat_hash_map<std::string_view, double> trends_;
};

}  // namespace

std::vector<PatternChange> find_pattern_changes(const PatternCounts& counts, const StepGrid& grid) {
  return ChangeFinder(counts, grid).find_changes();
}

std::string format_service_filter(std::string_view service, logql::Dialect dialect) {
  return service.empty() ? "" : fmt::format("| {}={} ", get_routing_label(dialect), quote_logql_string(service));
}

std::string format_series_filter(const PatternCounts& counts, const PatternSeries& series, logql::Dialect dialect) {
  return fmt::format("{}| {}={} {}", format_service_filter(series.service, dialect), get_pattern_level_label(dialect),
                     quote_logql_string(series.level), format_pattern_filter(counts.patterns[series.pattern_index]));
}

}  // namespace wintrail
