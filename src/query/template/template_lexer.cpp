#include "query/template/template_lexer.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include "common/go_string.h"

namespace wintrail {
namespace {

using Kind = TemplateToken::Kind;

TemplateToken consume_token(re2::StringPiece& source) {
  struct Rule {
    Kind kind;
    re2::LazyRE2 regex;
  };
  static const Rule kRules[] = {{Kind::kActionEnd, {R"((\s+-\}\}\s*|\s*\}\}))"}},
                                {Kind::kString, {R"(\s*("(?:[^"\\\n]|\\.)*"|`[^`]*`))"}},
                                {Kind::kNumber, {R"(\s*([+-]?\.?\d(?:[eE][+-]|[\w.])*))"}},
                                {Kind::kMember, {R"(\s*(\.(?:\w|[^\x00-\x7f])*))"}},
                                {Kind::kVariable, {R"(\s*(\$\w*))"}},
                                {Kind::kIdentifier, {R"(\s*(\w+))"}},
                                {Kind::kSymbol, {R"(\s*(:=|[=|(),]))"}}};
  TemplateToken token{.follows_space = !source.empty() && absl::ascii_isspace(source[0])};
  for (const Rule& rule : kRules) {
    if (!RE2::Consume(&source, *rule.regex, &token.text)) continue;
    token.kind = rule.kind;
    if (token.kind == Kind::kString) {
      const std::string content = token.text.substr(1, token.text.size() - 2);
      token.text = token.text[0] == '`' ? content : *unescape_go_string(content);
    }
    return token;
  }
  if (static const re2::LazyRE2 kQuote = {R"(\s*')"}; RE2::Consume(&source, *kQuote)) {
    throw_failure(ErrorCode::kUnsupported, "a character constant is not supported; use a string in double quotes");
  }
  if (source.find("}}") == re2::StringPiece::npos)
    throw_failure(ErrorCode::kBadRequest, "the template has an unclosed action");
  throw_failure(ErrorCode::kBadRequest, "unexpected `{}`", std::string(source.substr(0, source.find("}}"))));
}

}  // namespace

std::vector<TemplateToken> split_template(std::string_view source) {
  static const re2::LazyRE2 kComment = {R"((?s)\s*/\*.*?\*/(?:\s+-\}\}\s*|\}\}))"};
  std::vector<TemplateToken> tokens;
  for (re2::StringPiece remainder(source.data(), source.size()); !remainder.empty();) {
    std::string text(remainder.substr(0, remainder.find("{{")));
    const bool has_action = text.size() < remainder.size();
    remainder.remove_prefix(text.size() + (has_action ? 2 : 0));
    if (remainder.size() > 1 && remainder[0] == '-' && absl::ascii_isspace(remainder[1])) {
      remainder.remove_prefix(1);
      absl::StripTrailingAsciiWhitespace(&text);
    }
    if (!text.empty()) tokens.push_back({Kind::kText, std::move(text)});
    if (!has_action || RE2::Consume(&remainder, *kComment)) continue;
    while (tokens.emplace_back(consume_token(remainder)).kind != Kind::kActionEnd) {
    }
  }
  tokens.emplace_back();
  return tokens;
}

}  // namespace wintrail
