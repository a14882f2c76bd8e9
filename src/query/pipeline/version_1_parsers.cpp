// The json and logfmt stages of release 0.1.0.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>
#include <simdjson.h>

#include "common/go_string.h"
#include "common/result.h"
#include "query/logql/literals.h"
#include "query/pipeline/version_1_rules.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

namespace ondemand = simdjson::ondemand;

constexpr int kMaxJsonDepth = 100;
// Of the parser's index and buffers, for each byte of a line.
constexpr size_t kJsonMemoryFactor = 7;

std::string make_label_name(std::string_view key) { return logql::fold_label_name(logql::sanitize_label_name(key)); }

// Converts `servers[0].headers["User-Agent"]` to a JSON pointer.
std::string convert_to_json_pointer(const std::string& expression) {
  static const re2::LazyRE2 kSegment = {R"re(\.?([^.\[\]"]+)|\[(\d+)\]|\["([^"]*)"\])re"};
  std::string pointer;
  re2::StringPiece remainder(expression);
  do {
    std::string key;
    std::string index;
    std::string quoted_key;
    if (!RE2::Consume(&remainder, *kSegment, &key, &index, &quoted_key)) {
      throw_failure(ErrorCode::kBadRequest, "invalid json expression `{}`", expression);
    }
    pointer.append("/").append(absl::StrReplaceAll(key.append(index).append(quoted_key), {{"~", "~0"}, {"/", "~1"}}));
  } while (!remainder.empty());
  return pointer;
}

// These return false for malformed JSON. simdjson's exceptions would cost microseconds for each such line.
class JsonExtractor {
 public:
  bool extract_labels(LogLine& line, const std::vector<logql::Extraction>& pointers) {
    WorkGuard::reserve_bytes(kJsonMemoryFactor * line.get_message().size());
    buffer_.assign(line.get_message());
    buffer_.reserve(buffer_.size() + simdjson::SIMDJSON_PADDING);
    ondemand::document document;
    ondemand::object root;
    if (parser_.iterate(buffer_.data(), buffer_.size(), buffer_.capacity()).get(document)) return false;
    if (pointers.empty()) return !document.get_object().get(root) && extract_object(line, root, "", 0);
    if (!buffer_.starts_with('{') && !buffer_.starts_with('[')) return false;
    for (const auto& [name, pointer] : pointers) {
      WorkGuard::count_work(buffer_.size());
      ondemand::value value;
      const simdjson::error_code error = document.at_pointer(pointer).get(value);
      const bool is_absent = error == simdjson::NO_SUCH_FIELD || error == simdjson::INDEX_OUT_OF_BOUNDS ||
                             error == simdjson::INCORRECT_TYPE || error == simdjson::INVALID_JSON_POINTER;
      if (!is_absent && (error || !add_label(line, name, value))) return false;
    }
    return true;
  }

 private:
  static bool add_label(LogLine& line, std::string_view name, ondemand::value value) {
    ondemand::json_type type{};
    std::string_view text;
    if (value.type().get(type)) return false;
    if (type == ondemand::json_type::null) return true;
    const bool is_string = type == ondemand::json_type::string;
    if ((is_string ? value.get_string() : simdjson::to_json_string(value)).get(text)) return false;
    if (!is_string) text = text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
    line.add_parsed_label(name, line.store_text(text));
    return true;
  }

  static bool extract_object(LogLine& line, ondemand::object object, const std::string& prefix, int depth) {
    if (depth > kMaxJsonDepth) return false;
    for (auto member : object) {
      std::string_view key;
      ondemand::value value;
      ondemand::json_type type{};
      if (member.unescaped_key().get(key) || member.value().get(value) || value.type().get(type)) return false;
      const std::string path = prefix + std::string(key);
      WorkGuard::count_work(path.size());
      WorkGuard::reserve_bytes(2 * path.size() * depth);
      if (type == ondemand::json_type::object) {
        ondemand::object child;
        if (value.get_object().get(child) || !extract_object(line, child, path + '_', depth + 1)) return false;
      } else if (type != ondemand::json_type::array &&
                 !add_label(line, line.store_text(make_label_name(path)), value)) {
        return false;
      }
    }
    return true;
  }

  ondemand::parser parser_;
  std::string buffer_;
};

struct LogfmtPair {
  std::string_view key;
  std::string_view value;
  bool is_valid = true;
};

std::string_view consume_until(std::string_view& text, char delimiter) {
  const auto* end = std::ranges::find_if(
      text, [&](char character) { return character == delimiter || absl::ascii_isspace(character); });
  const std::string_view consumed(text.begin(), end);
  text.remove_prefix(consumed.size());
  return consumed;
}

void consume_quoted_value(std::string_view& text, LogLine& line, LogfmtPair& pair) {
  size_t end = 1;
  while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
  pair.is_valid &= end < text.size();
  pair.value = text.substr(1, end - 1);
  text.remove_prefix(std::min(end + 1, text.size()));
  if (pair.value.find('\\') == std::string_view::npos) return;
  if (Result<std::string> unescaped = unescape_go_string(pair.value)) pair.value = line.store_text(*unescaped);
}

// `text` must start with a character that is not a space.
LogfmtPair consume_logfmt_pair(std::string_view& text, LogLine& line) {
  LogfmtPair pair{.key = consume_until(text, '=')};
  pair.is_valid = !pair.key.empty() && pair.key.find('"') == std::string_view::npos;
  if (!text.starts_with('=')) return pair;
  text.remove_prefix(1);
  if (text.starts_with('"')) {
    consume_quoted_value(text, line, pair);
  } else {
    pair.value = consume_until(text, ' ');
  }
  return pair;
}

void extract_logfmt(LogLine& line, const logql::LogfmtStage& stage) {
  for (std::string_view text = line.get_message(); !text.empty();) {
    if (absl::ascii_isspace(text[0])) {
      text.remove_prefix(1);
      continue;
    }
    const LogfmtPair pair = consume_logfmt_pair(text, line);
    if (!pair.is_valid && stage.is_strict) return line.set_error("LogfmtParserErr", "");
    if (!pair.is_valid || (pair.value.empty() && !stage.keeps_empty_values)) continue;
    if (stage.extractions.empty()) {
      line.add_parsed_label(line.store_text(make_label_name(pair.key)), pair.value);
    }
    WorkGuard::count_work(stage.extractions.size() * pair.key.size());
    for (const logql::Extraction& extraction : stage.extractions) {
      const bool is_match = extraction.source == pair.key || (extraction.source.size() == pair.key.size() &&
                                                              extraction.source == make_label_name(pair.key));
      if (is_match) line.add_parsed_label(extraction.name, pair.value);
    }
  }
}

}  // namespace

LineStage make_version_1_json_stage(const logql::JsonStage& stage) {
  std::vector<logql::Extraction> pointers = stage.extractions;
  for (logql::Extraction& pointer : pointers) pointer.source = convert_to_json_pointer(pointer.source);
  return [pointers = std::move(pointers), extractor = std::make_shared<JsonExtractor>()](LogLine& line) {
    if (!extractor->extract_labels(line, pointers)) line.set_error(kJsonError, "");
    return true;
  };
}

LineStage make_version_1_logfmt_stage(const logql::LogfmtStage& stage) {
  return [stage](LogLine& line) {
    extract_logfmt(line, stage);
    return true;
  };
}

}  // namespace wintrail
