#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/result.h"
#include "query/logql/literals.h"
#include "query/logql/parser.h"
#include "query/template/template_lexer.h"
#include "query/template/template_syntax.h"

namespace wintrail {
namespace {

using Expression = TemplateExpression;
using Statement = TemplateStatement;
using TokenKind = TemplateToken::Kind;

TemplateValue parse_number_literal(const std::string& text) {
  const int64_t integer = convert_to_integer(text);
  if (integer != 0 && text.find('.') == std::string::npos) return integer;
  const std::optional<double> number = logql::parse_number(text);
  if (!number) throw_failure(ErrorCode::kBadRequest, "invalid number '{}'", text);
  return *number == 0 && text.find_first_of(".eE") == std::string::npos ? TemplateValue(integer)
                                                                        : TemplateValue(*number);
}

class TemplateParser {
 public:
  TemplateParser(std::string_view source, bool has_root_value, std::span<const TemplateFunction> extra_functions)
      : tokens_(split_template(source)), extra_functions_(extra_functions) {
    if (has_root_value) scope_.emplace_back("$", declare_variable("."));
  }

  TemplateSyntax parse_whole_template() {
    syntax_.statements = parse_statements();
    if (!is_next(TokenKind::kEnd))
      throw_failure(ErrorCode::kBadRequest, "the template has an 'else' or 'end' without an 'if'");
    return std::move(syntax_);
  }

 private:
  bool is_next(TokenKind kind) const { return tokens_[index_].kind == kind; }
  bool is_next(std::string_view text, size_t distance = 0) const {
    const TemplateToken& token = tokens_[std::min(index_ + distance, tokens_.size() - 1)];
    return (token.kind == TokenKind::kIdentifier || token.kind == TokenKind::kSymbol) && token.text == text;
  }
  template <class Expected>
  bool accept_token(Expected expected) {
    const bool is_accepted = is_next(expected);
    index_ += is_accepted ? 1 : 0;
    return is_accepted;
  }
  [[noreturn]] void throw_unexpected(std::string_view expected) const {
    throw_failure(ErrorCode::kBadRequest, "expected {}, found '{}'", expected, tokens_[index_].text);
  }
  void expect_action_end() {
    if (!accept_token(TokenKind::kActionEnd)) throw_unexpected("'}}'");
  }

  // Pipes and members deepen the tree as parentheses do.
  void increase_depth() {
    if (++depth_ > logql::kMaxNestingDepth) {
      throw_failure(ErrorCode::kLimitExceeded, "the template nests deeper than {} levels", logql::kMaxNestingDepth);
    }
  }
  auto save_depth() {
    return absl::Cleanup([this, depth = depth_] { depth_ = depth; });
  }

  size_t declare_variable(const std::string& name) {
    return scope_.emplace_back(name, syntax_.variable_count++).second;
  }
  std::optional<size_t> find_variable(std::string_view name) const {
    const auto entry =
        std::find_if(scope_.rbegin(), scope_.rend(), [&](const auto& declared) { return declared.first == name; });
    if (entry != scope_.rend()) return entry->second;
    // Undeclared, these two are the labels.
    if (name != "." && name != "$") throw_failure(ErrorCode::kBadRequest, "undefined variable '{}'", name);
    return std::nullopt;
  }

  // Stops at `else`, `end` or the end of the template.
  std::vector<Statement> parse_statements() {
    std::vector<Statement> statements;
    while (!is_next(TokenKind::kEnd) && !is_next("else") && !is_next("end")) statements.push_back(parse_statement());
    return statements;
  }

  Statement parse_statement() {
    if (is_next(TokenKind::kText)) return {.expression = {.value = tokens_[index_++].text}};
    if (is_next("if") || is_next("with") || is_next("range")) return parse_block();
    Statement statement;
    if (loop_depth_ > 0 && (is_next("break") || is_next("continue"))) {
      statement.kind = tokens_[index_++].text == "break" ? Statement::Kind::kBreak : Statement::Kind::kContinue;
    } else {
      parse_assignment(statement);
      if (!statement.variables.empty()) statement.kind = Statement::Kind::kAssign;
    }
    expect_action_end();
    return statement;
  }

  // Parses a pipeline, with the variables that take its value, if there are any.
  void parse_assignment(Statement& statement) {
    std::string key_name;
    if (statement.kind == Statement::Kind::kRange && is_next(TokenKind::kVariable) && is_next(",", 1)) {
      key_name = tokens_[std::exchange(index_, index_ + 2)].text;
    }
    const bool is_declaration = is_next(":=", 1);
    std::string name;
    if (is_next(TokenKind::kVariable) && (is_declaration || is_next("=", 1)))
      name = tokens_[std::exchange(index_, index_ + 2)].text;
    statement.expression = parse_pipeline();
    if (!key_name.empty()) statement.key_variable = declare_variable(key_name);
    if (name.empty()) return;
    const std::optional<size_t> existing = is_declaration ? std::nullopt : find_variable(name);
    statement.variables.push_back(existing ? *existing : declare_variable(name));
  }

  Statement parse_block() {
    const auto saved_depth = save_depth();
    const absl::Cleanup restore_scope = [this, size = scope_.size()] { scope_.resize(size); };
    increase_depth();
    const std::string& keyword = tokens_[index_++].text;
    const int loop_count = keyword == "range" ? 1 : 0;
    Statement statement{.kind = loop_count > 0 ? Statement::Kind::kRange : Statement::Kind::kIf};
    parse_assignment(statement);
    expect_action_end();
    const size_t else_scope_size = scope_.size();
    if (keyword != "if") statement.variables.push_back(declare_variable("."));
    loop_depth_ += loop_count;
    statement.body = parse_statements();
    loop_depth_ -= loop_count;
    scope_.resize(else_scope_size);
    if (accept_token("else")) {
      if (is_next("if") || is_next("with")) {
        statement.else_body.push_back(parse_block());
        return statement;
      }
      expect_action_end();
      statement.else_body = parse_statements();
    }
    if (!accept_token("end")) throw_failure(ErrorCode::kBadRequest, "the template's '{}' has no 'end'", keyword);
    expect_action_end();
    return statement;
  }

  bool is_argument_next() const {
    const bool is_attached_member = is_next(TokenKind::kMember) && !tokens_[index_].follows_space;
    return !is_attached_member && !is_next(TokenKind::kActionEnd) && !is_next("|") && !is_next(")");
  }

  Expression parse_pipeline() {
    const auto saved_depth = save_depth();
    increase_depth();
    const bool is_call = is_next(TokenKind::kIdentifier) && !is_next("true") && !is_next("false") && !is_next("nil");
    Expression value = is_call ? parse_call(/*takes_arguments=*/true, std::nullopt) : parse_operand();
    if (value.kind == Expression::Kind::kMember && is_argument_next()) {
      // A method with an argument is a function whose name starts with a dot.
      value.kind = Expression::Kind::kCall;
      value.function = &get_template_function("." + convert_to_text(value.value));
      value.operands.push_back(parse_operand());
    }
    while (accept_token("|")) {
      increase_depth();
      value = parse_call(/*takes_arguments=*/true, std::move(value));
    }
    return value;
  }

  Expression parse_call(bool takes_arguments, std::optional<Expression> piped_value) {
    if (!is_next(TokenKind::kIdentifier)) throw_unexpected("a function");
    const std::string& name = tokens_[index_++].text;
    const auto extra = std::ranges::find(extra_functions_, name, &TemplateFunction::name);
    const TemplateFunction& function = extra != extra_functions_.end() ? *extra : get_template_function(name);
    syntax_.reads_clock |= function.name == "now";
    syntax_.reads_line |= function.name == "__line__" || function.name == "__timestamp__";
    Expression call{.kind = Expression::Kind::kCall, .function = &function};
    while (takes_arguments && is_argument_next()) call.operands.push_back(parse_operand());
    if (piped_value) call.operands.push_back(*std::move(piped_value));
    const size_t count = call.operands.size();
    if (count < function.min_argument_count || count > function.max_argument_count) {
      throw_failure(ErrorCode::kBadRequest, "the template function '{}' takes {} arguments, not {}", function.name,
                    std::clamp(count, function.min_argument_count, function.max_argument_count), count);
    }
    return select_members(std::move(call), parse_member_names());
  }

  Expression parse_operand() {
    if (is_next(TokenKind::kString)) return {.value = tokens_[index_++].text};
    if (is_next(TokenKind::kNumber)) return {.value = parse_number_literal(tokens_[index_++].text)};
    if (is_next("true") || is_next("false")) return {.value = tokens_[index_++].text == "true"};
    if (accept_token("nil")) return {};
    if (is_next(TokenKind::kIdentifier)) return parse_call(/*takes_arguments=*/false, std::nullopt);
    if (accept_token("(")) {
      Expression value = parse_pipeline();
      if (!accept_token(")")) throw_unexpected("')'");
      return select_members(std::move(value), parse_member_names());
    }
    if (!is_next(TokenKind::kVariable) && !is_next(TokenKind::kMember)) throw_unexpected("a value in the template");
    const std::string& first = tokens_[index_++].text;
    std::vector<std::string> names = parse_member_names();
    if (first[0] == '.' && first.size() > 1) names.insert(names.begin(), first.substr(1));
    if (const std::optional<size_t> variable = find_variable(first[0] == '.' ? "." : first)) {
      return select_members({.kind = Expression::Kind::kVariable, .variable = *variable}, names);
    }
    syntax_.reads_all_labels |= names.empty();
    if (names.empty()) return {.kind = Expression::Kind::kAllLabels};
    // Like any label name, .http.status is another spelling of .http_status.
    const std::string name = logql::sanitize_label_name(fmt::to_string(fmt::join(names, "_")));
    return {.kind = Expression::Kind::kLabel, .value = syntax_.label_names.emplace_back(name)};
  }

  std::vector<std::string> parse_member_names() {
    std::vector<std::string> names;
    while (is_next(TokenKind::kMember) && !tokens_[index_].follows_space)
      names.push_back(tokens_[index_++].text.substr(1));
    return names;
  }

  Expression select_members(Expression value, const std::vector<std::string>& names) {
    const auto saved_depth = save_depth();
    for (const std::string& name : names) {
      increase_depth();
      Expression member{.kind = Expression::Kind::kMember, .value = name};
      member.operands.push_back(std::move(value));
      value = std::move(member);
    }
    return value;
  }

  std::vector<TemplateToken> tokens_;
  std::span<const TemplateFunction> extra_functions_;
  size_t index_ = 0;
  int depth_ = 0;
  int loop_depth_ = 0;
  std::vector<std::pair<std::string, size_t>> scope_;  // The visible variables and their numbers, innermost last.
  TemplateSyntax syntax_;
};

}  // namespace

TemplateSyntax parse_template(std::string_view source, bool has_root_value,
                              std::span<const TemplateFunction> extra_functions) {
  return TemplateParser(source, has_root_value, extra_functions).parse_whole_template();
}

}  // namespace wintrail
