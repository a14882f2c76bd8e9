// The syntax tree of the LogQL that docs/logql.md describes. Label names are already sanitised.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/time.h"

namespace wintrail::logql {

// The API that a query came through. See docs/logql.md for the differences. The values are part of the wire format.
enum class Dialect : uint8_t { kNative, kLoki };

// Which labels a line has. All shards of an answer must agree, so the gateway chooses by the cluster's format version.
// The values are part of the wire format.
enum class LabelRules : uint8_t {
  // Those of release 0.3.0, which only an old cursor or deletion scope can name.
  kUnsupported,
  // Those of release 0.4.0. Only the Loki dialect has events, and `json` leaves their fields as they are. A parsed
  // label
  // can replace the routing label, and an event with an empty message has an empty line.
  kPrevious,
  // `json` gives an event the labels of its text. See pipeline/event_members.h.
  kCurrent,
};

enum class Comparison : uint8_t {
  kEqual,
  kNotEqual,
  kRegex,
  kNotRegex,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
};

// A matcher of a selector, or a label filter stage.
struct LabelFilter {
  enum class Kind : uint8_t { kText, kNumber, kDuration, kBytes, kAddress, kAnd, kOr };

  Kind kind = Kind::kText;
  std::string name;
  Comparison comparison = Comparison::kEqual;
  std::string text;                   // For kText and kAddress.
  double number = 0;                  // For kNumber, kDuration (nanoseconds) and kBytes.
  std::vector<LabelFilter> operands;  // For kAnd and kOr.
  Dialect dialect = Dialect::kNative;
  bool is_in_selector = false;
  bool dot_matches_newline = true;
};

// Matches a line that matches any of `alternatives` or `address_ranges`, or none of them if negated.
struct LineFilter {
  enum class Kind : uint8_t { kSubstring, kRegex, kPattern };

  Kind kind = Kind::kSubstring;
  bool is_negated = false;
  std::vector<std::string> alternatives;
  std::vector<std::string> address_ranges;  // The arguments of ip().
  // For any_field(): the value of each stored field is searched too.
  bool searches_fields = false;
  // For any_field("text", service, level): so are the stored service and level.
  bool searches_service_and_level = false;
  // For any_field("text", "a.b"): only the fields with this dotted path are searched.
  std::optional<std::string> field_path;
};

// `name="source"` in a json or logfmt stage.
struct Extraction {
  std::string name;
  std::string source;
};

struct JsonStage {
  std::vector<Extraction> extractions;  // Empty to extract everything.
};

struct LogfmtStage {
  std::vector<Extraction> extractions;  // Empty to extract everything.
  bool is_strict = false;
  bool keeps_empty_values = false;
};

struct RegexpStage {
  std::string expression;
};

struct PatternStage {
  std::string pattern;
};

// A drop or keep stage. A bare name is represented as a matcher that accepts every value.
struct ProjectionStage {
  bool is_keep = false;
  std::vector<LabelFilter> matchers;
};

struct LineFormatStage {
  std::string template_text;
};

struct LabelFormatStage {
  struct Assignment {
    std::string name;
    std::string source;  // A template, or the label to rename.
    bool is_template = false;
  };
  std::vector<Assignment> assignments;
};

struct DecolorizeStage {};

struct UnpackStage {};

// Takes a line's sample from a label. Only label filters follow it.
struct UnwrapStage {
  std::string name;
  LabelFilter::Kind conversion = LabelFilter::Kind::kNumber;  // Or kDuration or kBytes.
};

// `| signature`, or the line filter `|> signature("pattern")`. See patterns/signature.h.
struct SignatureStage {
  enum class Kind : uint8_t { kLabel, kFilter, kNegatedFilter };

  Kind kind = Kind::kLabel;
  std::vector<std::string> patterns;
  // For kLabel: about one line in this many gets the label.
  uint64_t sampling_interval = 1;
};

using Stage =
    std::variant<LabelFilter, LineFilter, JsonStage, LogfmtStage, RegexpStage, PatternStage, ProjectionStage,
                 LineFormatStage, LabelFormatStage, DecolorizeStage, UnpackStage, UnwrapStage, SignatureStage>;

struct LogQuery {
  std::string text;           // Parses to this query; it is what shards receive.
  std::vector<Stage> stages;  // The selector's matchers come first.
  Dialect dialect = Dialect::kNative;
  // If set, nothing reads another label after the last stage, so parsers skip those that no stage reads either.
  std::optional<std::vector<std::string>> output_labels;
  LabelRules label_rules = LabelRules::kCurrent;
  // A stage that exceeds a limit on a line sets __error__ instead of failing the query.
  bool keeps_oversized_lines = false;
  // The labels that the enclosing metric query names with non-ASCII characters, which parsers must then not fold.
  std::vector<std::string> non_ascii_names;

  // Of its drop and keep stages.
  std::vector<std::string> list_projected_names() const {
    std::vector<std::string> names;
    for (const Stage& stage : stages) {
      if (const auto* projection = std::get_if<ProjectionStage>(&stage)) {
        for (const LabelFilter& matcher : projection->matchers) names.push_back(matcher.name);
      }
    }
    return names;
  }
  const UnwrapStage* find_unwrap_stage() const {
    for (const Stage& stage : stages) {
      if (const auto* unwrap = std::get_if<UnwrapStage>(&stage)) return unwrap;
    }
    return nullptr;
  }
};

struct Grouping {
  bool is_without = false;
  std::vector<std::string> names;
  // For `without`: its operand has the labels of an ungrouped range aggregation and `names`, instead of all fields.
  bool omits_fields = false;
  // For `by`: shards have resolved each name, so a series without one does not have it under an alias either.
  bool has_resolved_names = false;
};

enum class Operation : uint8_t {
  kNumber,
  kVector,
  // Range aggregations.
  kCountOverTime,
  kBytesOverTime,
  kBytesRate,
  // Range aggregations that may unwrap.
  kRate,
  kAbsentOverTime,
  // Range aggregations that must unwrap.
  kRateCounter,
  kSumOverTime,
  // Those of them that may have a grouping.
  kAverageOverTime,
  kMinOverTime,
  kMaxOverTime,
  kVarianceOverTime,
  kDeviationOverTime,
  kFirstOverTime,
  kLastOverTime,
  kQuantileOverTime,
  // Vector aggregations.
  kSum,
  kMin,
  kMax,
  kAverage,
  kVariance,
  kDeviation,
  kCount,
  kTopK,
  kBottomK,
  kSort,
  kSortDescending,
  kLabelReplace,
  // Binary operators.
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kModulo,
  kPower,
  kCompare,
  kAnd,
  kOr,
  kUnless,
};

struct LabelReplacement {
  std::string name;
  std::string replacement;
  std::string source_name;
  std::string expression;
};

// group_left or group_right.
struct ManyToOneMatching {
  size_t many_operand_index = 0;
  std::vector<std::string> included_names;  // Of the other operand.
};

struct MetricExpression {
  Operation operation = Operation::kNumber;
  double number = 0;  // The literal, the quantile, or the k of topk and bottomk.
  LogQuery log_query;
  Duration range{};
  Duration offset{};
  // `by` or `without` of an aggregation; `on` or `ignoring` of a binary operator.
  std::optional<Grouping> grouping;
  Comparison comparison = Comparison::kEqual;
  bool returns_bool = false;
  std::optional<ManyToOneMatching> matching;
  LabelReplacement label_replacement;
  std::vector<MetricExpression> operands;

  bool is_range_aggregation() const {
    return operation >= Operation::kCountOverTime && operation <= Operation::kQuantileOverTime;
  }
  bool is_binary() const { return operation >= Operation::kAdd; }
  bool is_scalar() const {
    return operation == Operation::kNumber || (is_binary() && operands[0].is_scalar() && operands[1].is_scalar());
  }
};

using Query = std::variant<LogQuery, MetricExpression>;

// `comparison` must not be a regular expression match.
inline bool compare_numbers(double left, Comparison comparison, double right) {
  switch (comparison) {
    case Comparison::kEqual:
      return left == right;
    case Comparison::kLess:
      return left < right;
    case Comparison::kLessOrEqual:
      return left <= right;
    case Comparison::kGreater:
      return left > right;
    case Comparison::kGreaterOrEqual:
      return left >= right;
    default:
      return left != right;
  }
}

}  // namespace wintrail::logql
