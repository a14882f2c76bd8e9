#include "query/pipeline/line_template.h"

#include <absl/strings/ascii.h>

#include <optional>
#include <vector>

#include "common/result.h"
#include "query/logql/lexer.h"
#include "query/logql/literals.h"
#include "query/logql/parser.h"
#include "query/pipeline/template_functions.h"

namespace wintrail {
namespace {

using logql::Lexer;
using TokenKind = logql::Token::Kind;

LineTemplate make_constant(std::string text) {
  return [text = std::move(text)](LogLine&) { return text; };
}

void check_depth(int depth) {
  if (depth > logql::kMaxNestingDepth) {
    throw_failure(ErrorCode::kLimitExceeded, "the template nests deeper than {} levels", logql::kMaxNestingDepth);
  }
}

LineTemplate make_call(const TemplateFunction& function, std::vector<LineTemplate> arguments) {
  if (arguments.size() != function.argument_count) {
    throw_failure(ErrorCode::kBadRequest, "the template function '{}' takes {} arguments, not {}", function.name,
                  function.argument_count, arguments.size());
  }
  return [&function, arguments = std::move(arguments)](LogLine& line) {
    std::vector<std::string> values;
    values.reserve(arguments.size());
    for (const LineTemplate& argument : arguments) {
      values.push_back(function.takes_conditions ? argument(line) : format_value(argument(line)));
    }
    std::string result = function.evaluate(values, line);
    line.check_growth(result.size());
    return result;
  };
}

LineTemplate parse_pipeline(Lexer& lexer, int depth);

LineTemplate parse_operand(Lexer& lexer, int depth) {
  if (lexer.accept_token("(")) {
    LineTemplate value = parse_pipeline(lexer, depth + 1);
    lexer.expect_token(")");
    return value;
  }
  if (lexer.accept_token("-")) return make_constant("-" + lexer.expect_kind(TokenKind::kQuantity, "a number"));
  const TokenKind kind = lexer.peek_token().kind;
  if (kind == TokenKind::kEnd || kind == TokenKind::kSymbol) lexer.throw_unexpected("a value in the template");
  std::string text = lexer.take_token().text;
  if (kind == TokenKind::kIdentifier) return make_call(get_template_function(text), {});
  // The lexer takes `.name` for a number.
  if (kind == TokenKind::kString || !text.starts_with('.')) return make_constant(std::move(text));
  if (text == ".") throw_failure(ErrorCode::kUnsupported, "'.' without a label name is not supported in a template");
  return [name = logql::sanitize_label_name(text.substr(1))](LogLine& line) {
    return std::string(line.get_label_value(name));
  };
}

LineTemplate parse_call(Lexer& lexer, std::optional<LineTemplate> piped_value, int depth) {
  check_depth(depth);
  const TemplateFunction& function = get_template_function(lexer.expect_kind(TokenKind::kIdentifier, "a function"));
  std::vector<LineTemplate> arguments;
  while (lexer.peek_token().kind != TokenKind::kEnd && !lexer.is_next("|") && !lexer.is_next(")")) {
    arguments.push_back(parse_operand(lexer, depth));
  }
  if (piped_value) arguments.push_back(std::move(*piped_value));
  return make_call(function, std::move(arguments));
}

LineTemplate parse_pipeline(Lexer& lexer, int depth) {
  check_depth(depth);
  LineTemplate value = lexer.peek_token().kind == TokenKind::kIdentifier ? parse_call(lexer, std::nullopt, depth)
                                                                         : parse_operand(lexer, depth);
  while (lexer.accept_token("|")) value = parse_call(lexer, std::move(value), ++depth);
  return value;
}

LineTemplate parse_whole_pipeline(Lexer& lexer) {
  LineTemplate value = parse_pipeline(lexer, 0);
  lexer.expect_kind(TokenKind::kEnd, "'}}'");
  return value;
}

class TemplateParser {
 public:
  explicit TemplateParser(std::string_view source) : remainder_(source) {}

  LineTemplate parse_template() {
    LineTemplate result = parse_sequence(0);
    if (action_) throw_failure(ErrorCode::kBadRequest, "the template has an 'else' or 'end' without an 'if'");
    return result;
  }

 private:
  // Stops at the end of the source, or with action_ at an `else` or `end`.
  LineTemplate parse_sequence(int depth) {
    check_depth(depth);
    std::vector<LineTemplate> elements;
    while (true) {
      elements.push_back(make_constant(read_text_and_action()));
      if (!action_ || action_->is_next("else") || action_->is_next("end")) break;
      elements.push_back(action_->accept_token("if") ? parse_conditional(depth + 1) : parse_whole_pipeline(*action_));
    }
    return [elements = std::move(elements)](LogLine& line) {
      std::string text;
      for (const LineTemplate& element : elements) line.check_growth(text.append(format_value(element(line))).size());
      return text;
    };
  }

  LineTemplate parse_conditional(int depth) {
    LineTemplate condition = parse_whole_pipeline(*action_);
    LineTemplate if_true = parse_sequence(depth);
    LineTemplate if_false = make_constant("");
    if (action_ && action_->accept_token("else")) {
      if_false = action_->accept_token("if") ? parse_conditional(depth + 1) : parse_sequence(depth);
    }
    if (!action_ || !action_->is_next("end")) throw_failure(ErrorCode::kBadRequest, "the template's 'if' has no 'end'");
    return [condition = std::move(condition), if_true = std::move(if_true), if_false = std::move(if_false)](
               LogLine& line) { return is_true_value(condition(line)) ? if_true(line) : if_false(line); };
  }

  // Returns the text before the next {{action}}, and sets action_ to a lexer over that action, if there is one.
  std::string read_text_and_action() {
    action_.reset();
    const size_t start = remainder_.find("{{");
    std::string text(remainder_.substr(0, start));
    if (start == std::string_view::npos) return text;
    const size_t end = remainder_.find("}}", start);
    if (end == std::string_view::npos) throw_failure(ErrorCode::kBadRequest, "the template has an unclosed action");
    std::string_view action = remainder_.substr(start + 2, end - start - 2);
    remainder_.remove_prefix(end + 2);
    if (action.starts_with("- ")) {
      action.remove_prefix(1);
      absl::StripTrailingAsciiWhitespace(&text);
    }
    if (action.ends_with(" -")) {
      action.remove_suffix(1);
      while (!remainder_.empty() && absl::ascii_isspace(remainder_[0])) remainder_.remove_prefix(1);
    }
    action_.emplace(action);
    return text;
  }

  std::string_view remainder_;
  std::optional<Lexer> action_;
};

}  // namespace

LineTemplate compile_template(std::string_view source) {
  Result<LineTemplate> result = capture_failure([&] { return TemplateParser(source).parse_template(); });
  if (!result) throw_failure(result.get_error().code, "in the template `{}`: {}", source, result.get_error().message);
  return *std::move(result);
}

}  // namespace wintrail
