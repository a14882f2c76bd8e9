#include "query/pipeline/label_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "query/logql/literals.h"

namespace wintrail {

LabelSource get_label_source(std::string_view name) {
  name = resolve_label_alias(name);
  if (name == kServiceLabel) return LabelSource::kService;
  if (name == kLevelLabel) return LabelSource::kLevel;
  if (name == kMessageLabel) return LabelSource::kMessage;
  return name == kTimestampLabel ? LabelSource::kTimestamp : LabelSource::kField;
}

std::string_view resolve_label_alias(std::string_view name) {
  if (name == kServiceAliasLabel) return kServiceLabel;
  return name == kDetectedLevelLabel ? kLevelLabel : name;
}

std::string_view get_level_label_value(std::string_view name, std::string_view level) {
  return level.empty() && name == kDetectedLevelLabel ? "unknown" : level;
}

bool may_be_renamed_label(std::string_view name) {
  // The members of a renamed object.
  const size_t raw_offset = name.find("_raw_");
  if (raw_offset != std::string_view::npos && get_label_source(name.substr(0, raw_offset)) != LabelSource::kField)
    return true;
  if (const size_t offset = name.find_last_not_of("0123456789"); offset < name.size() && name[offset] == '_')
    name = name.substr(0, offset);
  return name.ends_with(kRawSuffix) || name.ends_with(kConflictSuffix);
}

std::string_view get_field_label_name(std::string_view path, std::string& buffer) {
  if (is_stream_label(path)) path.remove_prefix(kStreamLabelPrefix.size());
  const bool is_clean = !path.empty() && !absl::ascii_isdigit(path[0]) && std::ranges::all_of(path, [](char character) {
    return absl::ascii_isalnum(character) || character == '_';
  });
  if (is_clean) return path;
  return buffer = logql::sanitize_label_name(path);
}

bool is_label_named(std::string_view label_name, std::string_view queried_name) {
  if (label_name.size() <= queried_name.size()) return label_name == queried_name;
  // Neither routing nor the index knows that a field's name folds to that of a built-in label.
  return !std::ranges::all_of(label_name, absl::ascii_isascii) &&
         get_label_source(queried_name) == LabelSource::kField && logql::fold_label_name(label_name) == queried_name;
}

bool is_extracted_name(std::string_view label_name, std::string_view queried_name) {
  return (label_name == kMessageLabel || label_name == kTimestampLabel) && queried_name.starts_with(label_name) &&
         queried_name.substr(label_name.size()) == kConflictSuffix;
}

}  // namespace wintrail
