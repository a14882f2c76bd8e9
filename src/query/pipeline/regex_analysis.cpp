#include "query/pipeline/regex_analysis.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <utility>

#include "part/id_token.h"

namespace wintrail {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

// Returns the offset after the character class that opens at `offset`, or kNotFound.
size_t skip_class(std::string_view expression, size_t offset) {
  ++offset;
  if (expression.substr(offset).starts_with('^')) ++offset;
  if (expression.substr(offset).starts_with(']')) ++offset;
  for (; offset < expression.size(); ++offset) {
    if (expression[offset] == ']') return offset + 1;
    if (expression.substr(offset).starts_with("[:")) return kNotFound;
    if (expression[offset] == '\\') ++offset;
  }
  return kNotFound;
}

// Returns the offset after the group that opens at `offset`, or kNotFound.
size_t skip_group(std::string_view expression, size_t offset) {
  for (int depth = 0; offset < expression.size();) {
    const char character = expression[offset];
    if (character == '(') ++depth;
    if (character == ')' && --depth == 0) return offset + 1;
    offset = character == '[' ? skip_class(expression, offset) : offset + (character == '\\' ? 2 : 1);
  }
  return kNotFound;
}

class RegexAnalyzer {
 public:
  RegexAnalyzer(std::string_view expression, bool ignores_case)
      : expression_(expression), ignores_case_(ignores_case) {}

  std::vector<RegexBranch> analyze_branches() {
    while (offset_ != expression_.size()) {
      if (!analyze_element() || offset_ > expression_.size()) return {};
    }
    end_literal();
    return std::move(branches_);
  }

 private:
  // Returns false for unknown syntax.
  bool analyze_element() {
    const char character = expression_[offset_];
    switch (character) {
      case '|':
        end_literal();
        branches_.emplace_back();
        ++offset_;
        return true;
      case '(':
        for (const std::string_view pattern :
             {kControlSequencePattern, std::string_view(get_control_or_logfmt_escape_pattern())}) {
          if (!expression_.substr(offset_).starts_with(pattern)) continue;
          skip_operator(offset_ + pattern.size());
          literal_.follows_control_sequence = !ignores_case_ && !is_quantified(offset_);
          return true;
        }
        // Flags such as (?i) change the meaning of what follows the group.
        if (expression_.substr(offset_).starts_with("(?") && !expression_.substr(offset_).starts_with("(?:") &&
            !expression_.substr(offset_).starts_with("(?P<")) {
          return false;
        }
        return skip_operator(skip_group(expression_, offset_));
      case '[':
        return skip_operator(skip_class(expression_, offset_));
      case '{': {
        const size_t end = expression_.find_first_not_of("0123456789,", offset_ + 1);
        return end != kNotFound && expression_[end] == '}' && skip_operator(end + 1);
      }
      case '.':
      case '*':
      case '+':
      case '?':
        return skip_operator(offset_ + 1);
      case '^':
      case '$':
        return add_boundary(offset_ + 1);
      case '\\':
        return offset_ + 1 < expression_.size() && analyze_escape(expression_[offset_ + 1]);
      default:
        return add_character(offset_);
    }
  }

  bool analyze_escape(char escaped) {
    if (escaped == 'b') return add_boundary(offset_ + 2);
    if (std::string_view("dDsSwWBAzntr").find(escaped) != kNotFound) return skip_operator(offset_ + 2);
    return (absl::ascii_ispunct(escaped) || escaped == ' ') && add_character(offset_ + 1);
  }

  bool is_quantified(size_t end) const {
    return end < expression_.size() && std::string_view("*+?{").find(expression_[end]) != kNotFound;
  }

  bool add_character(size_t start) {
    size_t end = start + 1;
    while (end < expression_.size() && (static_cast<uint8_t>(expression_[end]) & 0xc0) == 0x80) ++end;
    if (is_quantified(end)) return skip_operator(end);
    if (ignores_case_) {
      const char lower_case = absl::ascii_tolower(expression_[start]);
      if (!absl::ascii_isascii(lower_case)) return skip_operator(end);
      literal_.ignores_case |= absl::ascii_isalpha(lower_case);
      literal_.text.push_back(lower_case);
    } else {
      literal_.text += expression_.substr(start, end - start);
    }
    offset_ = end;
    return true;
  }

  bool add_boundary(size_t end) {
    const bool is_required = !is_quantified(end);
    literal_.ends_at_boundary = is_required;
    skip_operator(end);
    literal_.starts_at_boundary = is_required;
    return true;
  }

  bool skip_operator(size_t end) {
    end_literal();
    branches_.back().is_plain_text = false;
    offset_ = end;
    return true;
  }

  void end_literal() {
    RequiredLiteral literal = std::exchange(literal_, {});
    if (!literal.text.empty()) branches_.back().literals.push_back(std::move(literal));
  }

  std::string_view expression_;
  bool ignores_case_;
  size_t offset_ = 0;
  RequiredLiteral literal_;
  std::vector<RegexBranch> branches_{1};
};

}  // namespace

const std::string& get_control_or_logfmt_escape_pattern() {
  static const std::string kPattern =
      fmt::format(R"((?:{}|\w="(?:[^"\\]|\\["\\/bfnrtux])*\\[nrt]))", kControlSequencePattern);
  return kPattern;
}

std::vector<std::string> list_control_sequence_suffixes() {
  std::vector<std::string> suffixes = {"m", "K", "0K", "1K", "2K", "n", "r", "t"};
  for (int number = 0; number <= 255; ++number) {
    for (std::string digits = fmt::to_string(number); digits.size() <= 3; digits.insert(0, "0")) {
      suffixes.push_back(digits + 'm');
    }
    if (number < ' ') suffixes.push_back(fmt::format("u{:04x}", number));
  }
  return suffixes;
}

std::vector<std::string_view> list_non_ascii_forms(const RequiredLiteral& literal) {
  std::vector<std::string_view> forms;
  if (literal.ignores_case && literal.text.find('k') != kNotFound) forms.emplace_back("\u212a");
  if (literal.ignores_case && literal.text.find('s') != kNotFound) forms.emplace_back("\u017f");
  return forms;
}

std::vector<RegexBranch> analyze_regex(std::string_view expression) {
  if (expression.find("\\Q") != kNotFound) return {};
  constexpr std::string_view kIgnoreCaseFlag = "(?i)";
  const bool ignores_case = expression.starts_with(kIgnoreCaseFlag);
  if (ignores_case) expression.remove_prefix(kIgnoreCaseFlag.size());
  // Grafana writes a variable with several values as (a|b).
  if (expression.starts_with('(') && !expression.starts_with("(?") && skip_group(expression, 0) == expression.size()) {
    expression = expression.substr(1, expression.size() - 2);
  }
  return RegexAnalyzer(expression, ignores_case).analyze_branches();
}

bool are_digits_interchangeable(std::string_view expression) {
  // A group's name, and a repetition count. RE2 takes any other text in braces literally.
  static const re2::LazyRE2 kSyntax = {R"(\(\?P?<\w+>|\{(?:0|[1-9]\d{0,3})(?:,(?:0|[1-9]\d{0,3})?)?\})"};
  for (size_t offset = 0, class_end = 0; offset < expression.size();) {
    const std::string_view rest = expression.substr(offset);
    re2::StringPiece after_syntax(rest.data(), rest.size());
    if (rest.starts_with("\\x") || rest.starts_with("\\Q")) return false;
    if (rest[0] == '\\') {
      if (rest.size() < 2 || absl::ascii_isdigit(rest[1])) return false;
      offset += 2;
    } else if (offset < class_end && rest.starts_with("0-9") && expression[offset - 1] != '-') {
      offset += 3;
    } else if (offset >= class_end && RE2::Consume(&after_syntax, *kSyntax)) {
      offset = expression.size() - after_syntax.size();
    } else {
      if (offset >= class_end && rest[0] == '[') class_end = skip_class(expression, offset);
      if (class_end == kNotFound || absl::ascii_isdigit(rest[0])) return false;
      ++offset;
    }
  }
  return true;
}

uint64_t estimate_steps_per_byte(std::string_view expression) {
  // A class tries its byte ranges in turn.
  constexpr size_t kBytesPerRange = 3;
  constexpr uint64_t kUnicodeClassStepCount = 8;
  static const re2::LazyRE2 kRepetition = {R"(\{(?:(?:0|[1-9]\d{0,3}),)?(0|[1-9]\d{0,3}),?\})"};
  static const re2::LazyRE2 kEscape = {R"(\\(?:[pPx]\{[^}]*\}|[pP].|x..|[0-7]+|.))"};
  static const re2::LazyRE2 kFlags = {R"(\(\?[a-zA-Z-]*\))"};
  if (expression.find("\\Q") != kNotFound) return UINT64_MAX;
  std::vector<uint64_t> group_totals = {0};
  uint64_t element_steps = 0;  // Of what a repetition would apply to.
  for (re2::StringPiece rest(expression.data(), expression.size()); !rest.empty();) {
    const size_t offset = expression.size() - rest.size();
    const char first = rest[0];
    if (uint64_t count = 0; first == '{' && RE2::Consume(&rest, *kRepetition, &count)) {
      group_totals.back() += (element_steps + 1) * count;
      element_steps += (element_steps + 1) * count;
      if (element_steps > UINT32_MAX) return UINT64_MAX;
      continue;
    }
    if (first == '(' && RE2::Consume(&rest, *kFlags)) continue;
    if (first == '[') {
      const size_t end = skip_class(expression, offset);
      if (end == kNotFound) return UINT64_MAX;
      rest.remove_prefix(end - offset);
    } else if (first != '\\' || !RE2::Consume(&rest, *kEscape)) {
      rest.remove_prefix(1);
    }
    const std::string_view element = expression.substr(offset, expression.size() - rest.size() - offset);
    if (first == '(') {
      group_totals.push_back(2);
    } else if (first == ')' && group_totals.size() > 1) {
      element_steps = group_totals.back();
      group_totals.pop_back();
      group_totals.back() += element_steps;
    } else if (first == '*' || first == '+' || first == '?' || (static_cast<uint8_t>(first) & 0xc0) == 0x80) {
      ++element_steps;
      ++group_totals.back();
    } else {
      const bool is_unicode = element.find("\\p") != kNotFound || element.find("\\P") != kNotFound;
      element_steps = (is_unicode ? kUnicodeClassStepCount : 1) + (first == '.' ? 1 : element.size() / kBytesPerRange);
      group_totals.back() += element_steps;
    }
  }
  return group_totals.size() == 1 ? group_totals[0] : UINT64_MAX;
}

std::vector<std::string> find_required_id_tokens(const RequiredLiteral& literal) {
  if (literal.ignores_case) return {};
  const std::string_view text = literal.text;
  std::vector<std::string> tokens;
  for (const std::string_view token : find_id_tokens(text)) {
    if ((token.begin() != text.begin() || literal.starts_at_boundary) &&
        (token.end() != text.end() || literal.ends_at_boundary)) {
      tokens.emplace_back(token);
    }
  }
  return tokens;
}

}  // namespace wintrail
