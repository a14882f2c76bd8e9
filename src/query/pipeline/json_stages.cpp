// The json and unpack stages.

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <re2/re2.h>

#include <variant>

#include "common/result.h"
#include "query/pipeline/extractors.h"
#include "query/pipeline/json_scanner.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using Type = JsonValue::Type;

constexpr size_t kMaxJsonDepth = 100;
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

// Adds every member that is not null or an array. The keys of nested objects are joined with '_'.
class JsonFlattener {
 public:
  JsonFlattener(LogLine& line, const ParserHints& hints) : line_(line), writer_(line, hints) {}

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
    line_.set_error(kJsonError, depth < kMaxJsonDepth ? scanner.get_error() : "objects nest deeper than 100 levels");
    return false;
  }

 private:
  LogLine& line_;
  ParsedLabelWriter writer_;
  std::string path_;
};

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
    const std::string_view text = line_.get_message();
    if (text.empty()) return;
    if (text[0] != '{' && text[0] != '[') return line_.set_error(kJsonError, "");
    Indexes candidates;
    for (size_t index = 0; index < expressions_.size(); ++index) candidates.push_back(index);
    find_values(text, candidates, 0);
    for (size_t index = 0; index < expressions_.size(); ++index) {
      const std::optional<std::string_view>& value = values_[index];
      if (value) {
        line_.add_parsed_label(expressions_[index].name, *value, /*replaces_stage_label=*/true);
      } else {
        line_.add_empty_label(expressions_[index].name);
      }
    }
  }

 private:
  using Indexes = absl::InlinedVector<size_t, 8>;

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
          line_.set_error(kJsonError, scanner.get_error());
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
  absl::InlinedVector<std::optional<std::string_view>, 8> values_;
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
  return [expressions = std::move(expressions), hints](LogLine& line) {
    if (hints.needs_no_label()) return true;
    line.begin_parsing();
    if (!expressions.empty()) {
      JsonPathFinder(line, expressions).add_labels();
    } else {
      JsonFlattener(line, hints).add_members(line.get_message(), 0);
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
