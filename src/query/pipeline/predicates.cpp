#include "query/pipeline/predicates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <cstring>
#include <set>

#include "common/result.h"
#include "part/id_token.h"
#include "query/logql/literals.h"
#include "query/pipeline/embedded_escapes.h"
#include "query/pipeline/regex_limits.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using logql::Comparison;
using FilterKind = logql::LabelFilter::Kind;

constexpr int64_t kMaxRegexMemoryBytes = int64_t{2} << 20;
// The expressions after these get memory in proportion to their size, and the query is charged for it.
constexpr int kUnchargedRegexCount = 8;
constexpr int64_t kMinRegexMemoryBytes = int64_t{256} << 10;
constexpr int64_t kRegexBytesPerInstruction = 512;
// Compiling cannot be cancelled, and this many take about a second.
constexpr int kMaxInstructionCount = 1'000'000;

RequiredLiteral get_longest_literal(const RegexBranch& branch) {
  if (branch.literals.empty()) return {};
  return std::ranges::max(branch.literals, {}, [](const RequiredLiteral& literal) { return literal.text.size(); });
}

// Returns the texts of the branches if the expression is nothing but those, byte for byte, and none otherwise.
std::vector<std::string> list_exact_texts(const std::vector<RegexBranch>& branches) {
  std::vector<std::string> texts;
  for (const RegexBranch& branch : branches) {
    RequiredLiteral literal = get_longest_literal(branch);
    if (!branch.is_plain_text || literal.ignores_case) return {};
    texts.push_back(std::move(literal.text));
  }
  return texts;
}

std::vector<std::string> find_branch_id_tokens(const RegexBranch& branch) {
  std::vector<std::string> tokens;
  for (const RequiredLiteral& literal : branch.literals) {
    std::ranges::move(find_required_id_tokens(literal), std::back_inserter(tokens));
  }
  return tokens;
}

std::optional<IdSubstring> find_branch_id_substring(const RegexBranch& branch) {
  for (const RequiredLiteral& literal : branch.literals) {
    if (literal.ignores_case) continue;
    if (std::optional<IdSubstring> substring = find_id_substring(literal.text)) return substring;
  }
  return std::nullopt;
}

// An alternative that requires nothing makes the others useless for narrowing.
void clear_if_any_empty(IdTokenSets& alternatives) {
  if (std::ranges::any_of(alternatives, &std::vector<std::string>::empty)) alternatives.clear();
}

bool may_have_unicode_escape(const RequiredLiteral& literal) {
  return !std::ranges::all_of(literal.text, absl::ascii_isalnum);
}

// Adds the \u escapes of the characters of `substrings`, since a row with one may match once it is decoded.
void add_unicode_escapes(std::vector<RequiredLiteral>& substrings) {
  std::set<std::string> escapes;
  for (const RequiredLiteral& literal : substrings) {
    for (const char character : literal.text) {
      if (!absl::ascii_isascii(character)) return substrings.push_back({"\\u"});
      if (!absl::ascii_isalnum(character)) escapes.insert(fmt::format("\\u{:04x}", int{character}));
    }
  }
  for (const std::string& escape : escapes) substrings.push_back({.text = escape, .ignores_case = true});
}

bool has_escaped_character(const RequiredLiteral& literal) {
  return literal.text.find_first_of(kEscapedCharacters) != std::string::npos;
}

bool has_dotted_path(const Field& field, std::string_view dotted_path) {
  return std::ranges::equal(field.path.substr(is_stream_label(field.path) ? kStreamLabelPrefix.size() : 0), dotted_path,
                            {}, [](char character) { return character == kPathSeparator ? '.' : character; });
}

// Returns the length of what would end a JSON escape if a backslash preceded `word`.
size_t measure_escape(std::string_view word) {
  if (word.starts_with("u000") || word.starts_with("u001")) return std::string_view("u0000").size();
  return kEscapeLetters.find(word[0]) != std::string_view::npos ? 1 : 0;
}

// Adds the token sets of `branch` for a search in the line. That of a row without a message is JSON text, in which an
// escape joins the next word, while the index has the words of the unescaped fields.
void add_line_id_tokens(const RegexBranch& branch, IdTokenSets& sets) {
  std::vector<std::string> certain_tokens;
  IdTokenSets spellings;
  for (const RequiredLiteral& literal : branch.literals) {
    for (const std::string& token : find_required_id_tokens(literal)) {
      const bool may_follow_backslash =
          literal.text.starts_with(token) || literal.text.find('\\' + token) != std::string::npos;
      const std::string word = token.substr(may_follow_backslash ? measure_escape(token) : 0);
      if (word == token) {
        certain_tokens.push_back(token);
      } else if (!find_id_tokens(word).empty()) {
        spellings = {{token}, {word}};
      }
    }
  }
  if (!certain_tokens.empty() || spellings.empty()) spellings = {std::move(certain_tokens)};
  std::ranges::move(spellings, std::back_inserter(sets));
}

// Adds the token sets of `branch` for a search in JSON text, where an escape's letter is indexed with the next word.
void add_escaped_id_tokens(RegexBranch branch, IdTokenSets& sets) {
  std::erase_if(branch.literals, [](const RequiredLiteral& literal) {
    return has_escaped_character(literal) || !std::ranges::all_of(literal.text, absl::ascii_isprint);
  });
  const std::vector<std::string> tokens = find_branch_id_tokens(branch);
  // An escape within such a literal may join any of its tokens.
  std::erase_if(branch.literals, [](const RequiredLiteral& literal) {
    return literal.text.find_first_of(kCommonlyEscapedCharacters) != std::string::npos;
  });
  for (RequiredLiteral& literal : branch.literals) literal.starts_at_boundary = false;
  sets.push_back(find_branch_id_tokens(branch));
  if (!sets.back().empty() || tokens.empty()) return;
  sets.back() = {tokens[0]};
  for (const uint8_t character : kCommonlyEscapedCharacters) {
    sets.push_back({fmt::format("u{:04x}{}", character, tokens[0])});
    std::string upper_case_token = fmt::format("u{:04X}{}", character, tokens[0]);
    if (upper_case_token != sets.back()[0]) sets.push_back({std::move(upper_case_token)});
  }
  for (const char letter : kEscapeLetters.substr(0, kEscapeLetters.find('"'))) sets.push_back({letter + tokens[0]});
}

// Returns the id token that `branch` has directly after a control sequence, if it requires no other.
std::optional<std::string> find_id_after_control_sequence(const RegexBranch& branch) {
  if (branch.literals.size() != 1 || !branch.literals[0].follows_control_sequence) return std::nullopt;
  RequiredLiteral literal = branch.literals[0];
  if (has_escaped_character(literal) || !find_required_id_tokens(literal).empty()) return std::nullopt;
  literal.starts_at_boundary = true;
  const std::vector<std::string> tokens = find_required_id_tokens(literal);
  return tokens.empty() ? std::nullopt : std::optional(tokens[0]);
}

}  // namespace

std::shared_ptr<const RE2> RegexCompiler::compile_regex(const std::string& expression, bool dot_matches_newline) {
  if (++regex_count_ > kMaxRegexCount) {
    throw_failure(ErrorCode::kLimitExceeded, "the query has more than {} regular expressions", kMaxRegexCount);
  }
  check_expression_size(expression);
  RE2::Options options(RE2::Quiet);
  options.set_max_mem(kMaxRegexMemoryBytes);
  options.set_dot_nl(dot_matches_newline);
  auto regex = std::make_shared<const RE2>(expression, options);
  if (regex->error_code() == RE2::ErrorBadPerlOp) {
    // Go also spells a named capture (?<name>...), which RE2 learned only in 2023.
    static const re2::LazyRE2 kNamedCapture = {R"(\(\?(<\w+>))"};
    std::string respelled = expression;
    RE2::GlobalReplace(&respelled, *kNamedCapture, R"((?P\1)");
    regex = std::make_shared<const RE2>(respelled, options);
  }
  if (!regex->ok()) {
    throw_failure(regex->error_code() == RE2::ErrorPatternTooLarge ? ErrorCode::kLimitExceeded : ErrorCode::kBadRequest,
                  "invalid regular expression `{}`: {}", expression, regex->error());
  }
  instruction_count_ += regex->ProgramSize();
  if (instruction_count_ > kMaxInstructionCount) {
    throw_failure(
        ErrorCode::kLimitExceeded,
        "the regular expressions of the query have more than {} instructions; repeat Unicode classes less often",
        kMaxInstructionCount);
  }
  if (regex_count_ <= kUnchargedRegexCount) return regex;
  options.set_max_mem(
      std::clamp(kRegexBytesPerInstruction * regex->ProgramSize(), kMinRegexMemoryBytes, kMaxRegexMemoryBytes));
  charged_bytes_ += options.max_mem();
  // A program that the compiler has simplified may need more memory than its size suggests.
  auto smaller =
      options.max_mem() < kMaxRegexMemoryBytes ? std::make_shared<const RE2>(regex->pattern(), options) : regex;
  if (smaller->ok()) return smaller;
  charged_bytes_ += kMaxRegexMemoryBytes - options.max_mem();
  return regex;
}

LabelPredicate::LabelPredicate(const logql::LabelFilter& filter, RegexCompiler& compiler)
    : kind_(filter.kind),
      name_(filter.name),
      comparison_(filter.comparison),
      number_(filter.number),
      name_dialect_(filter.dialect) {
  for (const logql::LabelFilter& operand : filter.operands) operands_.emplace_back(operand, compiler);
  if (kind_ == FilterKind::kText) compile_text_match(filter, compiler);
  if (kind_ == FilterKind::kAddress) address_range_.emplace(filter.text);
  passes_invalid_values_ =
      filter.dialect == logql::Dialect::kLoki && kind_ >= FilterKind::kNumber && kind_ <= FilterKind::kBytes;
  if (filter.is_in_selector && name_ == kServiceLabel && !matches_value("")) name_dialect_ = logql::Dialect::kNative;
}

void LabelPredicate::compile_text_match(const logql::LabelFilter& filter, RegexCompiler& compiler) {
  const std::string& text = filter.text;
  if (comparison_ == Comparison::kEqual || comparison_ == Comparison::kNotEqual) {
    values_ = {text};
  } else if (text == ".*" || text == ".+") {
    min_length_ = text == ".+" ? 1 : 0;
  } else {
    regex_ = compiler.compile_regex(text, filter.dot_matches_newline);
    values_ = list_exact_texts(analyze_regex(text));
    if (!values_.empty()) regex_.reset();
    std::ranges::sort(values_);
    values_.erase(std::unique(values_.begin(), values_.end()), values_.end());
  }
}

bool LabelPredicate::is_negated() const {
  return comparison_ == Comparison::kNotEqual || comparison_ == Comparison::kNotRegex;
}

bool LabelPredicate::accepts_every_nonempty_value() const {
  if (kind_ != FilterKind::kText || regex_) return false;
  return is_negated() ? values_.size() == 1 && values_[0].empty() : values_.empty();
}

bool LabelPredicate::matches_value(std::string_view value) const {
  if (kind_ == FilterKind::kText) {
    if (regex_) return match_regex(*regex_, value, RE2::ANCHOR_BOTH) != is_negated();
    if (values_.size() == 1) return (values_[0] == value) != is_negated();
    if (values_.empty()) return (value.size() >= min_length_) != is_negated();
    return std::binary_search(values_.begin(), values_.end(), value) != is_negated();
  }
  if (value.empty()) return false;
  if (address_range_) return address_range_->occurs_in(value) != is_negated();
  const std::optional<double> number = logql::parse_label_value(kind_, value);
  return number ? matches_number(*number) : passes_invalid_values_;
}

bool LabelPredicate::is_invalid_value(std::string_view value) const {
  return passes_invalid_values_ && !value.empty() && !logql::parse_label_value(kind_, value);
}

bool LabelPredicate::may_set_error() const {
  return passes_invalid_values_ || std::ranges::any_of(operands_, &LabelPredicate::may_set_error);
}

bool LabelPredicate::reads_error() const {
  return (address_range_ && name_dialect_ == logql::Dialect::kLoki) || name_ == kErrorLabel ||
         name_ == kErrorDetailsLabel || std::ranges::any_of(operands_, &LabelPredicate::reads_error);
}

bool LabelPredicate::matches_quantity(LogLine& line, std::string_view value) const {
  WorkGuard::count_work(value.size());
  if (const std::optional<double> number = logql::parse_label_value(kind_, value)) return matches_number(*number);
  if (!passes_invalid_values_ || name_ == kErrorLabel || name_ == kErrorDetailsLabel) return false;
  if (line.get_error().empty()) line.set_conversion_error("LabelFilterErr", kind_, value);
  return true;
}

bool LabelPredicate::matches_line(LogLine& line) const {
  const auto matches = [&](const LabelPredicate& operand) { return operand.matches_line(line); };
  // As in Loki, `and` runs all its operands, so each of them may set the error.
  if (is_conjunction()) return std::ranges::count_if(operands_, matches) == std::ssize(operands_);
  if (!is_leaf()) return std::ranges::any_of(operands_, matches);
  std::optional<std::string_view> value =
      kind_ == FilterKind::kText || address_range_ ? line.find_label_value(name_) : line.find_quantity_text(name_);
  if (!value && name_dialect_ != line.get_dialect() && name_ == kServiceLabel) value = line.get_service();
  if (kind_ == FilterKind::kText) return matches_value(value.value_or(""));
  if (!address_range_) return value && matches_quantity(line, *value);
  if (name_dialect_ == logql::Dialect::kLoki && !line.get_error().empty()) return true;
  return value && address_range_->occurs_in(*value) != is_negated();
}

const std::vector<std::string>* LabelPredicate::find_accepted_values() const {
  return values_.empty() || is_negated() ? nullptr : &values_;
}

bool LabelPredicate::reads_only(LabelSource first, LabelSource last) const {
  if (is_leaf()) return get_label_source(name_) >= first && get_label_source(name_) <= last;
  return std::ranges::all_of(operands_, [&](const LabelPredicate& operand) { return operand.reads_only(first, last); });
}

IdTokenSets LabelPredicate::find_id_token_sets() const {
  IdTokenSets sets;
  for (const LabelPredicate& operand : operands_) {
    IdTokenSets operand_sets = operand.find_id_token_sets();
    if (is_conjunction() != operand_sets.empty()) return operand_sets;
    std::ranges::move(operand_sets, std::back_inserter(sets));
  }
  if (find_accepted_values() != nullptr && reads_only(LabelSource::kField, LabelSource::kMessage)) {
    for (const std::string& value : values_) sets.push_back(find_required_id_tokens({value, true, true}));
  }
  clear_if_any_empty(sets);
  return sets;
}

MessagePredicate::MessagePredicate(const logql::LineFilter& filter, RegexCompiler& compiler)
    : is_negated_(filter.is_negated),
      searches_fields_(filter.searches_fields),
      searches_service_and_level_(filter.searches_service_and_level),
      field_path_(filter.field_path),
      address_ranges_(filter.address_ranges.begin(), filter.address_ranges.end()) {
  std::set<std::string_view> non_ascii_forms;
  bool has_id_substrings = !searches_fields_ && address_ranges_.empty();
  for (const std::string& alternative : filter.alternatives) {
    std::vector<RegexBranch> branches;
    if (filter.kind == logql::LineFilter::Kind::kSubstring) {
      branches.push_back({.literals = {{alternative}}});
    } else if (filter.kind == logql::LineFilter::Kind::kPattern) {
      branches.push_back({.is_plain_text = false});
      for (const std::string_view text : patterns_.emplace_back(alternative).list_literals())
        branches[0].literals.push_back({std::string(text)});
    } else {
      auto regex = compiler.compile_regex(alternative, /*dot_matches_newline=*/false);
      branches = analyze_regex(alternative);
      if (list_exact_texts(branches).empty()) regexes_.push_back(std::move(regex));
    }
    names_unicode_escape_ |=
        absl::StrReplaceAll(alternative, {{kControlSequencePattern.data(), ""}}).find("\\u") != std::string::npos;
    accepts_ambiguous_escapes_ |= alternative.find(get_control_or_logfmt_escape_pattern()) != std::string::npos;
    std::ranges::move(list_exact_texts(branches), std::back_inserter(plain_texts_));
    if (branches.empty()) branches.push_back({.is_plain_text = false});
    is_substring_search_ &= std::ranges::all_of(branches, &RegexBranch::is_plain_text);
    for (const RegexBranch& branch : branches) {
      RequiredLiteral literal = get_longest_literal(branch);
      literal.is_sufficient = branch.is_plain_text;
      std::ranges::copy(list_non_ascii_forms(literal), std::inserter(non_ascii_forms, non_ascii_forms.end()));
      const bool is_repeated = !substrings_.empty() && substrings_.back().text == literal.text &&
                               substrings_.back().ignores_case == literal.ignores_case;
      if (!is_repeated) substrings_.push_back(std::move(literal));
      const std::optional<IdSubstring> id_substring = find_branch_id_substring(branch);
      has_id_substrings &= id_substring.has_value();
      if (id_substring) id_substrings_.push_back(*id_substring);
      if (const std::optional<std::string> id = find_id_after_control_sequence(branch)) {
        for (const std::string& suffix : list_control_sequence_suffixes()) id_token_sets_.push_back({suffix + *id});
        // See add_line_id_tokens.
        if (!searches_fields_) id_token_sets_.push_back({*id});
      } else if (searches_fields_) {
        add_escaped_id_tokens(branch, id_token_sets_);
      } else {
        add_line_id_tokens(branch, id_token_sets_);
      }
    }
  }
  for (const std::string_view form : non_ascii_forms) substrings_.push_back({std::string(form)});
  for (const AddressRange& range : address_ranges_) substrings_.push_back({range.find_required_text()});
  is_substring_search_ &= non_ascii_forms.empty() && address_ranges_.empty();
  if (searches_fields_ && std::ranges::any_of(substrings_, has_escaped_character)) {
    is_substring_search_ = false;
    substrings_.push_back({"\\"});
  }
  is_substring_search_ &= !field_path_;
  // Even an expression of plain text sees escapes decoded.
  if (searches_fields_ && filter.kind == logql::LineFilter::Kind::kRegex)
    is_substring_search_ &= std::ranges::none_of(substrings_, may_have_unicode_escape);
  // An array may spell a slash as an escape, which matches_line decodes unless this is a substring search.
  const auto has_slash = [](const RequiredLiteral& literal) { return literal.text.find('/') != std::string::npos; };
  if (searches_fields_ && !is_substring_search_ && std::ranges::any_of(substrings_, has_slash))
    substrings_.push_back({"\\/"});
  if (searches_fields_ && !is_substring_search_) add_unicode_escapes(substrings_);
  // Decoding an escape can create or remove any text.
  if (searches_fields_ && !address_ranges_.empty()) substrings_.clear();
  for (RequiredLiteral& literal : substrings_) literal.is_sufficient &= !searches_fields_ || is_substring_search_;
  if (!address_ranges_.empty()) id_token_sets_.clear();
  if (std::ranges::count(substrings_, "", &RequiredLiteral::text) > 0) substrings_.clear();
  clear_if_any_empty(id_token_sets_);
  if (!has_id_substrings) id_substrings_.clear();
}

bool MessagePredicate::is_found_in(std::string_view text) const {
  const auto contains_text = [&](const std::string& substring) {
    WorkGuard::count_work(text.size() + 1);
    return substring.empty() || (!text.empty() && memmem(text.data(), text.size(), substring.data(), substring.size()));
  };
  const auto matches_regex = [&](const auto& regex) { return match_regex(*regex, text, RE2::UNANCHORED); };
  const auto matches_pattern = [&](const LinePattern& pattern) { return pattern.matches_line(text); };
  const auto contains_address = [&](const AddressRange& range) { return range.occurs_in(text); };
  return std::ranges::any_of(plain_texts_, contains_text) || std::ranges::any_of(regexes_, matches_regex) ||
         std::ranges::any_of(patterns_, matches_pattern) || std::ranges::any_of(address_ranges_, contains_address);
}

bool MessagePredicate::matches_line(const LogLine& line) const {
  if (!searches_fields_) return matches_message(line.get_message());
  if (field_path_) {
    return is_negated_ != std::ranges::any_of(line.get_fields(), [this](const Field& field) {
             return has_dotted_path(field, *field_path_) && is_found_in(field.value);
           });
  }
  if (is_found_in_built_in(line.get_stored_service()) || is_found_in_built_in(line.get_stored_level())) {
    return !is_negated_;
  }
  const auto matches_decoded = [&](std::string_view text, bool is_array, EscapeScope scope) {
    if (is_array) return is_found_in(decode_json_escapes(text, scope));
    const std::optional<std::string> decoded = decode_embedded_escapes(text, scope);
    if (!decoded) return is_found_in(text);
    return is_found_in(*decoded) ||
           (names_unicode_escape_ ? is_found_in(text) : is_found_in(decode_non_ascii_escapes(text)));
  };
  const auto matches_value = [&](std::string_view text, bool is_array) {
    // A substring search is decided on the stored text by the column scan, so it must not differ here.
    if (is_substring_search_ || text.find('\\') == std::string_view::npos) {
      return is_found_in(text);
    }
    return matches_decoded(text, is_array, EscapeScope::kCertain) ||
           (accepts_ambiguous_escapes_ && (matches_decoded(text, is_array, EscapeScope::kAmbiguous) ||
                                           matches_decoded(text, is_array, EscapeScope::kAfterOpenBracket)));
  };
  const auto matches_field = [&](const Field& field) {
    return matches_value(field.value, field.type == FieldType::kJson);
  };
  return is_negated_ != (matches_value(line.is_message_derived() ? "" : line.get_message(), /*is_array=*/false) ||
                         std::ranges::any_of(line.get_fields(), matches_field));
}

}  // namespace wintrail
