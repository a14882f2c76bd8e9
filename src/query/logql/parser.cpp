#include "query/logql/parser.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "common/result.h"
#include "common/units.h"
#include "common/utf8.h"
#include "query/logql/literals.h"
#include "query/logql/log_parser.h"

namespace wintrail::logql {
namespace {

constexpr std::pair<std::string_view, Operation> kFunctions[] = {{"vector", Operation::kVector},
                                                                 {"count_over_time", Operation::kCountOverTime},
                                                                 {"rate", Operation::kRate},
                                                                 {"bytes_over_time", Operation::kBytesOverTime},
                                                                 {"bytes_rate", Operation::kBytesRate},
                                                                 {"absent_over_time", Operation::kAbsentOverTime},
                                                                 {"rate_counter", Operation::kRateCounter},
                                                                 {"sum_over_time", Operation::kSumOverTime},
                                                                 {"avg_over_time", Operation::kAverageOverTime},
                                                                 {"min_over_time", Operation::kMinOverTime},
                                                                 {"max_over_time", Operation::kMaxOverTime},
                                                                 {"stdvar_over_time", Operation::kVarianceOverTime},
                                                                 {"stddev_over_time", Operation::kDeviationOverTime},
                                                                 {"first_over_time", Operation::kFirstOverTime},
                                                                 {"last_over_time", Operation::kLastOverTime},
                                                                 {"quantile_over_time", Operation::kQuantileOverTime},
                                                                 {"sum", Operation::kSum},
                                                                 {"min", Operation::kMin},
                                                                 {"max", Operation::kMax},
                                                                 {"avg", Operation::kAverage},
                                                                 {"stdvar", Operation::kVariance},
                                                                 {"stddev", Operation::kDeviation},
                                                                 {"count", Operation::kCount},
                                                                 {"approx_topk", Operation::kTopK},
                                                                 {"topk", Operation::kTopK},
                                                                 {"bottomk", Operation::kBottomK},
                                                                 {"sort", Operation::kSort},
                                                                 {"sort_desc", Operation::kSortDescending},
                                                                 {"label_replace", Operation::kLabelReplace}};

struct BinaryOperator {
  std::string_view symbol;
  Operation operation;
  int precedence;
};

constexpr int kPowerPrecedence = 6;
constexpr BinaryOperator kBinaryOperators[] = {
    {"or", Operation::kOr, 1},      {"and", Operation::kAnd, 2},    {"unless", Operation::kUnless, 2},
    {"==", Operation::kCompare, 3}, {"!=", Operation::kCompare, 3}, {"<", Operation::kCompare, 3},
    {"<=", Operation::kCompare, 3}, {">", Operation::kCompare, 3},  {">=", Operation::kCompare, 3},
    {"+", Operation::kAdd, 4},      {"-", Operation::kSubtract, 4}, {"*", Operation::kMultiply, 5},
    {"/", Operation::kDivide, 5},   {"%", Operation::kModulo, 5},   {"^", Operation::kPower, kPowerPrecedence}};

bool starts_with_selector(Lexer lexer) {
  while (lexer.accept_token("(")) {
  }
  return lexer.is_next("{");
}

class QueryParser {
 public:
  QueryParser(std::string_view text, Dialect dialect) : log_parser_(text, dialect), lexer_(log_parser_.get_lexer()) {}

  Query parse_whole_query() {
    Query query = starts_with_selector(lexer_) ? Query(parse_parenthesized_log_query()) : Query(parse_expression(1));
    lexer_.expect_kind(Token::Kind::kEnd, "the end of the query");
    return query;
  }

 private:
  LogQuery parse_parenthesized_log_query() {
    const auto nesting = log_parser_.enter_nesting();
    if (!lexer_.accept_token("(")) return log_parser_.parse_log_query();
    LogQuery query = parse_parenthesized_log_query();
    lexer_.expect_token(")");
    return query;
  }

  // Precedence climbing.
  MetricExpression parse_expression(int min_precedence) {
    const auto nesting = log_parser_.enter_nesting();
    MetricExpression left = parse_operand();
    while (true) {
      const auto* next = std::ranges::find_if(
          kBinaryOperators, [&](const BinaryOperator& candidate) { return lexer_.is_next(candidate.symbol); });
      if (next == std::end(kBinaryOperators) || next->precedence < min_precedence) return left;
      left = parse_binary_operation(std::move(left), *next);
    }
  }

  MetricExpression parse_binary_operation(MetricExpression left, const BinaryOperator& binary_operator) {
    // A chain of operators deepens the tree without deepening this parser's recursion.
    if (++binary_operator_count_ > kMaxNestingDepth) {
      throw_failure(ErrorCode::kLimitExceeded, "the query has more than {} binary operators", kMaxNestingDepth);
    }
    const size_t offset = lexer_.peek_token().offset;
    MetricExpression expression{.operation = binary_operator.operation};
    if (expression.operation == Operation::kCompare) {
      expression.comparison = *log_parser_.accept_comparison();
      expression.returns_bool = lexer_.accept_token("bool");
    } else {
      lexer_.take_token();
    }
    expression.grouping = accept_grouping("on", "ignoring");
    if (expression.grouping) expression.matching = accept_many_to_one_matching();
    const bool is_right_associative = expression.operation == Operation::kPower;
    expression.operands.push_back(std::move(left));
    expression.operands.push_back(parse_expression(binary_operator.precedence + (is_right_associative ? 0 : 1)));
    if (expression.operation >= Operation::kAnd &&
        std::ranges::any_of(expression.operands, &MetricExpression::is_scalar)) {
      lexer_.throw_syntax_error(offset, fmt::format("'{}' needs series on both sides", binary_operator.symbol));
    }
    return expression;
  }

  MetricExpression parse_operand() {
    if (lexer_.accept_token("(")) {
      MetricExpression expression = parse_expression(1);
      lexer_.expect_token(")");
      return expression;
    }
    if (lexer_.peek_token().kind == Token::Kind::kQuantity || lexer_.is_next("-") || lexer_.is_next("+")) {
      return {.number = parse_signed_number()};
    }
    for (const auto& [name, operation] : kFunctions) {
      if (lexer_.accept_token(name)) return parse_call(name, operation);
    }
    if (lexer_.accept_token("approx_count_distinct")) return parse_distinct_count();
    Lexer lookahead = lexer_;
    const Token name = lookahead.take_token();
    if (name.kind == Token::Kind::kIdentifier &&
        (lookahead.is_next("(") || lookahead.is_next("by") || lookahead.is_next("without"))) {
      throw_failure(ErrorCode::kUnsupported, "the function '{}' is not supported", name.text);
    }
    lexer_.throw_unexpected(lexer_.is_next("{") ? "a range aggregation such as count_over_time({...}[5m])"
                                                : "a selector such as {service=\"api\"}, or a function");
  }

  MetricExpression parse_call(std::string_view name, Operation operation) {
    MetricExpression call{.operation = operation};
    const bool takes_grouping = operation >= Operation::kAverageOverTime && operation <= Operation::kBottomK;
    if (takes_grouping) call.grouping = accept_grouping("by", "without");
    lexer_.expect_token("(");
    if (operation == Operation::kVector) {
      call.number = parse_signed_number();
    } else if (call.is_range_aggregation()) {
      parse_range_arguments(name, call);
    } else {
      parse_aggregation_arguments(call);
    }
    if (operation == Operation::kLabelReplace) call.label_replacement = parse_label_replacement();
    lexer_.expect_token(")");
    const size_t offset = lexer_.peek_token().offset;
    if (!call.grouping) call.grouping = accept_grouping("by", "without");
    if (call.grouping && !takes_grouping) lexer_.throw_syntax_error(offset, fmt::format("{} takes no grouping", name));
    return call;
  }

  void parse_range_arguments(std::string_view name, MetricExpression& call) {
    const size_t offset = lexer_.peek_token().offset;
    if (call.operation == Operation::kQuantileOverTime) {
      call.number = parse_signed_number();
      if (call.number < 0) lexer_.throw_syntax_error(offset, fmt::format("the quantile {} is negative", call.number));
      lexer_.expect_token(",");
    }
    parse_log_range(call);
    const bool has_unwrap = call.log_query.find_unwrap_stage() != nullptr;
    if (has_unwrap ? call.operation < Operation::kRate : call.operation >= Operation::kRateCounter) {
      lexer_.throw_syntax_error(offset, fmt::format("{} {} unwrap stage", name, has_unwrap ? "takes no" : "needs an"));
    }
  }

  LabelReplacement parse_label_replacement() {
    LabelReplacement arguments;
    for (std::string* argument :
         {&arguments.name, &arguments.replacement, &arguments.source_name, &arguments.expression}) {
      lexer_.expect_token(",");
      *argument = repair_utf8(log_parser_.parse_string());
    }
    arguments.name = sanitize_label_name(arguments.name);
    arguments.source_name = sanitize_label_name(arguments.source_name);
    return arguments;
  }

  // Counts exactly, as count by (GROUP) (sum by (GROUP, NAME) (count_over_time(QUERY | NAME != "" [RANGE]))).
  MetricExpression parse_distinct_count() {
    lexer_.expect_token("(");
    const std::string name = log_parser_.parse_label_name();
    lexer_.expect_token(",");
    MetricExpression line_count{.operation = Operation::kCountOverTime};
    parse_range_arguments("approx_count_distinct", line_count);
    lexer_.expect_token(")");
    line_count.log_query =
        parse_log_query(fmt::format("{} | `{}` != ``", line_count.log_query.text, name), line_count.log_query.dialect);
    Grouping groups = accept_grouping("by", "without").value_or(Grouping{.is_without = true, .omits_fields = true});
    Grouping values = groups;
    (groups.is_without ? groups : values).names.push_back(name);
    MetricExpression sum{
        .operation = Operation::kSum, .grouping = std::move(values), .operands = {std::move(line_count)}};
    return {.operation = Operation::kCount, .grouping = std::move(groups), .operands = {std::move(sum)}};
  }

  void parse_aggregation_arguments(MetricExpression& call) {
    const size_t offset = lexer_.peek_token().offset;
    if (call.operation == Operation::kTopK || call.operation == Operation::kBottomK) {
      call.number = parse_signed_number();
      if (call.number < 1 || call.number != std::floor(call.number)) {
        lexer_.throw_syntax_error(offset, fmt::format("k must be a positive integer, not {}", call.number));
      }
      lexer_.expect_token(",");
    }
    call.operands.push_back(parse_expression(1));
    if (call.operands[0].is_scalar()) lexer_.throw_syntax_error(offset, "an aggregation needs series, not a number");
  }

  // Parentheses may enclose the log query, or the log query and its range. Returns false if no range was among them.
  bool parse_range_operand(MetricExpression& call) {
    const auto nesting = log_parser_.enter_nesting();
    if (!lexer_.accept_token("(")) {
      call.log_query = log_parser_.parse_log_query();
      return false;
    }
    bool has_range = parse_range_operand(call);
    if (!has_range && lexer_.is_next("[")) {
      parse_range(call);
      has_range = true;
    }
    lexer_.expect_token(")");
    return has_range;
  }

  void parse_log_range(MetricExpression& call) {
    if (!parse_range_operand(call)) parse_range(call);
  }

  void parse_range(MetricExpression& call) {
    lexer_.expect_token("[");
    const size_t offset = lexer_.peek_token().offset;
    call.range = parse_duration();
    if (call.range <= 0s) lexer_.throw_syntax_error(offset, "the range must be positive");
    lexer_.expect_token("]");
    if (lexer_.accept_token("offset")) call.offset = lexer_.accept_token("-") ? -parse_duration() : parse_duration();
    log_parser_.parse_stages(call.log_query);
  }

  Duration parse_duration() {
    static constexpr std::string_view kDescription = "a duration such as 5m";
    const std::optional<Duration> duration = try_parse_duration(lexer_.peek_token().text);
    if (!duration) lexer_.throw_unexpected(kDescription);
    lexer_.expect_kind(Token::Kind::kQuantity, kDescription);
    return *duration;
  }

  double parse_signed_number() {
    const double sign = !lexer_.accept_token("+") && lexer_.accept_token("-") ? -1 : 1;
    const std::optional<double> number = parse_number(lexer_.peek_token().text);
    if (!number) lexer_.throw_unexpected("a number");
    lexer_.expect_kind(Token::Kind::kQuantity, "a number");
    return sign * *number;
  }

  std::optional<Grouping> accept_grouping(std::string_view include_keyword, std::string_view exclude_keyword) {
    Grouping grouping{.is_without = lexer_.accept_token(exclude_keyword)};
    if (!grouping.is_without && !lexer_.accept_token(include_keyword)) return std::nullopt;
    grouping.names = parse_label_names();
    return grouping;
  }

  std::optional<ManyToOneMatching> accept_many_to_one_matching() {
    ManyToOneMatching matching{.many_operand_index = lexer_.is_next("group_right") ? 1U : 0U};
    if (!lexer_.accept_token("group_left") && !lexer_.accept_token("group_right")) return std::nullopt;
    if (lexer_.is_next("(")) matching.included_names = parse_label_names();
    return matching;
  }

  // The result is sorted and distinct.
  std::vector<std::string> parse_label_names() {
    std::set<std::string> names;
    lexer_.expect_token("(");
    while (!lexer_.accept_token(")")) {
      names.insert(log_parser_.parse_label_name());
      if (!lexer_.accept_token(",") && !lexer_.is_next(")")) lexer_.throw_unexpected("',' or ')'");
    }
    return {names.begin(), names.end()};
  }

  LogParser log_parser_;
  Lexer& lexer_;
  int binary_operator_count_ = 0;
};

}  // namespace

bool is_log_query(std::string_view text) { return starts_with_selector(Lexer(text)); }

Query parse_query(std::string_view text, Dialect dialect) {
  if (text.size() > kMaxQueryBytes) {
    throw_failure(ErrorCode::kLimitExceeded, "the query has {} bytes; the limit is {}", text.size(), kMaxQueryBytes);
  }
  return QueryParser(text, dialect).parse_whole_query();
}

LogQuery parse_log_query(std::string_view text, Dialect dialect) {
  Query query = parse_query(text, dialect);
  if (auto* log_query = std::get_if<LogQuery>(&query)) return std::move(*log_query);
  throw_failure(ErrorCode::kBadRequest, "expected a log query, but got a metric query");
}

}  // namespace wintrail::logql
