#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/go_string.h"
#include "query/logql/literals.h"
#include "query/pipeline/extractors.h"
#include "query/pipeline/json_scanner.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

bool is_separator(char character) { return static_cast<uint8_t>(character) <= ' '; }
bool ends_word(char character) { return is_separator(character) || character == '=' || character == '"'; }

// Reads the pairs of a line, and skips the malformed ones. Loki's dialect takes an unquoted value with = or " for
// malformed, and a quoted one with an escape that JSON lacks. The native dialect reads both.
class LogfmtScanner {
 public:
  LogfmtScanner(LogLine& line, bool is_strict)
      : line_(line), text_(line.get_message()), position_(text_.begin()), is_strict_(is_strict) {}

  // Returns false at the end of the line, or after setting __error__ in strict mode.
  bool scan_pair() {
    while ((position_ = std::find_if_not(position_, text_.end(), is_separator)) != text_.end()) {
      const std::string_view problem = scan_key_and_value();
      if (problem.empty()) return true;
      if (is_strict_) {
        line_.set_error("LogfmtParserErr",
                        fmt::format("logfmt syntax error at pos {} : {}", position_ - text_.begin() + 1, problem));
        return false;
      }
      position_ = std::find_if(position_, text_.end(), is_separator);
    }
    return false;
  }

  std::string_view get_key() const { return key_; }
  std::string_view get_value() const { return value_; }

 private:
  bool is_native() const { return line_.get_dialect() == logql::Dialect::kNative; }
  bool is_at_word_end() const { return position_ == text_.end() || is_separator(*position_); }
  std::string_view describe_unexpected_symbol() const {
    return *position_ == '=' ? "unexpected '='" : "unexpected '\"'";
  }

  // These return the problem, if there is one.
  std::string_view scan_key_and_value() {
    const char* start = position_;
    position_ = std::find_if(start, text_.end(), ends_word);
    key_ = {start, position_};
    value_ = {};
    if (is_at_word_end()) return {};
    if (key_.empty() || *position_ == '"') return describe_unexpected_symbol();
    start = ++position_;
    if (start != text_.end() && *start == '"') return scan_quoted_value();
    position_ =
        is_native() ? std::find_if(start, text_.end(), is_separator) : std::find_if(start, text_.end(), ends_word);
    value_ = {start, position_};
    return is_at_word_end() ? "" : describe_unexpected_symbol();
  }

  std::string_view scan_quoted_value() {
    const char* const start = position_ + 1;
    bool has_escape = false;
    position_ = find_closing_quote(start, text_.end(), has_escape);
    if (position_ == text_.end()) return "unterminated quoted value";
    value_ = {start, position_++};
    if (!has_escape) return {};
    if (const std::optional<std::string_view> text = line_.store_unescaped_text(value_)) {
      value_ = *text;
    } else if (!is_native()) {
      return "invalid quoted value";
    } else if (const Result<std::string> unescaped = unescape_go_string(value_)) {
      value_ = line_.store_text(*unescaped);
    }
    return {};
  }

  LogLine& line_;
  std::string_view text_;
  const char* position_;
  bool is_strict_;
  std::string_view key_;
  std::string_view value_;
};

void extract_all_pairs(LogLine& line, const logql::LogfmtStage& stage, const ParserHints& hints) {
  ParsedLabelWriter writer(line, hints);
  bool has_pair = false;
  for (LogfmtScanner scanner(line, stage.is_strict); !writer.has_all_labels() && scanner.scan_pair();) {
    if (!scanner.get_value().empty() && !std::exchange(has_pair, true)) line.remove_message_aliases();
    if ((stage.keeps_empty_values || !scanner.get_value().empty()) && writer.is_key_needed(scanner.get_key())) {
      writer.add_label(scanner.get_key(), scanner.get_value(), /*is_key_temporary=*/false);
    }
  }
}

void extract_named_pairs(LogLine& line, const logql::LogfmtStage& stage) {
  absl::InlinedVector<std::optional<std::string_view>, 8> values(stage.extractions.size());
  std::string buffer;
  line.remove_message_aliases();
  for (LogfmtScanner scanner(line, stage.is_strict); scanner.scan_pair();) {
    const std::string_view key = scanner.get_key();
    WorkGuard::count_work(values.size() * key.size());
    for (size_t index = 0; index < values.size(); ++index) {
      const std::string& source = stage.extractions[index].source;
      // Sanitising adds at most one byte.
      if (values[index] || source.size() - key.size() > 1) continue;
      if (source == key || source == get_field_label_name(key, buffer)) values[index] = scanner.get_value();
    }
  }
  for (size_t index = 0; index < values.size(); ++index) {
    if (const std::optional<std::string_view>& value = values[index]) {
      // With expressions, Loki drops such a value.
      const bool is_dropped = clean_parsed_value(line, *value).size() != value->size();
      line.add_parsed_label(stage.extractions[index].name, is_dropped ? "" : *value, /*replaces_stage_label=*/true);
    } else {
      line.add_empty_label(stage.extractions[index].name);
    }
  }
}

}  // namespace

LineStage make_logfmt_stage(const logql::LogfmtStage& stage, const ParserHints& hints) {
  return [stage, hints](LogLine& line) {
    if (hints.needs_no_label()) return true;
    line.begin_parsing();
    if (stage.extractions.empty()) {
      extract_all_pairs(line, stage, hints);
    } else {
      extract_named_pairs(line, stage);
    }
    return true;
  };
}

}  // namespace wintrail
