#include "query/metric/vector_aggregations.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "common/utf8.h"
#include "query/metric/key_operations.h"
#include "query/metric/window_aggregator.h"
#include "query/pipeline/predicates.h"
#include "query/pipeline/regex_limits.h"
#include "query/pipeline/regex_replacement.h"
#include "query/series_map.h"
#include "query/sort_key.h"

namespace wintrail {
namespace {

using logql::MetricExpression;
using logql::Operation;

// A State for each group of an aggregation, at each point where the group has a sample.
template <class State>
class GroupStates {
 public:
  struct Point {
    uint32_t index = 0;
    State state;
  };

  GroupStates(const MetricExpression& expression, const EvaluationContext& context)
      : grouping_(expression.grouping.value_or(logql::Grouping{})), context_(context), charge_(context.memory) {}

  // Calls update(state, value) for each sample of the series.
  template <class Update>
  void add_series(std::string_view key, std::span<const Sample> samples, Update update) {
    std::vector<Point>& points = find_group(key);
    auto point = points.begin();
    for (const Sample& sample : samples) {
      if (point != points.end() && point->index < sample.point_index) {
        point = std::ranges::lower_bound(point, points.end(), sample.point_index, {}, &Point::index);
      }
      const bool is_new = point == points.end() || point->index != sample.point_index;
      update(is_new ? new_points_.emplace_back(Point{sample.point_index}).state : (point++)->state, sample.value);
    }
    if (new_points_.empty()) return;
    charge_.add_bytes(new_points_.size() * sizeof(Point));
    std::vector<Point> merged(points.size() + new_points_.size());
    std::merge(std::move_iterator(points.begin()), std::move_iterator(points.end()),
               std::move_iterator(new_points_.begin()), std::move_iterator(new_points_.end()), merged.begin(),
               [](const Point& left, const Point& right) { return left.index < right.index; });
    points = std::move(merged);
    new_points_.clear();
  }

  // Calls visit(key, points) for each group.
  template <class Visitor>
  void visit_groups(Visitor visit) {
    for (uint32_t group = 0; group < points_.size(); ++group) {
      context_.check_cancellation();
      visit(points_.get_key(group), points_[group]);
    }
  }

 private:
  std::vector<Point>& find_group(std::string_view key) {
    project_key(key, grouping_, context_, key_);
    const uint32_t old_count = points_.size();
    const uint32_t group = points_.insert_key(key_);
    if (group == old_count) charge_.add_bytes(points_.get_entry_byte_count(key_));
    return points_[group];
  }

  logql::Grouping grouping_;
  const EvaluationContext& context_;
  MemoryCharge charge_;
  SeriesMap<std::vector<Point>> points_;  // By group, and sorted.
  std::string key_;
  std::vector<Point> new_points_;
};

struct Candidate {
  uint64_t preference = 0;  // From make_preference_key.
  double value = 0;
  uint32_t series = 0;
};

// The best candidates of one group at one point.
struct CandidateHeap {
  // That of the worst candidate once there are k of them, so that most samples are rejected without reading the heap.
  uint64_t max_preference = UINT64_MAX;
  absl::InlinedVector<Candidate, 1> candidates;
};

}  // namespace

uint64_t make_preference_key(Operation operation, double value) {
  if (std::isnan(value)) return UINT64_MAX;
  return make_sort_key(operation == Operation::kTopK || operation == Operation::kSortDescending ? -value : value);
}

void aggregate_groups(const MetricExpression& expression, const EvaluationContext& context, SeriesSource operand,
                      SeriesSink sink) {
  const Operation operation = expression.operation;
  const bool needs_variance = operation == Operation::kVariance || operation == Operation::kDeviation;
  const Accumulation accumulation = operation == Operation::kMin   ? Accumulation::kMin
                                    : operation == Operation::kMax ? Accumulation::kMax
                                    : needs_variance               ? Accumulation::kVariance
                                                                   : Accumulation::kSum;
  GroupStates<SampleSummary> groups(expression, context);
  operand([&](std::string_view key, std::span<Sample> samples) {
    groups.add_series(key, samples,
                      [&](SampleSummary& summary, double value) { summary.add_value(accumulation, value); });
  });
  std::vector<Sample> samples;
  groups.visit_groups([&](std::string_view key, const auto& points) {
    samples.clear();
    for (const auto& [index, summary] : points) samples.push_back({index, get_summary_value(summary, operation)});
    sink(key, samples);
  });
}

void select_extremes(const MetricExpression& expression, const EvaluationContext& context, SeriesSource operand,
                     SeriesSink sink) {
  const auto max_count = static_cast<size_t>(std::min<double>(expression.number, UINT32_MAX));
  MemoryCharge charge(context.memory);
  std::vector<Series> entrants;  // The series that have been in a heap.
  const auto is_better = [&](const Candidate& left, const Candidate& right) {
    return left.preference != right.preference ? left.preference < right.preference
                                               : entrants[left.series].key < entrants[right.series].key;
  };
  GroupStates<CandidateHeap> groups(expression, context);
  operand([&](std::string_view key, std::span<Sample> samples) {
    const auto series = static_cast<uint32_t>(entrants.size());
    groups.add_series(key, samples, [&](CandidateHeap& heap, double value) {
      const uint64_t preference = make_preference_key(expression.operation, value);
      if (preference > heap.max_preference) return;
      auto& candidates = heap.candidates;
      if (candidates.size() == max_count) {
        if (preference == heap.max_preference && key >= entrants[candidates.front().series].key) return;
        std::ranges::pop_heap(candidates, is_better);
        candidates.pop_back();
      } else {
        charge.add_bytes(sizeof(Candidate) + sizeof(Sample));
      }
      if (entrants.size() == series)
        charge.add_bytes(sizeof(Series) + entrants.emplace_back(Series{std::string(key)}).key.size());
      candidates.push_back({preference, value, series});
      std::ranges::push_heap(candidates, is_better);
      if (candidates.size() == max_count) heap.max_preference = candidates.front().preference;
    });
  });
  groups.visit_groups([&](std::string_view, const auto& points) {
    for (const auto& [index, heap] : points) {
      for (const Candidate& candidate : heap.candidates)
        entrants[candidate.series].samples.push_back({index, candidate.value});
    }
  });
  for (Series& series : entrants) {
    if (!series.samples.empty()) sink(series.key, series.samples);
  }
}

void replace_label(const logql::LabelReplacement& arguments, RegexCompiler& compiler, const EvaluationContext& context,
                   SeriesSource operand, SeriesSink sink) {
  const uint64_t earlier_bytes = compiler.get_charged_bytes();
  const std::shared_ptr<const RE2> regex = compiler.compile_regex(arguments.expression, /*dot_matches_newline=*/false);
  MemoryCharge charge(context.memory);
  charge.add_bytes(compiler.get_charged_bytes() - earlier_bytes);
  std::vector<re2::StringPiece> groups(regex->NumberOfCapturingGroups() + 1);
  check_capture_size(*regex, groups.size());
  operand([&](std::string_view key, std::span<Sample> samples) {
    const std::string_view source = get_key_label(key, arguments.source_name, context);
    if (!match_regex(*regex, source, RE2::ANCHOR_BOTH, groups)) return sink(key, samples);
    std::string value;
    append_replacement(value, arguments.replacement, *regex, groups);
    sink(set_key_label(key, arguments.name, repair_utf8(value)), samples);
  });
}

}  // namespace wintrail
