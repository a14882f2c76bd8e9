#include "server/label_parsers.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "query/logql/literals.h"
#include "query/pipeline/extractors.h"
#include "query/pipeline/json_scanner.h"

namespace wintrail {
namespace {

// Returns the names that a parser may have read for `label`, which has a suffix if its name was taken.
std::array<std::string, 2> list_source_names(std::string_view label) {
  const std::string name = logql::fold_label_name(label);
  return {name, name.substr(0, name.size() - (name.ends_with(kConflictSuffix) ? kConflictSuffix.size() : 0))};
}

}  // namespace

LabelParsers::LabelParsers(std::string_view line, bool has_json_error) : line_(line), has_json_error_(has_json_error) {
  is_json_ = add_members(line, kNoParent, "", 0);
}

bool LabelParsers::add_members(std::string_view object, size_t parent_index, const std::string& prefix, size_t depth) {
  JsonScanner scanner(object);
  std::string buffer;
  while (depth < kMaxJsonDepth && scanner.scan_member()) {
    const JsonValue::Type type = scanner.get_value().type;
    if (type == JsonValue::Type::kNull || type == JsonValue::Type::kArray) continue;
    Member member{.parent_index = parent_index};
    if (!unescape_json_string(scanner.get_key().text, member.key)) continue;
    const std::string key = absl::StripAsciiWhitespace(member.key).empty()
                                ? ""
                                : (prefix.empty() ? "" : "_") + std::string(absl::StripAsciiWhitespace(member.key));
    members_.push_back(std::move(member));
    if (type != JsonValue::Type::kObject) {
      member_indexes_.emplace(logql::fold_label_name(get_field_label_name(prefix + key, buffer)), members_.size() - 1);
    } else if (!add_members(scanner.get_value().text, members_.size() - 1, prefix + key, depth + 1)) {
      return false;
    }
  }
  return depth < kMaxJsonDepth && scanner.get_error().empty();
}

std::vector<std::string> LabelParsers::get_path(size_t member_index) const {
  std::vector<std::string> path;
  for (size_t index = member_index; index != kNoParent; index = members_[index].parent_index) {
    path.push_back(members_[index].key);
  }
  std::ranges::reverse(path);
  return path;
}

bool LabelParsers::is_logfmt_label(std::string_view label) {
  if (!logfmt_labels_) {
    LogLine line;
    line.load_row({.message = line_}, logql::Dialect::kLoki);
    make_logfmt_stage({}, {})(line);
    logfmt_labels_.emplace();
    for (const Label& parsed : line.get_labels()) logfmt_labels_->emplace(parsed.name);
  }
  return std::ranges::any_of(list_source_names(label),
                             [this](const std::string& name) { return logfmt_labels_->contains(name); });
}

std::optional<LabelParser> LabelParsers::find_parser(std::string_view label) {
  for (const std::string& name : list_source_names(label)) {
    const auto member = member_indexes_.find(name);
    if (member != member_indexes_.end()) return LabelParser{"json", get_path(member->second)};
  }
  // On an event, json repeats the stored level.
  if (label == kLevelLabel && !is_logfmt_label(label)) return std::nullopt;
  if (is_json_ && is_logfmt_label(label)) return std::nullopt;
  // json also gives the members that ingest has taken for the timestamp, the service and the message.
  if (!has_json_error_ && !is_logfmt_label(label)) return LabelParser{"json"};
  // As in Loki, a label from another stage of the query has the parser of its line. Without any, it would be metadata.
  return LabelParser{is_json_ ? "json" : "logfmt"};
}

}  // namespace wintrail
