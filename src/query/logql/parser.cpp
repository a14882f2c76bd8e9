#include "query/logql/parser.h"

#include <algorithm>
#include <cmath>

#include "common/result.h"
#include "common/units.h"
#include "query/logql/literals.h"
#include "query/logql/log_parser.h"

namespace wintrail::logql {
namespace {

constexpr std::pair<std::string_view, Operation> kFunctions[] = {{"vector", Operation::kVector},
                                                                 {"count_over_time", Operation::kCountOverTime},
                                                                 {"rate", Operation::kRate},
                                                                 {"bytes_over_time", Operation::kBytesOverTime},
                                                                 {"bytes_rate", Operation::kBytesRate},
                                                                 {"sum", Operation::kSum},
                                                                 {"min", Operation::kMin},
                                                                 {"max", Operation::kMax},
                                                                 {"avg", Operation::kAverage},
                                                                 {"count", Operation::kCount},
                                                                 {"topk", Operation::kTopK},
                                                                 {"bottomk", Operation::kBottomK},
                                                                 {"sort", Operation::kSort},
                                                                 {"sort_desc", Operation::kSortDescending}};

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
    if (lexer_.is_next("group_left") || lexer_.is_next("group_right")) {
      throw_failure(ErrorCode::kUnsupported, "the modifier '{}' is not supported", lexer_.peek_token().text);
    }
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
      if (lexer_.accept_token(name)) return parse_call(operation);
    }
    Lexer lookahead = lexer_;
    const Token name = lookahead.take_token();
    if (name.kind == Token::Kind::kIdentifier &&
        (lookahead.is_next("(") || lookahead.is_next("by") || lookahead.is_next("without"))) {
      throw_failure(ErrorCode::kUnsupported, "the function '{}' is not supported", name.text);
    }
    lexer_.throw_unexpected(lexer_.is_next("{") ? "a range aggregation such as count_over_time({...}[5m])"
                                                : "a selector such as {service=\"api\"}, or a function");
  }

  MetricExpression parse_call(Operation operation) {
    MetricExpression call{.operation = operation};
    const bool takes_grouping = operation >= Operation::kSum && operation <= Operation::kBottomK;
    if (takes_grouping) call.grouping = accept_grouping("by", "without");
    lexer_.expect_token("(");
    if (operation == Operation::kVector) {
      call.number = parse_signed_number();
    } else if (call.is_range_aggregation()) {
      parse_log_range(call);
    } else {
      parse_aggregation_arguments(call);
    }
    lexer_.expect_token(")");
    if (takes_grouping && !call.grouping) call.grouping = accept_grouping("by", "without");
    return call;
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

  void parse_log_range(MetricExpression& call) {
    call.log_query = parse_parenthesized_log_query();
    lexer_.expect_token("[");
    const size_t offset = lexer_.peek_token().offset;
    call.range = parse_duration();
    if (call.range <= 0s) lexer_.throw_syntax_error(offset, "the range must be positive");
    lexer_.expect_token("]");
    if (lexer_.accept_token("offset")) call.offset = lexer_.accept_token("-") ? -parse_duration() : parse_duration();
    log_parser_.parse_stages(call.log_query);
    if (call.log_query.find_unwrap_stage()) throw_failure(ErrorCode::kUnsupported, "'unwrap' is not supported");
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
    lexer_.expect_token("(");
    while (!lexer_.accept_token(")")) {
      grouping.names.push_back(log_parser_.parse_label_name());
      if (!lexer_.accept_token(",") && !lexer_.is_next(")")) lexer_.throw_unexpected("',' or ')'");
    }
    return grouping;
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
