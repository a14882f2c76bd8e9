// Finds the literal text that every match of a regular expression contains, so that indexes and substring search can
// narrow the rows before RE2 sees them. The analysis is conservative: syntax that it does not know yields nothing.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace wintrail {

// A colour code, also in an array's JSON text, or the \u escape of a control character there. Each ends in word
// characters, which the id index joins to an id after it. analyze_regex knows this exact text, and so their spellings.
inline constexpr std::string_view kControlSequencePattern =
    R"((?:(?:\x1b|\\u001b)\[(?:(?:[\d;:]*[;:])?(?:[01]?\d?\d|2[0-4]\d|25[0-5])?m|[0-2]?K)|\\u00[01][\da-f]))";

// Matches kControlSequencePattern, or a quoted logfmt value up to a \n, \r or \t. The backslash of the latter may be a
// literal one, as in Account="CORP\nsmith". analyze_regex knows this exact text too.
const std::string& get_control_or_logfmt_escape_pattern();

// Returns every word that a match of those patterns can end with.
std::vector<std::string> list_control_sequence_suffixes();

struct RequiredLiteral {
  std::string text;
  // True if no word continues across that end, because of \b, ^ or $.
  bool starts_at_boundary = false;
  bool ends_at_boundary = false;
  // The text is in lower case, and a match contains it in any ASCII case, or else one of list_non_ascii_forms.
  bool ignores_case = false;
  // The text directly follows a match of one of those patterns.
  bool follows_control_sequence = false;
  // Set by MessagePredicate if every text that contains this one matches.
  bool is_sufficient = false;
};

// RE2 folds case by Unicode, in which `k` also matches U+212A and `s` U+017F. Returns those that `literal` may have.
std::vector<std::string_view> list_non_ascii_forms(const RequiredLiteral& literal);

struct RegexBranch {
  std::vector<RequiredLiteral> literals;
  // The branch is nothing but its one literal, or is empty.
  bool is_plain_text = true;
};

// Returns the top-level alternatives of `expression`, which RE2 has accepted, or none if nothing is known.
std::vector<RegexBranch> analyze_regex(std::string_view expression);

// True if replacing a digit of a text by another cannot change where `expression`, which RE2 has accepted, matches.
bool are_digits_interchangeable(std::string_view expression);

// Estimates the most steps that RE2's NFA takes for one byte: a character class is in one state at a time, however
// large its program. `expression` is one that RE2 has accepted. Returns UINT64_MAX for unknown syntax.
uint64_t estimate_steps_per_byte(std::string_view expression);

// Returns the id tokens that any text containing `literal` is indexed under.
std::vector<std::string> find_required_id_tokens(const RequiredLiteral& literal);

}  // namespace wintrail
