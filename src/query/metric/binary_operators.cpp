#include "query/metric/binary_operators.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "query/memory_charge.h"
#include "query/metric/key_operations.h"
#include "query/series_key.h"

namespace wintrail {
namespace {

using logql::MetricExpression;
using logql::Operation;

// Of an entry of a hash map from a key to a vector.
constexpr uint64_t kEntryBytes = 96;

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

// Replaces each value with transform(sample), and passes on the samples for which that is not std::nullopt.
template <class Transform>
void transform_series(std::string_view key, std::span<Sample> samples, SeriesSink sink, Transform transform) {
  size_t count = 0;
  for (const Sample sample : samples) {
    if (const std::optional<double> value = transform(sample)) samples[count++] = {sample.point_index, *value};
  }
  if (count > 0) sink(key, samples.first(count));
}

// The points at which each key has a sample.
class PointSets {
 public:
  explicit PointSets(const EvaluationContext& context) : point_count_(context.point_count), charge_(context.memory) {}

  // Returns false if the key already had one of the points.
  bool add_points(const std::string& key, std::span<const Sample> samples) {
    const auto [entry, is_new] = points_.try_emplace(key, point_count_);
    if (is_new) charge_.add_bytes(kEntryBytes + key.size() + (point_count_ / 8));
    bool are_all_new = true;
    for (const Sample& sample : samples) {
      are_all_new &= !entry->second[sample.point_index];
      entry->second[sample.point_index] = true;
    }
    return are_all_new;
  }

  const std::vector<bool>* find_points(const std::string& key) const {
    const auto entry = points_.find(key);
    return entry == points_.end() ? nullptr : &entry->second;
  }

 private:
  size_t point_count_;
  MemoryCharge charge_;
  absl::flat_hash_map<std::string, std::vector<bool>> points_;
};

// Matches the series of two vectors by their signature: the labels that `on` or `ignoring` selects.
class VectorMatcher {
 public:
  VectorMatcher(const MetricExpression& expression, const EvaluationContext& context)
      : expression_(expression),
        context_(context),
        grouping_(expression.grouping.value_or(logql::Grouping{.is_without = true})),
        points_(context),
        charge_(context.memory) {}

  void apply_set_operator(SeriesSource left, SeriesSource right, SeriesSink sink) {
    const bool is_union = expression_.operation == Operation::kOr;
    (is_union ? left : right)([&](std::string_view key, std::span<Sample> samples) {
      points_.add_points(make_signature(key), samples);
      if (is_union) sink(key, samples);
    });
    (is_union ? right : left)([&](std::string_view key, std::span<Sample> samples) {
      const std::vector<bool>* other_points = points_.find_points(make_signature(key));
      transform_series(key, samples, sink, [&](Sample sample) {
        const bool has_match = other_points != nullptr && (*other_points)[sample.point_index];
        return has_match == (expression_.operation == Operation::kAnd) ? std::optional(sample.value) : std::nullopt;
      });
    });
  }

  // Holds the operand that may have one series for each signature, and streams the other.
  void apply_value_operator(SeriesSource left, SeriesSource right, SeriesSink sink) {
    const bool is_left_held = expression_.matching && expression_.matching->many_operand_index == 1;
    PointSets held_points(context_);
    (is_left_held ? left : right)([&](std::string_view key, std::span<Sample> samples) {
      if (!held_points.add_points(make_signature(key), samples)) {
        throw_failure(ErrorCode::kBadRequest, "found duplicate series for {} on the {} side of a binary operator",
                      describe_key(signature_), is_left_held ? "left" : "right");
      }
      charge_.add_bytes(kEntryBytes + sizeof(Series) + signature_.size() + key.size() + samples.size_bytes());
      held_series_[signature_].push_back({std::string(key), {samples.begin(), samples.end()}});
    });
    (is_left_held ? right : left)([&](std::string_view key, std::span<Sample> samples) {
      const auto partners = held_series_.find(make_signature(key));
      if (partners == held_series_.end()) return;
      for (const Series& partner : partners->second) join_series(key, samples, partner, is_left_held, sink);
    });
  }

 private:
  const std::string& make_signature(std::string_view key) {
    project_key(key, grouping_, context_, signature_);
    remove_alias_marks(signature_);
    return signature_;
  }

  std::string make_result_key(std::string_view key, const Series& partner) const {
    std::string result(key);
    if (!expression_.matching) {
      // Unlike the signature, it keeps the alias marks, which only one operand may have.
      const bool is_marked = key.find(kAliasMark) != std::string_view::npos;
      project_key(is_marked ? key : partner.key, grouping_, context_, result);
      return result;
    }
    for (const std::string& name : expression_.matching->included_names) {
      result = set_key_label(result, name, get_key_label(partner.key, name, context_));
    }
    return result;
  }

  void join_series(std::string_view key, std::span<const Sample> samples, const Series& partner, bool is_partner_left,
                   SeriesSink sink) {
    joined_samples_.clear();
    std::ranges::set_intersection(samples, partner.samples, std::back_inserter(joined_samples_), {},
                                  &Sample::point_index, &Sample::point_index);
    if (joined_samples_.empty()) return;
    const std::string result_key = make_result_key(key, partner);
    if (!points_.add_points(result_key, joined_samples_)) {
      throw_failure(ErrorCode::kBadRequest, "multiple matches for the labels {}: {}", describe_key(result_key),
                    expression_.matching ? "the included labels must keep the series distinct"
                                         : "many-to-one matching needs group_left or group_right");
    }
    auto other = partner.samples.begin();
    transform_series(result_key, joined_samples_, sink, [&](Sample sample) {
      while (other->point_index < sample.point_index) ++other;
      return is_partner_left ? apply_operator(expression_, other->value, sample.value)
                             : apply_operator(expression_, sample.value, other->value);
    });
  }

  const MetricExpression& expression_;
  const EvaluationContext& context_;
  logql::Grouping grouping_;
  PointSets points_;  // Of the first operand of a set operator, and of the result of any other.
  MemoryCharge charge_;
  absl::flat_hash_map<std::string, std::vector<Series>> held_series_;
  std::string signature_;
  std::vector<Sample> joined_samples_;
};

}  // namespace

double evaluate_scalar(const MetricExpression& expression) {
  if (!expression.is_binary()) return expression.number;
  return apply_operator(expression, evaluate_scalar(expression.operands[0]), evaluate_scalar(expression.operands[1]))
      .value_or(0);
}

void apply_binary_operator(const MetricExpression& expression, const EvaluationContext& context, SeriesSource left,
                           SeriesSource right, SeriesSink sink) {
  if (expression.operation >= Operation::kAnd)
    return VectorMatcher(expression, context).apply_set_operator(left, right, sink);
  const bool is_left_scalar = expression.operands[0].is_scalar();
  if (!is_left_scalar && !expression.operands[1].is_scalar()) {
    return VectorMatcher(expression, context).apply_value_operator(left, right, sink);
  }
  const double scalar = evaluate_scalar(expression.operands[is_left_scalar ? 0 : 1]);
  (is_left_scalar ? right : left)([&](std::string_view key, std::span<Sample> samples) {
    transform_series(key, samples, sink, [&](Sample sample) {
      return is_left_scalar ? apply_operator(expression, scalar, sample.value)
                            : apply_operator(expression, sample.value, scalar);
    });
  });
}

}  // namespace wintrail
