// Compiled label filters and line filters. They are immutable, so threads may share them.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "part/id_substring.h"
#include "query/logql/ast.h"
#include "query/pipeline/address_range.h"
#include "query/pipeline/line_pattern.h"
#include "query/pipeline/log_line.h"
#include "query/pipeline/regex_analysis.h"

namespace re2 {
class RE2;
}  // namespace re2

namespace wintrail {

// Compiles the regular expressions of one query, and bounds their number and memory.
class RegexCompiler {
 public:
  static constexpr int kMaxRegexCount = 64;

  // Throws Failure with kBadRequest or kLimitExceeded.
  std::shared_ptr<const re2::RE2> compile_regex(const std::string& expression, bool dot_matches_newline);

  // The most memory that the expressions so far can take, apart from the first few.
  uint64_t get_charged_bytes() const { return charged_bytes_; }

 private:
  int regex_count_ = 0;
  int instruction_count_ = 0;
  uint64_t charged_bytes_ = 0;
};

// A row that passes a filter contains every token of at least one element. Empty if nothing is known.
using IdTokenSets = std::vector<std::vector<std::string>>;

class LabelPredicate {
 public:
  LabelPredicate(const logql::LabelFilter& filter, RegexCompiler& compiler);

  bool is_leaf() const { return operands_.empty(); }
  bool is_conjunction() const { return kind_ == logql::LabelFilter::Kind::kAnd; }
  const std::vector<LabelPredicate>& get_operands() const { return operands_; }

  // For a leaf.
  const std::string& get_name() const { return name_; }
  logql::LabelFilter::Kind get_kind() const { return kind_; }
  // The dialect in which the name resolves. In a selector, `service` selects a service through either API.
  logql::Dialect get_dialect() const { return name_dialect_; }
  // For a stored value, which is absent if it is empty, on a line without __error__.
  bool matches_value(std::string_view value) const;
  // For kNumber, kDuration and kBytes.
  bool matches_number(double number) const { return logql::compare_numbers(number, comparison_, number_); }
  // True if the filter passes the stored `value` because it cannot convert it, and sets __error__.
  bool is_invalid_value(std::string_view value) const;
  // For a leaf: true for filters such as `=~ ".+"` and `!= ""`.
  bool accepts_every_nonempty_value() const;
  // For a leaf: all the values that match, sorted, if the filter lists them.
  const std::vector<std::string>* find_accepted_values() const;

  // Sets __error__ where Loki does.
  bool matches_line(LogLine& line) const;
  bool may_set_error() const;
  // True if the result depends on whether the line has an error.
  bool reads_error() const;

  // `get_value` maps a label name to its stored value.
  template <class Lookup>
  bool matches_labels(const Lookup& get_value) const {
    if (is_leaf()) return matches_value(get_value(name_));
    const auto matches = [&](const LabelPredicate& operand) { return operand.matches_labels(get_value); };
    return is_conjunction() ? std::ranges::all_of(operands_, matches) : std::ranges::any_of(operands_, matches);
  }

  // True if the source of every label that the predicate reads is in [first, last].
  bool reads_only(LabelSource first, LabelSource last) const;
  IdTokenSets find_id_token_sets() const;

 private:
  void compile_text_match(const logql::LabelFilter& filter, RegexCompiler& compiler);
  bool is_negated() const;
  bool matches_quantity(LogLine& line, std::string_view value) const;

  logql::LabelFilter::Kind kind_;
  std::string name_;
  logql::Comparison comparison_;
  double number_;
  logql::Dialect name_dialect_;
  bool passes_invalid_values_ = false;
  std::optional<AddressRange> address_range_;
  // A text matches if it matches regex_, or without one if it is in values_, or without those if it is long enough.
  std::shared_ptr<const re2::RE2> regex_;
  std::vector<std::string> values_;
  size_t min_length_ = 0;
  std::vector<LabelPredicate> operands_;
};

class MessagePredicate {
 public:
  MessagePredicate(const logql::LineFilter& filter, RegexCompiler& compiler);

  bool matches_line(const LogLine& line) const;
  // Only if not searches_fields().
  bool matches_message(std::string_view message) const { return is_found_in(message) != is_negated_; }
  // True if the filter looks in the message, unless that is derived, and in the value of each stored field.
  bool searches_fields() const { return searches_fields_; }
  bool searches_service_and_level() const { return searches_service_and_level_; }

  // The rest describes the filter without its negation.
  bool is_negated() const { return is_negated_; }
  bool is_found_in(std::string_view text) const;
  // For a stored service or level.
  bool is_found_in_built_in(std::string_view value) const {
    return searches_service_and_level_ && !value.empty() && is_found_in(value);
  }
  // A match contains one of these. Empty if nothing is known.
  const std::vector<RequiredLiteral>& get_substrings() const { return substrings_; }
  // Returns the regular expression that alone decides is_found_in, or null.
  const re2::RE2* find_only_regex() const {
    const bool is_alone = regexes_.size() == 1 && plain_texts_.empty() && patterns_.empty() && address_ranges_.empty();
    return is_alone ? regexes_[0].get() : nullptr;
  }
  bool has_only_address_ranges() const {
    return !address_ranges_.empty() && regexes_.empty() && plain_texts_.empty() && patterns_.empty();
  }
  // True if containing one of the substrings is also sufficient.
  bool is_substring_search() const { return is_substring_search_; }
  const IdTokenSets& get_id_token_sets() const { return id_token_sets_; }
  // A matching message contains the text of one of these. Empty if nothing is known.
  const std::vector<IdSubstring>& get_id_substrings() const { return id_substrings_; }
  // True if a row that has_id_after_escape may match without those tokens.
  bool may_id_follow_escape() const { return searches_fields_ && !id_token_sets_.empty() && !is_substring_search_; }

 private:
  bool is_negated_;
  bool searches_fields_;
  bool searches_service_and_level_;
  std::optional<std::string> field_path_;
  bool is_substring_search_ = true;
  bool names_unicode_escape_ = false;  // So it must also see such escapes as they are stored.
  // The expression takes a backslash in a logfmt value for an escape, so it is also given EscapeScope::kAmbiguous.
  bool accepts_ambiguous_escapes_ = false;
  std::vector<RequiredLiteral> substrings_;
  std::vector<std::string> plain_texts_;
  std::vector<std::shared_ptr<const re2::RE2>> regexes_;
  std::vector<LinePattern> patterns_;
  std::vector<AddressRange> address_ranges_;
  IdTokenSets id_token_sets_;
  std::vector<IdSubstring> id_substrings_;
};

}  // namespace wintrail
