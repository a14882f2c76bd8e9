#include "query/pipeline/log_line.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/result.h"
#include "common/timestamp.h"
#include "common/utf8.h"
#include "query/logql/literals.h"

namespace wintrail {
namespace {

// Stages may add this much text to a line, plus a multiple of its message.
constexpr size_t kBaseGrowthBytes = size_t{4} << 20;
constexpr size_t kGrowthFactor = 4;
// Each new label is compared with the existing ones, so the count bounds the time that a line takes.
constexpr size_t kMaxParsedLabelCount = 10'000;

}  // namespace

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

std::string_view get_field_label_name(std::string_view path, std::string& buffer) {
  const bool is_clean = !path.empty() && !absl::ascii_isdigit(path[0]) && std::ranges::all_of(path, [](char character) {
    return absl::ascii_isalnum(character) || character == '_';
  });
  if (is_clean && get_label_source(path) == LabelSource::kField) return path;
  buffer = logql::sanitize_label_name(path);
  if (get_label_source(buffer) != LabelSource::kField) buffer += kConflictSuffix;
  return buffer;
}

void LogLine::load_row(const Row& row) {
  timestamp_ns_ = row.timestamp_ns;
  message_ = row.message;
  labels_.clear();
  stored_texts_.clear();
  remaining_bytes_ = kBaseGrowthBytes + kGrowthFactor * row.message.size();
  labels_.push_back({kServiceLabel, row.service, Label::Origin::kStream});
  if (!row.level.empty()) labels_.push_back({kLevelLabel, row.level, Label::Origin::kStream});
  for (const Field& field : row.fields) {
    std::string buffer;
    std::string_view name = get_field_label_name(field.path, buffer);
    if (!buffer.empty()) name = stored_texts_.emplace_back(std::move(buffer));
    labels_.push_back({name, field.value, Label::Origin::kField, &field});
  }
}

const Label* LogLine::find_label(std::string_view name) const {
  const auto label =
      std::find_if(labels_.rbegin(), labels_.rend(), [&](const Label& candidate) { return candidate.name == name; });
  return label == labels_.rend() ? nullptr : &*label;
}

std::string_view LogLine::get_label_value(std::string_view name) {
  if (const Label* label = find_label(resolve_label_alias(name))) return label->value;
  if (name == kMessageLabel) return message_;
  if (name == kTimestampLabel) return stored_texts_.emplace_back(format_rfc3339(timestamp_ns_));
  return get_level_label_value(name, "");
}

void LogLine::set_label(std::string_view name, std::string_view value) {
  name = resolve_label_alias(name);
  remove_labels([&](const Label& label) { return label.name == name; });
  const bool is_stream_label = name == kServiceLabel || name == kLevelLabel;
  labels_.push_back(
      {name, replace_invalid_utf8(value), is_stream_label ? Label::Origin::kStream : Label::Origin::kStage});
}

void LogLine::add_parsed_label(std::string_view name, std::string_view value) {
  if (labels_.size() >= kMaxParsedLabelCount) return set_label(kErrorLabel, "TooManyLabels");
  const Label* existing = find_label(resolve_label_alias(name));
  const bool is_taken = existing != nullptr && existing->origin != Label::Origin::kStage;
  set_label(is_taken ? store_text(std::string(name).append(kConflictSuffix)) : name, value);
}

void LogLine::check_growth(size_t byte_count) const {
  if (byte_count > remaining_bytes_) {
    throw_failure(ErrorCode::kLimitExceeded, "the pipeline adds more than {} bytes plus {} times its message to a line",
                  kBaseGrowthBytes, kGrowthFactor);
  }
}

std::string_view LogLine::store_text(std::string text) {
  check_growth(text.size());
  remaining_bytes_ -= text.size();
  return stored_texts_.emplace_back(std::move(text));
}

// An escape in logfmt, or \C in a regular expression, can yield bytes that a JSON response must not hold.
std::string_view LogLine::replace_invalid_utf8(std::string_view text) {
  return is_valid_utf8(text) ? text : store_text(repair_utf8(text));
}

}  // namespace wintrail
