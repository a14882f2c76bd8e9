#include "query/gateway/metric_evaluator.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "query/pipeline/log_line.h"
#include "query/series_key.h"
#include "query/window_buckets.h"

namespace wintrail {
namespace {

using logql::MetricExpression;
using logql::Operation;
using SeriesList = std::vector<Series>;
using SeriesGroups = absl::flat_hash_map<std::string, std::vector<Series*>>;

// A sample, and its text in the response.
constexpr uint64_t kSampleBytes = 32;

std::string project_key(std::string_view key, const logql::Grouping& grouping) {
  std::string projected;
  const auto is_same_label = [](std::string_view left, std::string_view right) {
    return resolve_label_alias(left) == resolve_label_alias(right);
  };
  if (grouping.is_without) {
    visit_key_labels(key, [&](std::string_view name, std::string_view value) {
      if (std::ranges::none_of(grouping.names,
                               [&](const std::string& listed) { return is_same_label(listed, name); })) {
        append_key_label(projected, name, value);
      }
    });
    return projected;
  }
  for (const std::string& listed : grouping.names) {
    std::string_view listed_value;
    visit_key_labels(key, [&](std::string_view name, std::string_view value) {
      if (name == listed || (resolve_label_alias(name) == kServiceLabel && is_same_label(listed, name))) {
        listed_value = value;
      }
    });
    append_key_label(projected, listed, listed_value);
  }
  return projected;
}

logql::Grouping get_grouping(const MetricExpression& expression) {
  logql::Grouping grouping = expression.grouping.value_or(logql::Grouping{.is_without = expression.is_binary()});
  std::ranges::sort(grouping.names);
  grouping.names.erase(std::ranges::unique(grouping.names).begin(), grouping.names.end());
  return grouping;
}

SeriesGroups group_series(SeriesList& series, const logql::Grouping& grouping) {
  SeriesGroups groups;
  for (Series& member : series) groups[project_key(member.key, grouping)].push_back(&member);
  return groups;
}

const Sample* find_sample(const Series& series, uint32_t point_index) {
  const auto sample = std::ranges::lower_bound(series.samples, point_index, {}, &Sample::point_index);
  return sample != series.samples.end() && sample->point_index == point_index ? &*sample : nullptr;
}

// Ascends with the preference of topk, bottomk, sort or sort_desc. NaN comes last.
double get_sort_value(Operation operation, double value) {
  if (std::isnan(value)) return INFINITY;
  return operation == Operation::kTopK || operation == Operation::kSortDescending ? -value : value;
}

// Returns std::nullopt where a comparison filters the sample out.
std::optional<double> apply_operator(const MetricExpression& expression, double left, double right) {
  switch (expression.operation) {
    case Operation::kAdd:
      return left + right;
    case Operation::kSubtract:
      return left - right;
    case Operation::kMultiply:
      return left * right;
    case Operation::kDivide:
      return right == 0 ? NAN : left / right;
    case Operation::kModulo:
      return std::fmod(left, right);
    case Operation::kPower:
      return std::pow(left, right);
    default:
      const bool holds = logql::compare_numbers(left, expression.comparison, right);
      if (expression.returns_bool || expression.is_scalar()) return holds ? 1 : 0;
      return holds ? std::optional(expression.operands[0].is_scalar() ? right : left) : std::nullopt;
  }
}

// Replaces each value with transform(sample), and removes the samples for which that is std::nullopt.
template <class Transform>
void transform_samples(Series& series, Transform transform) {
  std::erase_if(series.samples, [&](Sample& sample) {
    const std::optional<double> value = transform(sample);
    sample.value = value.value_or(0);
    return !value;
  });
}

class Evaluator {
 public:
  Evaluator(const MetricPlan& plan, std::vector<std::vector<SeriesCounts>> counts, QueryMemory& memory)
      : plan_(plan), counts_(std::move(counts)), memory_(memory) {}

  // The result is sorted by key, so that floating-point sums and ties do not depend on the order of replies.
  SeriesList evaluate_expression(const MetricExpression& expression) {
    SeriesList series = evaluate_unsorted(expression);
    std::erase_if(series, [](const Series& member) { return member.samples.empty(); });
    std::ranges::sort(series, {}, &Series::key);
    return series;
  }

 private:
  SeriesList evaluate_unsorted(const MetricExpression& expression) {
    const Operation operation = expression.operation;
    if (operation == Operation::kNumber || operation == Operation::kVector) return make_constant(expression.number);
    if (expression.is_range_aggregation()) return sum_windows(expression);
    if (operation == Operation::kSum && expression.operands[0].is_range_aggregation()) {
      return sum_windows(expression.operands[0]);  // The shards have already grouped it.
    }
    SeriesList operand = evaluate_expression(expression.operands[0]);
    if (operation == Operation::kSort || operation == Operation::kSortDescending) return operand;
    if (operation == Operation::kTopK || operation == Operation::kBottomK) return select_extremes(expression, operand);
    if (!expression.is_binary()) return aggregate_series(expression, operand);
    SeriesList right = evaluate_expression(expression.operands[1]);
    if (operation >= Operation::kAnd) return apply_set_operator(expression, operand, right);
    if (expression.operands[0].is_scalar() || expression.operands[1].is_scalar()) {
      return apply_scalar_operator(expression, operand, right);
    }
    return apply_vector_operator(expression, operand, right);
  }

  SeriesList make_constant(double value) const {
    Series series;
    for (uint32_t index = 0; index < plan_.point_count; ++index) series.samples.push_back({index, value});
    return {std::move(series)};
  }

  SeriesList sum_windows(const MetricExpression& expression) {
    const WindowBuckets buckets(plan_.scans[scan_index_]);
    const bool is_rate = expression.operation == Operation::kRate || expression.operation == Operation::kBytesRate;
    const double divisor = is_rate ? convert_to_seconds(expression.range) : 1;
    SeriesList result;
    for (SeriesCounts& counts : counts_[scan_index_++]) {
      Series& series = result.emplace_back(std::move(counts.key));
      const BucketCounts cells = std::move(counts.counts);
      auto first = cells.begin();
      auto end = cells.begin();
      uint64_t sum = 0;
      for (uint64_t window = 0; first != cells.end(); ++window) {
        window = std::max(window, buckets.find_first_window(first->bucket));
        if (window >= plan_.point_count) break;
        for (; end != cells.end() && end->bucket < buckets.get_end_bucket(window); ++end) sum += end->count;
        for (; first != end && first->bucket < buckets.get_first_bucket(window); ++first) sum -= first->count;
        if (first != end) series.samples.push_back({static_cast<uint32_t>(window), static_cast<double>(sum) / divisor});
      }
      memory_.add_bytes(series.key.size() + kSampleBytes * (series.samples.size() + 2));
    }
    return result;
  }

  // Calls visit(point index, the (value, member index) pairs at that point) for each point with a sample.
  template <class Visitor>
  void visit_points(const std::vector<Series*>& members, Visitor visit) {
    points_.resize(plan_.point_count);
    std::vector<uint32_t> used_points;
    for (uint32_t index = 0; index < members.size(); ++index) {
      for (const Sample& sample : std::exchange(members[index]->samples, {})) {
        if (points_[sample.point_index].empty()) used_points.push_back(sample.point_index);
        points_[sample.point_index].emplace_back(sample.value, index);
      }
    }
    std::ranges::sort(used_points);
    for (const uint32_t point_index : used_points) {
      visit(point_index, points_[point_index]);
      points_[point_index].clear();
    }
  }

  SeriesList aggregate_series(const MetricExpression& expression, SeriesList& operand) {
    const Operation operation = expression.operation;
    SeriesList result;
    for (const auto& [key, members] : group_series(operand, get_grouping(expression))) {
      Series& series = result.emplace_back(key);
      visit_points(members, [&](uint32_t point_index, const PointValues& values) {
        double total = operation == Operation::kMin || operation == Operation::kMax ? NAN : 0;
        for (const auto& [value, index] : values) {
          total = operation == Operation::kMin   ? std::fmin(total, value)
                  : operation == Operation::kMax ? std::fmax(total, value)
                                                 : total + (operation == Operation::kCount ? 1 : value);
        }
        if (operation == Operation::kAverage) total /= static_cast<double>(values.size());
        series.samples.push_back({point_index, total});
      });
    }
    return result;
  }

  SeriesList select_extremes(const MetricExpression& expression, SeriesList& operand) {
    for (const auto& [key, members] : group_series(operand, get_grouping(expression))) {
      visit_points(members, [&](uint32_t point_index, PointValues& values) {
        const auto count = static_cast<ptrdiff_t>(std::min(expression.number, static_cast<double>(values.size())));
        std::ranges::nth_element(values, values.begin() + count - 1, {}, [&](const auto& value) {
          return std::pair(get_sort_value(expression.operation, value.first), value.second);
        });
        for (const auto& [value, index] : std::span(values).first(count)) {
          members[index]->samples.push_back({point_index, value});
        }
      });
    }
    return std::move(operand);
  }

  static SeriesList apply_scalar_operator(const MetricExpression& expression, SeriesList& left, SeriesList& right) {
    const bool is_left_scalar = expression.operands[0].is_scalar();
    const double scalar = (is_left_scalar ? left : right)[0].samples[0].value;
    SeriesList& result = is_left_scalar ? right : left;
    for (Series& series : result) {
      transform_samples(series, [&](const Sample& sample) {
        return is_left_scalar ? apply_operator(expression, scalar, sample.value)
                              : apply_operator(expression, sample.value, scalar);
      });
    }
    return std::move(result);
  }

  static SeriesList apply_vector_operator(const MetricExpression& expression, SeriesList& left, SeriesList& right) {
    const logql::Grouping grouping = get_grouping(expression);
    const SeriesGroups right_groups = group_series(right, grouping);
    SeriesList result;
    for (const auto& [key, members] : group_series(left, grouping)) {
      const auto partners = right_groups.find(key);
      if (partners == right_groups.end()) continue;
      if (members.size() > 1 || partners->second.size() > 1) {
        throw_failure(ErrorCode::kBadRequest, "a binary operator needs one series on each side for each label set");
      }
      transform_samples(result.emplace_back(key, std::move(members[0]->samples)), [&](const Sample& sample) {
        const Sample* partner = find_sample(*partners->second[0], sample.point_index);
        return partner == nullptr ? std::nullopt : apply_operator(expression, sample.value, partner->value);
      });
    }
    return result;
  }

  SeriesList apply_set_operator(const MetricExpression& expression, SeriesList& left, SeriesList& right) {
    const logql::Grouping grouping = get_grouping(expression);
    const bool is_union = expression.operation == Operation::kOr;
    SeriesGroups other_groups = group_series(is_union ? left : right, grouping);
    for (const auto& [key, members] : group_series(is_union ? right : left, grouping)) {
      std::vector<bool> is_present(plan_.point_count);
      for (const Series* other : other_groups[key]) {
        for (const Sample& sample : other->samples) is_present[sample.point_index] = true;
      }
      for (Series* member : members) {
        std::erase_if(member->samples, [&](const Sample& sample) {
          return is_present[sample.point_index] != (expression.operation == Operation::kAnd);
        });
      }
    }
    if (!is_union) return std::move(left);
    // Series with equal labels on both sides become one; their remaining points are disjoint.
    std::ranges::move(right, std::back_inserter(left));
    return aggregate_series({.operation = Operation::kSum, .grouping = logql::Grouping{.is_without = true}}, left);
  }

  using PointValues = std::vector<std::pair<double, uint32_t>>;

  const MetricPlan& plan_;
  std::vector<std::vector<SeriesCounts>> counts_;
  QueryMemory& memory_;
  size_t scan_index_ = 0;
  std::vector<PointValues> points_;
};

}  // namespace

std::vector<Series> evaluate_metric(const MetricPlan& plan, std::vector<std::vector<SeriesCounts>> counts,
                                    QueryMemory& memory) {
  SeriesList series = Evaluator(plan, std::move(counts), memory).evaluate_expression(plan.expression);
  const Operation operation = plan.expression.operation;
  if (plan.point_count == 1 && operation >= Operation::kTopK && operation <= Operation::kSortDescending) {
    std::ranges::sort(series, {}, [&](const Series& member) {
      return std::pair(get_sort_value(operation, member.samples[0].value), std::string_view(member.key));
    });
  }
  return series;
}

}  // namespace wintrail
