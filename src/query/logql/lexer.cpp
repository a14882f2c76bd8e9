#include "query/logql/lexer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "common/go_string.h"
#include "common/result.h"
#include "common/utf8.h"

namespace wintrail::logql {
namespace {

// Names may have letters of any script. U+0080 to U+00BF and U+2000 to U+2FFF are spaces, quotes and symbols instead.
bool is_name_character(char character) {
  if (!absl::ascii_isascii(character)) return character != '\xc2' && character != '\xe2';
  return absl::ascii_isalnum(character) || character == '_' || character == '.';
}

}  // namespace

Lexer::Lexer(std::string_view source) : source_(source) {
  if (source.starts_with(kByteOrderMark)) offset_ = kByteOrderMark.size();
  scan_token();
}

Token Lexer::take_token() {
  Token token = std::move(token_);
  scan_token();
  return token;
}

bool Lexer::is_next(std::string_view text) const {
  return (token_.kind == Token::Kind::kSymbol || token_.kind == Token::Kind::kIdentifier) &&
         absl::EqualsIgnoreCase(token_.text, {text.data(), text.size()});
}

bool Lexer::accept_token(std::string_view text) {
  if (!is_next(text)) return false;
  scan_token();
  return true;
}

void Lexer::expect_token(std::string_view text) {
  if (!accept_token(text)) throw_unexpected(fmt::format("'{}'", text));
}

std::string Lexer::expect_kind(Token::Kind kind, std::string_view description) {
  if (token_.kind != kind) throw_unexpected(description);
  return take_token().text;
}

void Lexer::throw_unexpected(std::string_view expected) const {
  const std::string found = token_.kind == Token::Kind::kEnd
                                ? "the end of the query"
                                : fmt::format("'{}'", source_.substr(token_.offset, offset_ - token_.offset));
  throw_syntax_error(token_.offset, fmt::format("expected {}, found {}", expected, found));
}

void Lexer::throw_syntax_error(size_t offset, std::string_view problem) const {
  const std::string_view prefix = source_.substr(0, offset);
  const size_t line_offset = prefix.rfind('\n') + 1;
  throw_failure(ErrorCode::kBadRequest, "parse error at line {}, column {}: {}", std::ranges::count(prefix, '\n') + 1,
                offset - line_offset + 1, problem);
}

void Lexer::skip_spaces_and_comments() {
  while (offset_ < source_.size()) {
    const std::string_view remainder = source_.substr(offset_);
    if (remainder.starts_with('#') || remainder.starts_with("//")) {
      offset_ = std::min(source_.find('\n', offset_), source_.size());
    } else if (remainder.starts_with("/*")) {
      const size_t length = remainder.find("*/", 2);
      if (length == std::string_view::npos) throw_syntax_error(offset_, "the comment has no closing */");
      offset_ += length + 2;
    } else if (absl::ascii_isspace(source_[offset_])) {
      ++offset_;
    } else {
      return;
    }
  }
}

void Lexer::scan_token() {
  skip_spaces_and_comments();
  token_ = Token{.offset = offset_};
  if (offset_ == source_.size()) return;
  const char first = source_[offset_];
  if (first == '"' || first == '`') return scan_string();
  if (absl::ascii_isdigit(first) || first == '.') return scan_quantity();
  if (!is_name_character(first)) return scan_symbol();
  token_.kind = Token::Kind::kIdentifier;
  while (offset_ < source_.size() && is_name_character(source_[offset_])) token_.text.push_back(source_[offset_++]);
  if (!is_valid_utf8(token_.text)) throw_syntax_error(token_.offset, "the name is not valid UTF-8");
}

void Lexer::scan_string() {
  const char quote = source_[offset_++];
  const size_t start = offset_;
  while (offset_ < source_.size() && source_[offset_] != quote) {
    offset_ += quote == '"' && source_[offset_] == '\\' ? 2 : 1;
  }
  if (offset_ >= source_.size()) throw_syntax_error(token_.offset, "the string has no closing quote");
  const std::string body(source_.substr(start, offset_++ - start));
  token_.kind = Token::Kind::kString;
  if (quote == '`') {
    token_.text = body;
    return;
  }
  Result<std::string> text = unescape_go_string(body);
  if (!text) {
    throw_syntax_error(start, text.get_error().message + " (double the backslash, or quote the string with backticks)");
  }
  token_.text = *std::move(text);
}

void Lexer::scan_quantity() {
  token_.kind = Token::Kind::kQuantity;
  for (; offset_ < source_.size(); ++offset_) {
    const char character = source_[offset_];
    const bool is_exponent_sign =
        (character == '+' || character == '-') && absl::ascii_tolower(token_.text.back()) == 'e';
    if (!is_name_character(character) && absl::ascii_isascii(character) && !is_exponent_sign) break;
    token_.text.push_back(character);
  }
}

void Lexer::scan_symbol() {
  // Longer symbols precede their prefixes.
  static constexpr std::string_view kSymbols[] = {"--strict", "--keep-empty",
                                                  "|=",       "|~",
                                                  "|>",       "!=",
                                                  "!~",       "!>",
                                                  "=~",       "==",
                                                  "<=",       ">=",
                                                  "|",        "=",
                                                  "<",        ">",
                                                  "{",        "}",
                                                  "(",        ")",
                                                  "[",        "]",
                                                  ",",        "+",
                                                  "-",        "*",
                                                  "/",        "%",
                                                  "^"};
  for (const std::string_view symbol : kSymbols) {
    if (!source_.substr(offset_).starts_with(symbol)) continue;
    token_.kind = Token::Kind::kSymbol;
    token_.text = symbol;
    offset_ += symbol.size();
    return;
  }
  for (const std::string_view quote : {"'", "\u2018", "\u201c", "\u201d", "\u201e"}) {
    if (!source_.substr(offset_).starts_with(quote)) continue;
    throw_syntax_error(offset_, fmt::format("strings are quoted with \" or `, not with {}", quote));
  }
  throw_syntax_error(offset_,
                     fmt::format("unexpected character '{}'", absl::CHexEscape(std::string(1, source_[offset_]))));
}

}  // namespace wintrail::logql
