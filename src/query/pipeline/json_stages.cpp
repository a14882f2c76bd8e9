// The json and unpack stages.

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <re2/re2.h>

#include <variant>

#include "common/result.h"
#include "query/pipeline/event_members.h"
#include "query/pipeline/extractors.h"
#include "query/pipeline/json_scanner.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using Type = JsonValue::Type;

constexpr std::string_view kPackedLineKey = "_entry";

// The result lives as long as the line. As in Loki, a string with an invalid escape is empty.
std::string_view read_text(const JsonValue& value, LogLine& line) {
  if (value.type == Type::kNull) return {};
  if (!value.has_escape) return value.text;
  return line.store_unescaped_text(value.text).value_or("");
}

std::string_view read_trimmed_key(const JsonScanner& scanner, LogLine& line) {
  std::string_view key = read_text(scanner.get_key(), line);
  while (!key.empty() && absl::ascii_isspace(key.front())) key.remove_prefix(1);
  while (!key.empty() && absl::ascii_isspace(key.back())) key.remove_suffix(1);
  return key;
}

// An event is valid JSON, whatever its message is.
void report_json_error(LogLine& line, std::string_view details) {
  if (!line.is_event()) line.set_error(kJsonError, details);
}

// The next three functions are for logql::LabelRules::kPrevious.
std::optional<std::string_view> find_written_level(const LogLine& line) {
  const auto field = std::ranges::find(line.get_fields(), kWrittenLevelField, &Field::path);
  return field == line.get_fields().end() ? std::nullopt : std::optional(field->value);
}

// Returns a member of an event that ingest has not stored as a field.
std::optional<std::string_view> find_core_member(const LogLine& line, std::string_view key) {
  std::string_view value;
  if (key == kLevelLabel) value = find_written_level(line).value_or(line.get_stored_level());
  if (key == kServiceLabel && line.get_stored_service() != kPlaceholderService) value = line.get_stored_service();
  if (std::ranges::count(kEventMessageKeys, key) > 0 && !line.is_message_derived()) value = line.get_message();
  return value.empty() ? std::nullopt : std::optional(value);
}

// The fields of an event are labels already, and so are its service and its normalised level.
void add_event_members(LogLine& line, const ParserHints& hints) {
  if (const std::optional<std::string_view> level = find_written_level(line)) line.add_event_label(kLevelLabel, *level);
  for (const std::string_view key : kEventMessageKeys) {
    if (!hints.unfolded_names.contains(key)) continue;
    if (const std::optional<std::string_view> message = find_core_member(line, key))
      line.add_event_label(key, *message);
  }
}

// Adds every member that is not null or an array. The keys of nested objects are joined with '_'.
class JsonFlattener {
 public:
  JsonFlattener(LogLine& line, const ParserHints& hints, std::string_view parent_key = {})
      : line_(line), writer_(line, hints), path_(parent_key) {}

  // Returns false if parsing has ended early.
  bool add_members(std::string_view object, size_t depth) {
    WorkGuard::count_work(object.size());
    JsonScanner scanner(object);
    while (depth < kMaxJsonDepth && scanner.scan_member()) {
      const JsonValue& value = scanner.get_value();
      if (value.type == Type::kNull || value.type == Type::kArray) continue;
      const bool is_object = value.type == Type::kObject;
      const size_t prefix_length = path_.size();
      std::string_view key = read_trimmed_key(scanner, line_);
      const bool uses_path = is_object || prefix_length > 0;
      if (uses_path) key = path_.append(prefix_length > 0 && !key.empty() ? "_" : "").append(key);
      if (writer_.is_key_needed(key, is_object)) {
        if (!is_object) writer_.add_label(key, read_text(value, line_), uses_path);
        if (writer_.has_all_labels() || (is_object && !add_members(value.text, depth + 1))) return false;
      }
      if (uses_path) path_.resize(prefix_length);
    }
    if (depth < kMaxJsonDepth && scanner.get_error().empty()) return true;
    report_json_error(line_, depth < kMaxJsonDepth ? scanner.get_error() : "objects nest deeper than 100 levels");
    return false;
  }

 private:
  LogLine& line_;
  ParsedLabelWriter writer_;
  std::string path_;
};

void add_event_labels(LogLine& line, const ParserHints& hints, EventMembers& members) {
  members.load_event(line);
  members.hide_skipped_members();
  const bool is_json = !line.is_message_derived() && JsonFlattener(line, hints).add_members(line.get_message(), 0);
  members.add_labels(hints, is_json, [&](std::string_view key, std::string_view text) {
    JsonFlattener(line, hints, key).add_members(text, 1);
  });
}

// rsyslog keeps the space before a message. A blank text stays as it is.
std::string_view strip_leading_space(std::string_view text) {
  const size_t start = text.find_first_not_of(" \t\r\n");
  return start == std::string_view::npos ? text : text.substr(start);
}

// A key, or an index of an array.
using PathSegment = std::variant<std::string, size_t>;

struct JsonExpression {
  std::string name;
  std::vector<PathSegment> path;
};

// Parses `servers[0].headers["User-Agent"]`.
std::vector<PathSegment> parse_json_path(const std::string& expression) {
  static const re2::LazyRE2 kSegment = {R"re(\.?([^.\[\]"]+)|\[\s*(\d{1,9})\s*\]|\[\s*"([^"]*)"\s*\])re"};
  std::vector<PathSegment> path;
  re2::StringPiece remainder(expression);
  do {
    std::string key;
    std::string index_text;
    std::string quoted_key;
    if (path.size() == kMaxJsonDepth || !RE2::Consume(&remainder, *kSegment, &key, &index_text, &quoted_key)) {
      throw_failure(ErrorCode::kBadRequest, "invalid json expression `{}`", expression);
    }
    size_t index = 0;
    absl::StripAsciiWhitespace(&key);
    path.push_back(absl::SimpleAtoi(index_text, &index) ? PathSegment(index) : PathSegment(key + quoted_key));
  } while (!remainder.empty());
  return path;
}

// Finds the first value at each of several paths, in one pass over a line.
class JsonPathFinder {
 public:
  JsonPathFinder(LogLine& line, const std::vector<JsonExpression>& expressions)
      : line_(line), expressions_(expressions), values_(expressions.size()), missing_count_(expressions.size()) {}

  void add_labels() {
    std::string_view text = line_.get_message();
    if (line_.has_current_rules() && line_.get_dialect() == logql::Dialect::kNative) text = strip_leading_space(text);
    const bool is_json = text.starts_with('{') || text.starts_with('[');
    if (!line_.is_event() && !is_json) return text.empty() ? void() : line_.set_error(kJsonError, "");
    const Indexes candidates = list_candidates();
    if (is_json && !(line_.is_event() && line_.is_message_derived())) find_values(text, candidates, 0);
    const Values message_values = line_.is_event() ? values_ : Values();
    if (line_.is_event() && missing_count_ > 0) find_event_values(candidates);
    for (size_t index = 0; index < expressions_.size(); ++index) {
      const std::optional<std::string_view>& value = values_[index];
      const std::string& name = expressions_[index].name;
      if (!value) {
        line_.add_empty_label(name);
      } else if (!line_.is_event() || message_values[index] || !line_.add_event_label(name, *value)) {
        line_.add_parsed_label(name, *value, /*replaces_stage_label=*/true);
      }
    }
  }

  // The same for an event under the current rules.
  void add_member_labels(EventMembers& members) {
    const std::string_view text = line_.is_message_derived() ? "" : strip_leading_space(line_.get_message());
    const bool is_json = text.starts_with('{');
    const Indexes candidates = list_candidates();
    if (is_json || text.starts_with('[')) find_values(text, candidates, 0);
    const Values message_values = values_;
    if (missing_count_ > 0) {
      members.load_event(line_);
      find_values(members.format_object(), candidates, 0);
    }
    for (size_t index = 0; index < expressions_.size(); ++index) {
      const auto& [name, path] = expressions_[index];
      std::optional<std::string_view> value = values_[index];
      const auto* const key = path.size() == 1 ? std::get_if<std::string>(path.data()) : nullptr;
      if (!value && key != nullptr) value = members.find_alias(*key, is_json);
      if (message_values[index]) {
        line_.add_parsed_label(name, *message_values[index], /*replaces_stage_label=*/true);
      } else if (value) {
        line_.add_member_label({name, *value}, /*replaces_label=*/true);
      } else {
        for (Label& label : line_.get_mutable_labels()) {
          if (!is_json && label.origin == Label::Origin::kField && !label.is_member && label.name == name)
            label.visibility = Label::Visibility::kHidden;
        }
        line_.add_empty_label(name);
      }
    }
  }

 private:
  using Indexes = absl::InlinedVector<size_t, 8>;
  using Values = absl::InlinedVector<std::optional<std::string_view>, 8>;

  Indexes list_candidates() const {
    Indexes candidates;
    for (size_t index = 0; index < expressions_.size(); ++index) candidates.push_back(index);
    return candidates;
  }

  void find_event_values(const Indexes& candidates) {
    find_values(line_.get_derived_text(), candidates, 0);
    for (const size_t index : candidates) {
      const std::vector<PathSegment>& path = expressions_[index].path;
      const auto* const key = path.size() == 1 ? std::get_if<std::string>(path.data()) : nullptr;
      if (!values_[index] && key != nullptr) values_[index] = find_core_member(line_, *key);
    }
  }

  // The first `depth` segments of each candidate lead to `text`. Only a syntax error in a requested value is reported.
  void find_values(std::string_view text, const Indexes& candidates, size_t depth) {
    const bool is_array = text[0] == '[';
    WorkGuard::count_work(text.size());
    JsonScanner scanner(text, is_array);
    for (size_t member_index = 0; missing_count_ > 0; ++member_index) {
      if (!scanner.get_error().empty() && !scanner.skip_to_next_key()) return;
      if (!scanner.scan_member() && !scanner.is_value_invalid()) {
        if (scanner.get_error().empty()) return;
        continue;
      }
      const JsonValue& value = scanner.get_value();
      const std::string_view key = read_text(scanner.get_key(), line_);
      WorkGuard::count_work(candidates.size());
      Indexes nested_candidates;
      for (const size_t index : candidates) {
        const std::vector<PathSegment>& path = expressions_[index].path;
        const auto* expected_key = std::get_if<std::string>(&path[depth]);
        const bool is_match = expected_key != nullptr ? !is_array && *expected_key == key
                                                      : is_array && std::get<size_t>(path[depth]) == member_index;
        if (!is_match || values_[index]) continue;
        if (depth + 1 < path.size()) {
          nested_candidates.push_back(index);
        } else if (scanner.is_value_invalid()) {
          report_json_error(line_, scanner.get_error());
        } else {
          const std::string_view found_text = read_text(value, line_);
          values_[index] = value.type == Type::kString ? clean_parsed_value(line_, found_text) : found_text;
          --missing_count_;
        }
      }
      if (!nested_candidates.empty() && value.type >= Type::kObject)
        find_values(value.text, nested_candidates, depth + 1);
    }
  }

  LogLine& line_;
  const std::vector<JsonExpression>& expressions_;
  Values values_;
  size_t missing_count_;
};

// Reverses Promtail's pack stage. An object without the line's key is left alone.
void unpack_line(LogLine& line, const ParserHints& hints) {
  if (line.get_message().empty()) return;
  if (line.get_message()[0] != '{') return line.set_error(kJsonError, "expecting json object(6), but it is not");
  std::optional<std::string_view> packed_line;
  absl::InlinedVector<std::pair<std::string_view, std::string_view>, 16> members;
  JsonScanner scanner(line.get_message());
  while (scanner.scan_member()) {
    if (scanner.get_value().type != Type::kString) continue;
    const std::string_view key = read_trimmed_key(scanner, line);
    const std::string_view value = read_text(scanner.get_value(), line);
    if (scanner.get_key().text == kPackedLineKey) {
      packed_line = value;
    } else {
      WorkGuard::add_step_bytes(2 * sizeof members[0]);
      members.emplace_back(key, value);
    }
  }
  if (!scanner.get_error().empty()) return line.set_error(kJsonError, scanner.get_error());
  if (!packed_line) return;
  line.set_message(*packed_line);
  ParsedLabelWriter writer(line, hints);
  for (const auto& [key, value] : members) {
    if (writer.is_key_needed(key)) writer.add_label(key, value, /*is_key_temporary=*/false);
  }
}

}  // namespace

LineStage make_json_stage(const logql::JsonStage& stage, const ParserHints& hints) {
  std::vector<JsonExpression> expressions;
  expressions.reserve(stage.extractions.size());
  for (const auto& [name, source] : stage.extractions) expressions.push_back({name, parse_json_path(source)});
  return [expressions = std::move(expressions), hints, members = EventMembers()](LogLine& line) mutable {
    if (hints.needs_no_label()) return true;
    line.begin_parsing();
    if (line.is_event() && line.has_current_rules()) {
      expressions.empty() ? add_event_labels(line, hints, members)
                          : JsonPathFinder(line, expressions).add_member_labels(members);
    } else if (!expressions.empty()) {
      JsonPathFinder(line, expressions).add_labels();
    } else {
      const bool is_json = JsonFlattener(line, hints).add_members(line.get_message(), 0);
      // Beside a JSON message, the fields are a shipper's envelope, whose ids must not tell series apart.
      if (line.is_event() && !is_json) line.mark_parsed_fields();
      if (line.is_event()) add_event_members(line, hints);
    }
    return true;
  };
}

LineStage make_unpack_stage(const ParserHints& hints) {
  return [hints](LogLine& line) {
    line.begin_parsing();
    unpack_line(line, hints);
    return true;
  };
}

}  // namespace wintrail
