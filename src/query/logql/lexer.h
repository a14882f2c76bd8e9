#pragma once

#include <string>
#include <string_view>

namespace wintrail::logql {

struct Token {
  enum class Kind : uint8_t {
    kEnd,
    kIdentifier,
    kString,
    kQuantity,  // A number, a duration or a byte size.
    kSymbol,    // Punctuation, an operator, or a flag such as --strict.
  };

  Kind kind = Kind::kEnd;
  std::string text;  // Unescaped, for a string.
  size_t offset = 0;
};

// Splits a query into tokens, with one token of lookahead. Every method throws Failure(kBadRequest) on a syntax error.
class Lexer {
 public:
  // `source` must outlive the lexer.
  explicit Lexer(std::string_view source);

  const Token& peek_token() const { return token_; }
  size_t get_token_end_offset() const { return offset_; }
  Token take_token();
  // True if the next token is this symbol or keyword. Keywords are case-insensitive.
  bool is_next(std::string_view text) const;
  bool accept_token(std::string_view text);
  void expect_token(std::string_view text);
  // `description` names the token in the error message.
  std::string expect_kind(Token::Kind kind, std::string_view description);

  // Returns the source from `offset` up to the next token.
  std::string_view get_source_since(size_t offset) const { return source_.substr(offset, token_.offset - offset); }

  [[noreturn]] void throw_unexpected(std::string_view expected) const;
  [[noreturn]] void throw_syntax_error(size_t offset, std::string_view problem) const;

 private:
  void skip_spaces_and_comments();
  void scan_token();
  void scan_string();
  void scan_quantity();
  void scan_symbol();

  std::string_view source_;
  size_t offset_ = 0;
  Token token_;
};

}  // namespace wintrail::logql
