#include "query/patterns/pattern_changes.h"

#include <map>
#include <numeric>
#include <set>

#include "query/patterns/change_statistics.h"
#include "query/pipeline/label_names.h"

namespace wintrail {
namespace {

using Kind = PatternChange::Kind;

constexpr double kMinGrowthFactor = 2;
constexpr double kMinBurstFactor = 4;
constexpr double kMaxStoppedFactor = 0.1;
// A shorter silence may be only the delay of a log shipper.
constexpr double kMinStoppedFraction = 0.2;
// Growth has ended only if at least this fraction of the range follows it, with this evidence of a lower rate.
constexpr double kMinRecoveryFraction = 0.1;
constexpr double kMinRecoveryEvidence = 8;
// What it takes to report a change of errors, and of other lines.
struct Sensitivity {
  double false_change_count;  // How many steady traffic may be expected to have.
  uint64_t min_new_line_count;
};
constexpr Sensitivity kErrorSensitivity{0.03, 3};
constexpr Sensitivity kDefaultSensitivity{0.01, 7};
// A change that starts or ends within the range is the best of many candidates. Each bound takes this much evidence.
constexpr double kBoundEvidence = 2.5;
// The trend of a service's traffic is the median of its largest series.
constexpr size_t kMinTrendSeriesCount = 4;
constexpr size_t kMaxTrendSeriesCount = 200;
constexpr double kMinTrendLineCount = 20;
// Below this trend, the growth of a service is that of only some of its patterns.
constexpr double kMinSharedTrend = 1.5;
// A pattern that has changed alike in this many services is reported once.
constexpr size_t kMinWidespreadServiceCount = 3;

double sum_counts(std::span<const uint64_t> counts) {
  return static_cast<double>(std::reduce(counts.begin(), counts.end()));
}

bool is_error_level(std::string_view level) { return level == "error" || level == "fatal"; }

void add_series(PatternSeries& total, const PatternSeries& series) {
  total.counts.resize(series.counts.size());
  total.baseline_counts.resize(series.counts.size());
  std::ranges::transform(total.counts, series.counts, total.counts.begin(), std::plus());
  std::ranges::transform(total.baseline_counts, series.baseline_counts, total.baseline_counts.begin(), std::plus());
}

// Calls visit(group) for the series of each pattern and level.
template <class Visit>
void visit_groups(std::span<const PatternSeries> remaining, Visit visit) {
  while (!remaining.empty()) {
    const auto end = std::ranges::find_if(remaining, [&](const PatternSeries& series) {
      return series.pattern_index != remaining[0].pattern_index || series.level != remaining[0].level;
    });
    visit(std::span(remaining.begin(), end));
    remaining = {end, remaining.end()};
  }
}

// A cause is more often a new line than a frequent one, and evidence grows with the traffic, so it only refines the
// order of kinds and levels.
double compute_score(const PatternChange& change) {
  constexpr double kErrorPoints = 6;
  constexpr double kWarningPoints = 3;
  constexpr double kNoveltyPoints = 6;
  constexpr double kSilencePoints = 4;
  constexpr double kMaxEvidencePoints = 5;
  constexpr double kCertainEvidence = 7;
  const std::string_view level = change.series.level;
  const double level_points = is_error_level(level) ? kErrorPoints : level == "warn" ? kWarningPoints : 0;
  const double points = std::min(std::log2(change.evidence) / 2, kMaxEvidencePoints);
  if (change.kind == Kind::kStopped) return points + (level_points == 0 ? kSilencePoints : 0);
  // A handful of lines may be chance, so they must not hide a change that is certain.
  const double confidence = std::min(change.evidence / kCertainEvidence, 1.0);
  return points + (confidence * (level_points + (change.kind == Kind::kNew ? kNoveltyPoints : 0)));
}

// Series that are tested together, so that each needs more evidence the more they are.
class TestFamily {
 public:
  explicit TestFamily(Sensitivity sensitivity) : sensitivity_(sensitivity) {}

  void add_series(double line_count) {
    ++series_count_;
    if (line_count < static_cast<double>(small_counts_.size())) ++small_counts_[static_cast<size_t>(line_count)];
  }

  double get_min_evidence() const { return std::log(std::max(series_count_, 1.0) / sensitivity_.false_change_count); }

  // All n lines of a steady series are recent with a probability of 2^-n. So a few new lines mean something unless
  // other series are about as rare.
  bool is_new(uint64_t line_count) const {
    if (line_count >= small_counts_.size()) return true;
    double expected_count = -std::ldexp(1, -static_cast<int>(line_count));
    for (size_t count = (line_count + 1) / 2; count < small_counts_.size(); ++count)
      expected_count += std::ldexp(small_counts_[count], -static_cast<int>(std::max<uint64_t>(count, line_count)));
    return line_count >= sensitivity_.min_new_line_count && expected_count <= sensitivity_.false_change_count;
  }

 private:
  Sensitivity sensitivity_;
  double series_count_ = 0;
  std::array<double, 64> small_counts_{};  // The number of series with each line count.
};

class ChangeFinder {
 public:
  ChangeFinder(const PatternCounts& counts, const StepGrid& grid) : counts_(counts) {
    const double length_ns = grid.get_length_ns(0, grid.get_step_count());
    for (uint32_t step = 0; step <= grid.get_step_count(); ++step)
      step_bounds_.push_back(grid.get_length_ns(0, step) / length_ns);
    min_fraction_ = std::min(1.0, static_cast<double>(grid.get_step().count()) / length_ns);
    visit_groups(counts.series, [this](std::span<const PatternSeries> group) { add_group(group); });
    for (auto& [name, service] : services_) {
      std::ranges::sort(service.large_series, {},
                        [](const auto& entry) { return std::pair(-entry.first, entry.second); });
      service.large_series.resize(std::min(service.large_series.size(), kMaxTrendSeriesCount));
    }
  }

  std::vector<PatternChange> find_changes() {
    std::vector<PatternChange> changes = find_traffic_changes();
    std::set<std::pair<std::string, Kind>> traffic_changes;
    for (const PatternChange& change : changes) traffic_changes.emplace(change.series.service, change.kind);
    visit_groups(counts_.series, [&](std::span<const PatternSeries> group) { add_group_changes(group, changes); });
    // One change stands for the patterns of a service that has stopped or is new, except for its new errors.
    std::erase_if(changes, [&](const PatternChange& change) {
      const PatternSeries& series = change.series;
      const bool may_repeat =
          change.kind == Kind::kStopped || (change.kind == Kind::kNew && !is_error_level(series.level));
      return may_repeat && series.pattern_index != PatternSeries::kAllLines &&
             (traffic_changes.contains({series.service, change.kind}) || traffic_changes.contains({"", change.kind}));
    });
    std::ranges::sort(changes, {}, [](const PatternChange& change) {
      return std::tuple(-compute_score(change), change.first_step, -change.evidence, change.series.pattern_index,
                        std::string_view(change.series.level), std::string_view(change.series.service));
    });
    return changes;
  }

 private:
  struct Service {
    PatternSeries total{.pattern_index = PatternSeries::kAllLines};
    size_t series_count = 0;
    std::vector<std::pair<double, const PatternSeries*>> large_series;  // With their baseline counts.
    std::map<std::pair<uint32_t, uint32_t>, double> trends;             // By range of steps.
  };

  void add_group(std::span<const PatternSeries> group) {
    const size_t family = is_error_level(group[0].level) ? 1 : 0;
    double group_line_count = 0;
    for (const PatternSeries& series : group) {
      const double baseline_count = sum_counts(series.baseline_counts);
      const double line_count = baseline_count + sum_counts(series.counts);
      series_families_[family].add_series(line_count);
      group_line_count += line_count;
      for (const std::string_view name : {std::string_view(series.service), std::string_view()}) {
        Service& service = services_[name];
        add_series(service.total, series);
        ++service.series_count;
        if (baseline_count >= kMinTrendLineCount) service.large_series.emplace_back(baseline_count, &series);
        if (name.empty()) break;
      }
    }
    pattern_families_[family].add_series(group_line_count);
  }

  // Of the range. A few lines in a very short last step are no rate.
  double get_fraction(uint32_t first_step, uint32_t end_step) const {
    return std::max(step_bounds_[end_step] - step_bounds_[first_step], min_fraction_);
  }

  // Returns the factor, at least 1, by which the typical series of the service has grown in the steps of `change`.
  double compute_trend(const std::string& name, const PatternChange& change) {
    Service& service = services_.at(name);
    if (service.large_series.size() < kMinTrendSeriesCount) return 1;
    double& trend = service.trends[{change.first_step, change.end_step}];
    if (trend > 0) return trend;
    std::vector<double> ratios;
    for (const auto& [baseline_count, series] : service.large_series) {
      const std::span counts =
          std::span(series->counts).subspan(change.first_step, change.end_step - change.first_step);
      ratios.push_back(sum_counts(counts) / (baseline_count * get_fraction(change.first_step, change.end_step)));
    }
    const auto median = ratios.begin() + static_cast<ptrdiff_t>((ratios.size() - 1) / 2);
    std::ranges::nth_element(ratios, median);
    return trend = std::max(*median, 1.0);
  }

  // Returns how many times the variance of the baseline's steps exceeds that of independent lines.
  double compute_dispersion(const PatternSeries& series, double baseline_count) const {
    const auto step_count = static_cast<double>(series.counts.size());
    if (step_count < 2) return 1;
    double squared_deviation = 0;
    for (uint32_t step = 0; step < series.counts.size(); ++step) {
      const double expected_count = baseline_count * (step_bounds_[step + 1] - step_bounds_[step]);
      squared_deviation += std::pow(static_cast<double>(series.baseline_counts[step]) - expected_count, 2);
    }
    return std::max(1.0, squared_deviation / baseline_count * step_count / (step_count - 1));
  }

  // Finds the steps whose rate differs most surely from `trend` times that of the baseline, which has lines. The
  // result has no series.
  std::optional<PatternChange> find_rate_change(const PatternSeries& series, double trend, double min_evidence) const {
    const auto step_count = static_cast<uint32_t>(series.counts.size());
    const double baseline_count = sum_counts(series.baseline_counts);
    // No ratio in this range gives more evidence for each line.
    const double max_line_evidence = std::log1p(1 / min_fraction_);
    if ((sum_counts(series.counts) + baseline_count) * max_line_evidence <= min_evidence) return std::nullopt;
    const double dispersion = compute_dispersion(series, baseline_count);
    std::optional<PatternChange> best;
    for (uint32_t end = step_count; end > 0; --end) {
      const bool is_burst = end < step_count;
      const double min_factor = trend * (is_burst ? kMinBurstFactor : kMinGrowthFactor);
      if (is_burst && static_cast<double>(series.counts[end - 1]) < min_factor * baseline_count * min_fraction_)
        continue;
      uint64_t line_count = 0;
      for (uint32_t first = end; first-- > 0;) {
        const auto count = static_cast<double>(line_count += series.counts[first]);
        const double fraction = get_fraction(first, end);
        const double expected_count = fraction * baseline_count;
        const bool has_stopped =
            !is_burst && fraction >= kMinStoppedFraction && count < kMaxStoppedFactor * expected_count;
        if (!has_stopped && (count < min_factor * expected_count || count * max_line_evidence <= min_evidence))
          continue;
        const double evidence =
            (compute_ratio_evidence(count, baseline_count, has_stopped ? fraction : fraction * trend) / dispersion) -
            (first > 0 ? kBoundEvidence : 0) - (is_burst ? kBoundEvidence : 0);
        if (evidence <= min_evidence) continue;
        min_evidence = evidence;
        best = {has_stopped ? Kind::kStopped : Kind::kGrown, {}, first, end, line_count, expected_count, evidence};
      }
    }
    if (best && best->kind == Kind::kGrown) widen_growth(series, trend, dispersion, *best);
    return best;
  }

  // Users take an end for a recovery. So it needs evidence that the later steps have a lower rate than those of
  // `change`, and no sign that their rate is still raised.
  bool has_growth_ended(const PatternSeries& series, double trend, double dispersion,
                        const PatternChange& change) const {
    const double later_fraction = 1 - step_bounds_[change.end_step];
    if (change.end_step + 1 >= series.counts.size() || later_fraction < kMinRecoveryFraction) return false;
    const std::span counts = std::span(series.counts).subspan(change.first_step);
    const double count = sum_counts(counts.first(change.end_step - change.first_step));
    const double later_count = sum_counts(counts) - count;
    const double baseline_count = sum_counts(series.baseline_counts);
    const bool is_still_raised =
        later_count >= kMinGrowthFactor * trend * later_fraction * baseline_count &&
        compute_ratio_evidence(later_count, baseline_count, trend * later_fraction) >= kBoundEvidence;
    const double length_ratio = later_fraction / get_fraction(change.first_step, change.end_step);
    return !is_still_raised && later_count < length_ratio * count &&
           compute_ratio_evidence(later_count, count, length_ratio) >= dispersion * kMinRecoveryEvidence;
  }

  // The evidence is greatest around the peak, but users need to know when the growth began, and whether it continues.
  void widen_growth(const PatternSeries& series, double trend, double dispersion, PatternChange& change) const {
    const double baseline_count = sum_counts(series.baseline_counts);
    const auto has_grown = [&](uint32_t first, uint32_t end) {
      const double count = sum_counts(std::span(series.counts).subspan(first, end - first));
      const double ratio = trend * (step_bounds_[end] - step_bounds_[first]);
      return count >= kMinGrowthFactor * ratio * baseline_count &&
             compute_ratio_evidence(count, baseline_count, ratio) >= dispersion * 2 * kBoundEvidence;
    };
    const auto step_count = static_cast<uint32_t>(series.counts.size());
    while (change.first_step > 0 && has_grown(change.first_step - 1, change.first_step)) --change.first_step;
    while (change.end_step < step_count && has_grown(change.end_step, change.end_step + 1)) ++change.end_step;
    if (!has_growth_ended(series, trend, dispersion, change)) change.end_step = step_count;
    change.changed_count =
        std::reduce(series.counts.begin() + change.first_step, series.counts.begin() + change.end_step);
    change.expected_count = baseline_count * get_fraction(change.first_step, change.end_step);
  }

  std::optional<PatternChange> find_change(const PatternSeries& series, const TestFamily& family) {
    std::optional<PatternChange> change;
    if (sum_counts(series.baseline_counts) > 0) {
      change = find_rate_change(series, 1, family.get_min_evidence());
      // Growth that all patterns of a service share says nothing about one of them.
      if (change && change->kind == Kind::kGrown && series.pattern_index != PatternSeries::kAllLines) {
        if (const double trend = compute_trend(series.service, *change); trend > 1)
          change = find_rate_change(series, trend, family.get_min_evidence());
      }
    } else if (const uint64_t count = std::reduce(series.counts.begin(), series.counts.end()); family.is_new(count)) {
      const auto first = std::ranges::find_if(series.counts, std::identity());
      change = {.first_step = static_cast<uint32_t>(first - series.counts.begin()),
                .end_step = static_cast<uint32_t>(series.counts.size()),
                .changed_count = count,
                .evidence = compute_ratio_evidence(static_cast<double>(count), 0, 1)};
    }
    if (change) change->series = series;
    return change;
  }

  // `group` has the series of one pattern and level.
  void add_group_changes(std::span<const PatternSeries> group, std::vector<PatternChange>& changes) {
    const size_t family = is_error_level(group[0].level) ? 1 : 0;
    PatternSeries total{group[0].pattern_index, group[0].level};
    for (const PatternSeries& series : group) add_series(total, series);
    // Far fewer patterns than series are new to all services.
    const bool is_new_pattern = sum_counts(total.baseline_counts) == 0;
    std::vector<PatternChange> service_changes;
    for (const PatternSeries& series : group) {
      if (auto change = find_change(series, is_new_pattern ? pattern_families_[family] : series_families_[family]))
        service_changes.push_back(*std::move(change));
    }
    if (group.size() > 1 && (service_changes.empty() || service_changes.size() >= kMinWidespreadServiceCount)) {
      if (std::optional<PatternChange> change = find_change(total, pattern_families_[family])) {
        const auto is_alike = [&](const PatternChange& other) {
          return (other.kind == Kind::kStopped) == (change->kind == Kind::kStopped);
        };
        std::ranges::sort(service_changes, {}, [](const PatternChange& other) {
          return std::pair(-other.evidence, std::string_view(other.series.service));
        });
        for (const PatternChange& other : service_changes) {
          if (is_alike(other)) change->services.push_back(other.series.service);
        }
        std::erase_if(service_changes, is_alike);
        // The trend of a service with much traffic would otherwise return as a change of all.
        if (change->kind != Kind::kGrown || !has_growing_service(group, *change)) changes.push_back(*std::move(change));
      }
    }
    std::ranges::move(service_changes, std::back_inserter(changes));
  }

  bool has_growing_service(std::span<const PatternSeries> group, const PatternChange& change) {
    double expected_count = 0;
    for (const PatternSeries& series : group)
      expected_count += sum_counts(series.baseline_counts) * compute_trend(series.service, change);
    return static_cast<double>(change.changed_count) <
           kMinGrowthFactor * expected_count * get_fraction(change.first_step, change.end_step);
  }

  // Returns the changes that all patterns of a service share, or else the one that all services share.
  std::vector<PatternChange> find_traffic_changes() {
    TestFamily family(kDefaultSensitivity);
    for (const auto& [name, service] : services_)
      family.add_series(sum_counts(service.total.counts) + sum_counts(service.total.baseline_counts));
    std::vector<PatternChange> changes;
    for (auto& [name, service] : services_) {
      if (service.series_count < kMinTrendSeriesCount) continue;
      service.total.service = name;
      std::optional<PatternChange> change = find_change(service.total, family);
      if (!change || (change->kind == Kind::kNew && sum_counts(services_.at("").total.baseline_counts) == 0)) continue;
      const bool is_shared = change->kind == Kind::kGrown
                                 ? compute_trend(service.total.service, *change) >= kMinSharedTrend
                                 : change->kind == Kind::kNew || has_all_stopped(service, *change);
      if (is_shared) changes.push_back(*std::move(change));
    }
    if (changes.size() < 2 || !changes[0].series.service.empty()) return changes;
    // The change of all services is the first.
    if (changes.size() > kMinWidespreadServiceCount) return {changes[0]};
    changes.erase(changes.begin());
    return changes;
  }

  // False if only the patterns with most of the service's lines have stopped.
  bool has_all_stopped(const Service& service, const PatternChange& change) const {
    return std::ranges::all_of(service.large_series, [&](const auto& entry) {
      return sum_counts(std::span(entry.second->counts).subspan(change.first_step)) <
             entry.first * get_fraction(change.first_step, change.end_step) / 2;
    });
  }

  const PatternCounts& counts_;
  // The start of each step and the end of the last, and the length of a whole step, as fractions of the range.
  std::vector<double> step_bounds_;
  double min_fraction_ = 1;
  // Of the other levels, and of errors. The second pair has the sums over all services.
  std::array<TestFamily, 2> series_families_{TestFamily(kDefaultSensitivity), TestFamily(kErrorSensitivity)};
  std::array<TestFamily, 2> pattern_families_ = series_families_;
  // The empty name has the series of all services.
  std::map<std::string_view, Service> services_;
};

}  // namespace

std::vector<PatternChange> find_pattern_changes(const PatternCounts& counts, const StepGrid& grid) {
  return ChangeFinder(counts, grid).find_changes();
}

std::string format_service_filter(std::string_view service, logql::Dialect dialect) {
  return service.empty() ? "" : fmt::format("| {}={} ", get_routing_label(dialect), quote_logql_string(service));
}

std::string format_series_filter(const PatternCounts& counts, const PatternSeries& series, logql::Dialect dialect) {
  if (series.pattern_index == PatternSeries::kAllLines) return format_service_filter(series.service, dialect);
  return fmt::format("{}| {}={} {}", format_service_filter(series.service, dialect), get_pattern_level_label(dialect),
                     quote_logql_string(series.level), format_pattern_filter(counts.patterns[series.pattern_index]));
}

}  // namespace wintrail
