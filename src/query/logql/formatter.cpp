#include "query/logql/formatter.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>
#include <vector>

#include "query/logql/lexer.h"
#include "query/logql/parser.h"

namespace wintrail::logql {
namespace {

constexpr size_t kMaxLineBytes = 100;

bool is_one_of(const Token& token, std::initializer_list<std::string_view> texts) {
  return token.kind != Token::Kind::kString && std::ranges::count(texts, absl::AsciiStrToLower(token.text)) > 0;
}

// The text of each token is as it was written.
std::vector<Token> split_tokens(std::string_view query) {
  std::vector<Token> tokens;
  for (Lexer lexer(query); lexer.peek_token().kind != Token::Kind::kEnd;) {
    const size_t end_offset = lexer.get_token_end_offset();
    Token& token = tokens.emplace_back(lexer.take_token());
    token.text = query.substr(token.offset, end_offset - token.offset);
  }
  return tokens;
}

// True if the token at `index` compares or assigns the label before it. After a stage's keyword, it is a line filter.
bool is_label_operator(std::span<const Token> tokens, size_t index) {
  return index > 0 && is_one_of(tokens[index], {"=", "!=", "=~", "!~", "==", "<", "<=", ">", ">="}) &&
         tokens[index - 1].kind == Token::Kind::kIdentifier &&
         !is_one_of(tokens[index - 1], {"json", "logfmt", "unpack", "decolorize"});
}

bool starts_stage(std::span<const Token> tokens, size_t index) {
  if (is_one_of(tokens[index], {"|", "|=", "|~", "|>", "!>"})) return true;
  return is_one_of(tokens[index], {"!=", "!~"}) && !is_label_operator(tokens, index) && index + 1 < tokens.size() &&
         tokens[index + 1].kind == Token::Kind::kString;
}

bool needs_space_before(std::span<const Token> tokens, size_t index) {
  const Token& previous = tokens[index - 1];
  const Token& token = tokens[index];
  if (is_one_of(previous, {"(", "[", "{"}) || is_one_of(token, {")", "]", "}", ","})) return false;
  if (is_label_operator(tokens, index) || is_label_operator(tokens, index - 1)) return false;
  if (is_one_of(token, {"["})) return !is_one_of(previous, {"}"});
  if (is_one_of(previous, {"-", "+"})) {
    const bool is_sign = index == 1 || is_one_of(tokens[index - 2], {"offset", "bool"}) ||
                         (tokens[index - 2].kind == Token::Kind::kSymbol && !is_one_of(tokens[index - 2], {")"}));
    return !is_sign || token.kind != Token::Kind::kQuantity;
  }
  const bool is_call = is_one_of(token, {"("}) && previous.kind == Token::Kind::kIdentifier;
  return !is_call || is_one_of(previous, {"by", "without", "and", "or", "unless", "bool", "on", "ignoring",
                                          "group_left", "group_right"});
}

std::string join_tokens(std::span<const Token> tokens, bool breaks_stages) {
  std::string text;
  bool is_in_selector = false;
  for (size_t index = 0; index < tokens.size(); ++index) {
    if (is_one_of(tokens[index], {"{", "}"})) is_in_selector = tokens[index].text == "{";
    if (breaks_stages && !is_in_selector && starts_stage(tokens, index)) {
      text += "\n  ";
    } else if (index > 0 && needs_space_before(tokens, index)) {
      text += ' ';
    }
    text += tokens[index].text;
  }
  return text;
}

}  // namespace

std::string format_query(std::string_view query) {
  parse_query(query, Dialect::kLoki);
  const std::vector<Token> tokens = split_tokens(query);
  std::string line = join_tokens(tokens, /*breaks_stages=*/false);
  return line.size() <= kMaxLineBytes ? line : join_tokens(tokens, /*breaks_stages=*/true);
}

}  // namespace wintrail::logql
