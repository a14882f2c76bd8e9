// The parser stages, which add labels from a line's text, and set __error__ if it does not parse.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "query/logql/ast.h"
#include "query/pipeline/log_line.h"

namespace wintrail {

inline constexpr std::string_view kJsonError = "JSONParserErr";

inline constexpr size_t kMaxJsonDepth = 100;

// The usual keys of an event's message. json gives each that the query names, whichever key the message had.
inline constexpr std::array<std::string_view, 3> kEventMessageKeys = {"message", "msg", "log"};
// The field that has the level of an event as it was written, if that is not the normalised one.
inline constexpr std::string_view kWrittenLevelField = "level_raw";

// In the Loki dialect, json, logfmt and unpack replace each of these in a value with a space.
inline constexpr std::string_view kReplacementText = "\ufffd";

// Returns the label value for a parsed `value`. Both live as long as the line.
std::string_view clean_parsed_value(LogLine& line, std::string_view value);

// Changes a line, and returns false to discard it. For one thread at a time.
using LineStage = std::function<bool(LogLine&)>;

// What the parsers of a query must extract.
struct ParserHints {
  // The labels that the query names. Distinct.
  std::vector<std::string> names;
  // If true, nothing reads any other label.
  bool is_complete = false;
  // A template calls `now`.
  bool reads_clock = false;
  // Further labels that keep their spelling, although no stage reads them.
  std::set<std::string, std::less<>> unfolded_names;

  bool needs_no_label() const { return is_complete && names.empty(); }
  // False if the query cannot read the label of non-empty `key`. With `is_prefix`, of any key that starts with `key`.
  bool may_read_label(std::string_view key, bool is_prefix = false) const;
};

// Adds the keys of one line to it as labels, under the rules that json, logfmt and unpack share.
class ParsedLabelWriter {
 public:
  ParsedLabelWriter(LogLine& line, const ParserHints& hints) : line_(line), hints_(hints) {}

  // False if the query cannot read the label of `key`. With `is_prefix`, of any key that starts with `key`.
  bool is_key_needed(std::string_view key, bool is_prefix = false) const;
  // `value` must live as long as the line, and so must `key` unless `is_key_temporary`.
  void add_label(std::string_view key, std::string_view value, bool is_key_temporary);
  // Returns the name of the label for `key`, which lives as long as the line.
  std::string_view make_label_name(std::string_view key, bool is_key_temporary) const;
  // As in Loki, a parser then stops, so a later syntax error is not reported.
  bool has_all_labels() const { return hints_.is_complete && named_label_count_ == hints_.names.size(); }

 private:
  bool is_named(std::string_view name) const;

  LogLine& line_;
  const ParserHints& hints_;
  size_t named_label_count_ = 0;
  LabelIndexes label_indexes_;
};

// Throws Failure(kBadRequest) for an invalid path expression.
LineStage make_json_stage(const logql::JsonStage& stage, const ParserHints& hints);
LineStage make_unpack_stage(const ParserHints& hints);
LineStage make_logfmt_stage(const logql::LogfmtStage& stage, const ParserHints& hints);

}  // namespace wintrail
