#include "query/pipeline/log_line.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>

#include "common/result.h"
#include "common/timestamp.h"
#include "common/utf8.h"
#include "part/collected_line.h"
#include "part/event_marker.h"
#include "part/service_key.h"
#include "query/logql/literals.h"
#include "query/pipeline/extractors.h"
#include "query/pipeline/field_json.h"
#include "query/pipeline/json_scanner.h"
#include "query/pipeline/shown_fields.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using logql::Dialect;
using Origin = Label::Origin;

// Stages may add this much text to a line, plus a multiple of its message.
constexpr size_t kBaseGrowthBytes = size_t{4} << 20;
constexpr size_t kGrowthFactor = 4;
constexpr size_t kMaxDetailsFactor = 16;
// Each new label is compared with the existing ones, so the count bounds the time that a line takes.
constexpr size_t kMaxParsedLabelCount = 10'000;
constexpr size_t kMinIndexedLabelCount = 256;
constexpr size_t kMaxKnownNameBytes = 64 << 10;

bool is_ascii(std::string_view text) {
  uint8_t bits = 0;
  for (const char character : text) bits |= static_cast<uint8_t>(character);
  return bits < 0x80;
}

// Ingest marks an event that has a message key with an empty text.
bool marks_empty_message(const Field& field) { return field.path == kMessageLabel && field.value.empty(); }

// True if an event's empty message is a blank line of a container or a file, of which its fields are only metadata.
bool is_blank_line(std::span<const Field> fields, const Field* marker) {
  if (marker != nullptr) {
    const std::string key = EventMarker::decode_path(marker->path).keys.paths[kMessageRole];
    // Under another key than these two, the collector has parsed an application's event.
    if (key != kMessageLabel) return key == "log";
  }
  return std::ranges::any_of(fields, marks_collected_line);
}

bool has_derived_text(std::string_view message, std::span<const Field> fields, const Field* marker,
                      logql::LabelRules rules) {
  if (!message.empty() || fields.empty() || std::ranges::any_of(fields, is_stream_label, &Field::path)) return false;
  const auto message_field = std::ranges::find(fields, kMessageLabel, &Field::path);
  if (message_field == fields.end()) return true;
  const auto is_content = [](const Field& field) {
    return !marks_empty_message(field) && field.path != kWrittenLevelField;
  };
  return rules == logql::LabelRules::kCurrent && message_field->value.empty() &&
         std::ranges::any_of(fields, is_content) && !is_blank_line(fields, marker);
}

}  // namespace

void LogLine::load_row(const Row& row, Dialect dialect, logql::LabelRules rules) {
  dialect_ = dialect;
  rules_ = rules;
  timestamp_ns_ = row.timestamp_ns;
  service_ = stored_service_ = get_key_service(row.service);
  level_ = stored_level_ = row.level;
  message_ = row.message;
  event_marker_ = !row.fields.empty() && is_event_marker(row.fields.back().path) ? &row.fields.back() : nullptr;
  fields_ = row.fields.first(row.fields.size() - (event_marker_ != nullptr ? 1 : 0));
  sample_label_ = {};
  has_stream_labels_ = has_non_ascii_names_ = has_error_ = is_level_removed_ = are_line_labels_hidden_ = false;
  is_level_detected_ = false;
  is_message_derived_ = has_derived_text(row.message, fields_, event_marker_, rules);
  derived_text_.clear();
  labels_.clear();
  empty_built_in_fields_.clear();
  storage_->arena.release();
  text_bytes_ = row.message.size();
  for (const Field& field : fields_) load_label(field);
  // Release 0.1.0 stored plain text without a stream label, but also without a field or a level.
  is_event_ = has_events(dialect, rules) && !has_stream_labels_ && (!row.fields.empty() || !row.level.empty());
  if (has_stream_labels_) rename_conflicting_fields();
  rename_reserved_labels();
  WorkGuard::add_input_bytes(text_bytes_);
  remaining_bytes_ = kBaseGrowthBytes + kGrowthFactor * (is_message_derived_ ? text_bytes_ : row.message.size());
}

LogLine::KnownName LogLine::find_field_name(std::string_view path) {
  auto& names = storage_->known_names;
  if (const auto known = names.find(absl::string_view(path.data(), path.size())); known != names.end())
    return known->second;
  const std::string_view name = get_field_label_name(path, name_buffer_);
  if (storage_->known_name_bytes + path.size() > kMaxKnownNameBytes)
    return {name.data() == name_buffer_.data() ? copy_text(name) : name, is_ascii(name)};
  storage_->known_name_bytes += path.size() + sizeof(KnownName);
  const auto keep_text = [&](std::string_view text) {
    auto* const copy = static_cast<char*>(storage_->name_arena.allocate(text.size(), 1));
    return std::string_view(copy, text.copy(copy, text.size()));
  };
  const std::string_view key = keep_text(path);
  return names[{key.data(), key.size()}] = {keep_text(name), is_ascii(name)};
}

void LogLine::load_label(const Field& field) {
  const KnownName name = find_field_name(field.path);
  Label label{name.text, field.value, is_stream_label(field.path) ? Origin::kStream : Origin::kField, &field};
  has_non_ascii_names_ |= !name.is_ascii;
  text_bytes_ += field.path.size() + field.value.size();
  has_stream_labels_ |= label.origin == Origin::kStream;
  if (label.value.empty() && get_label_source(label.name) != LabelSource::kField) {
    is_level_detected_ |= field.path == kLevelLabel;
    return empty_built_in_fields_.push_back(label);
  }
  if (dialect_ == Dialect::kNative && label.name == kLevelLabel) label.value = level_;
  labels_.push_back(label);
}

void LogLine::rename_conflicting_fields() {
  absl::InlinedVector<std::string_view, 32> stream_names;
  for (const Label& label : labels_) {
    if (label.origin == Origin::kStream) stream_names.push_back(label.name);
  }
  if (stream_names.size() == labels_.size()) return;
  // Loki adds service_name to each stream, so it displaces a field even where it is only built in. On a row of
  // kPlaceholderService, that field may be the only name of the service.
  if (stored_service_ != kPlaceholderService) stream_names.push_back(kServiceAliasLabel);
  std::ranges::sort(stream_names);
  const auto is_conflicting = [&](const Label& label) {
    return label.origin == Origin::kField && std::ranges::binary_search(stream_names, label.name);
  };
  absl::flat_hash_map<std::string_view, std::string_view> new_names;
  for (Label& label : labels_) {
    if (!is_conflicting(label)) continue;
    std::string_view& new_name = new_names[label.name];
    if (new_name.empty()) {
      name_buffer_.assign(label.name);
      // Loki renames once, and drops a field that still conflicts.
      do {
        name_buffer_.append(kConflictSuffix);
      } while (dialect_ == Dialect::kNative &&
               std::ranges::binary_search(stream_names, std::string_view(name_buffer_)));
      new_name = copy_text(name_buffer_);
    }
    label.name = new_name;
    label.value = label.field->value;
  }
  if (!new_names.empty() && dialect_ == Dialect::kLoki) std::erase_if(labels_, is_conflicting);
}

void LogLine::rename_reserved_labels() {
  const bool is_native = dialect_ == Dialect::kNative;
  const std::string_view routing_label = get_routing_label(dialect_);
  for (Label& label : labels_) {
    const bool is_other_service = label.name == routing_label && label.value != service_;
    if (is_other_service || (is_native && (label.name == kMessageLabel || label.name == kTimestampLabel)))
      label.name = copy_text(name_buffer_.assign(label.name).append(is_native ? kRawSuffix : kConflictSuffix));
  }
}

std::string_view LogLine::get_derived_text() const {
  if (!derived_text_.empty()) return derived_text_;
  absl::InlinedVector<Field, 32> fields(fields_.begin(), fields_.end());
  if (is_message_derived_) fields.erase(std::ranges::remove_if(fields, marks_empty_message).begin(), fields.end());
  derived_text_.push_back('{');
  append_field_members(derived_text_, fields);
  return derived_text_.append(1, '}');
}

Label* LogLine::find_label(std::string_view name) {
  WorkGuard::count_work(labels_.size());
  // A stage's label that only folds to `name` met no conflict when it was added, so it yields to every earlier label.
  Label* folded_label = nullptr;
  for (Label& label : std::views::reverse(labels_)) {
    const bool is_exact = label.name == name;
    if ((!is_exact && !(has_non_ascii_names_ && is_label_named(label.name, name))) ||
        label.visibility == Label::Visibility::kHidden) {
      continue;
    }
    if (is_exact || label.origin != Origin::kStage || !has_current_rules()) return &label;
    folded_label = &label;
  }
  return folded_label;
}

std::optional<std::string_view> LogLine::find_renamed_value(std::string_view name) const {
  if (dialect_ != Dialect::kNative || !may_be_renamed_label(name)) return std::nullopt;
  const auto is_hidden = [&](const Label& label) {
    return label.name == name && label.visibility == Label::Visibility::kHidden;
  };
  if (std::ranges::count(labels_, name, &Label::name) == 1 || std::ranges::any_of(labels_, is_hidden))
    return std::nullopt;
  WorkGuard::count_work(text_bytes_);
  const std::optional<std::string_view> value = ShownFields(*this, /*reserves_provenance_keys=*/true).find_value(name);
  return value == "" ? std::nullopt : value;
}

bool LogLine::is_shown_as(std::string_view label_name, std::string_view queried_name) const {
  return dialect_ == Dialect::kNative && is_extracted_name(label_name, queried_name);
}

std::optional<std::string_view> LogLine::find_label_value(std::string_view name) {
  if (const std::optional<std::string_view> value = find_renamed_value(name)) return value;
  if (const Label* label = find_label(name)) return label->find_value();
  const LabelSource source = get_label_source(name);
  if (source == LabelSource::kField || !is_built_in_visible(name, has_stream_labels_, dialect_)) return std::nullopt;
  std::string_view value;
  if (source == LabelSource::kService) {
    value = service_;
  } else if (source == LabelSource::kLevel) {
    if (!is_level_removed_) value = get_level_label_value(name, level_);
  } else if (!are_line_labels_hidden_) {
    value = source == LabelSource::kMessage ? message_ : store_text(format_rfc3339(timestamp_ns_));
  }
  return value.empty() ? std::nullopt : std::optional(value);
}

std::optional<std::string_view> LogLine::find_quantity_text(std::string_view name) {
  const std::optional<std::string_view> value = find_label_value(name);
  const Label* label = value == "null" ? find_label(name) : nullptr;
  const bool is_null =
      label != nullptr && (label->field != nullptr ? label->field->type == FieldType::kJson : label->is_renamed_null);
  return is_null ? std::nullopt : value;
}

std::string_view LogLine::get_error() const {
  if (!has_error_) return {};
  const auto label = std::ranges::find(labels_, kErrorLabel, &Label::name);
  return label == labels_.end() ? "" : label->value;
}

std::string_view* LogLine::find_implicit_stream_label(std::string_view name) {
  if (has_stream_labels_) return nullptr;
  const LabelSource source = get_label_source(name);
  return source == LabelSource::kService ? &service_ : source == LabelSource::kLevel ? &level_ : nullptr;
}

void LogLine::remove_service() { service_ = {}; }

void LogLine::remove_level() {
  level_ = {};
  is_level_removed_ = true;
}

void LogLine::set_message(std::string_view message, bool is_same_event) {
  // The event's own key now behaves as on a pushed line. An alias is no member, so it must never hide a parsed label.
  if (is_event_ && !is_same_event && event_marker_ != nullptr) {
    for (Label& label : labels_) label.is_message = label.is_alias;
  }
  is_event_ &= is_same_event;
  message_ = replace_invalid_utf8(message);
  is_message_derived_ = false;
}

void LogLine::set_label(std::string_view name, std::string_view value, bool is_renamed_null) {
  WorkGuard::count_work(labels_.size());
  std::erase_if(labels_, [&](const Label& label) { return label.name == name; });
  value = accept_value(value);
  if (std::string_view* implicit_label = find_implicit_stream_label(name)) {
    *implicit_label = value;
    is_level_removed_ &= implicit_label != &level_;
    return;
  }
  has_non_ascii_names_ |= !is_ascii(name);
  labels_.push_back({.name = name, .value = value, .is_renamed_null = is_renamed_null});
}

bool LogLine::check_label_count() {
  if (labels_.size() < kMaxParsedLabelCount) return true;
  if (!has_error_) set_error("TooManyLabels", "");
  return false;
}

bool LogLine::add_parsed_label(std::string_view name, std::string_view value, bool replaces_stage_label) {
  return check_label_count() && add_captured_label(name, value, replaces_stage_label);
}

bool LogLine::add_captured_label(std::string_view name, std::string_view value, bool replaces_stage_label) {
  Label* existing = find_label(name);
  if (existing != nullptr && existing->value == kPlaceholderService && existing->origin == Origin::kStream) {
    *existing = {name, accept_value(value)};
    return true;
  }
  const bool is_implicit_stream_label =
      !has_stream_labels_ &&
      ((name == kServiceLabel && has_named_service()) ||
       (name == kLevelLabel && !level_.empty() && !is_level_detected_ && !(is_event_ && dialect_ == Dialect::kLoki)));
  const bool is_routing_label = name == get_routing_label(dialect_) && has_named_service() && has_current_rules();
  const bool is_renamed =
      is_implicit_stream_label || is_routing_label || (existing != nullptr && existing->origin != Origin::kStage);
  if (is_renamed) {
    name = store_text(name_buffer_.assign(name).append(kConflictSuffix));
    existing = find_label(name);
  }
  if (existing == nullptr) {
    has_non_ascii_names_ |= !is_ascii(name);
    labels_.push_back({name, accept_value(value)});
  } else if (existing->origin == Origin::kStage ? replaces_stage_label || existing->is_message
                                                : existing->origin == Origin::kField && dialect_ == Dialect::kLoki) {
    *existing = {name, accept_value(value)};
  } else {
    return false;
  }
  return !is_renamed;
}

bool LogLine::mark_parsed_field(std::string_view name, LabelIndexes& indexes) {
  if (!is_message_derived_) return false;
  if (indexes.empty() && labels_.size() >= kMinIndexedLabelCount) {
    for (size_t index = 0; index < labels_.size(); ++index) indexes[labels_[index].name] = index;
  }
  const auto entry = indexes.find(name);
  if (entry == indexes.end() && labels_.size() >= kMaxParsedLabelCount) return false;
  Label* const label = entry == indexes.end() ? find_label(name) : &labels_[entry->second];
  if (label == nullptr || label->origin != Origin::kField) return false;
  label->is_parsed = true;
  return true;
}

void LogLine::mark_parsed_fields() {
  WorkGuard::count_work(labels_.size());
  for (Label& label : labels_) {
    if (label.origin != Origin::kField) continue;
    label.is_parsed |= label.field->type == FieldType::kString ||
                       !(label.value == "null" || label.value.starts_with('[') || label.value.starts_with('{'));
  }
}

bool LogLine::add_event_label(std::string_view name, std::string_view value) {
  Label* const label = find_label(name);
  if (label == nullptr) {
    has_non_ascii_names_ |= !is_ascii(name);
    labels_.push_back({name, accept_value(value)});
    return true;
  }
  if (label->origin != Origin::kField || label->value != value) return false;
  label->is_parsed = true;
  return true;
}

void LogLine::add_member_label(Label label, bool replaces_label) {
  // Every pushed line has a service_name.
  if ((label.name == kServiceAliasLabel || label.name == get_routing_label(dialect_)) && has_named_service())
    label.name = store_text(name_buffer_.assign(label.name).append(kConflictSuffix));
  Label* const existing = find_label(label.name);
  if (existing != nullptr && !replaces_label) return;
  if (existing != nullptr && existing->origin == Origin::kField && existing->value == label.value) {
    existing->visibility = Label::Visibility::kListed;
    existing->is_parsed = existing->is_member = true;
    return;
  }
  if (replaces_label) std::erase_if(labels_, [&](const Label& other) { return other.name == label.name; });
  has_non_ascii_names_ |= !is_ascii(label.name);
  label.value = accept_value(label.value);
  labels_.push_back(label);
}

void LogLine::remove_message_aliases() {
  if (event_marker_ != nullptr) std::erase_if(labels_, [](const Label& label) { return label.is_alias; });
}

void LogLine::add_empty_label(std::string_view name) {
  if (dialect_ == Dialect::kLoki && find_label(name) == nullptr && !find_label_value(name))
    labels_.push_back({name, ""});
}

void LogLine::set_error(std::string_view error, std::string_view details) {
  has_error_ = true;
  set_label(kErrorLabel, error);
  if (dialect_ == Dialect::kLoki && !details.empty()) set_label(kErrorDetailsLabel, store_text(details));
}

void LogLine::set_conversion_error(std::string_view error, logql::LabelFilter::Kind kind, std::string_view value) {
  if (dialect_ == Dialect::kNative) return set_error(error, "");
  // The details quote the value, and are built from a few copies.
  WorkGuard::reserve_bytes(kMaxDetailsFactor * value.size());
  set_error(error, logql::describe_invalid_value(kind, value));
}

void LogLine::set_sample(std::string_view label_name, double sample) {
  sample_label_ = label_name;
  sample_ = sample;
}

void LogLine::begin_parsing() { are_line_labels_hidden_ = has_stream_labels_ || dialect_ == Dialect::kLoki; }

void LogLine::check_growth(size_t byte_count) const {
  if (byte_count > remaining_bytes_) {
    throw_failure(ErrorCode::kLimitExceeded, "the pipeline adds more than {} bytes plus {} times its message to a line",
                  kBaseGrowthBytes, kGrowthFactor);
  }
}

std::optional<std::string_view> LogLine::store_unescaped_text(std::string_view content) {
  WorkGuard::reserve_bytes(content.size());
  if (!unescape_json_string(content, unescaped_text_)) return std::nullopt;
  return store_text(unescaped_text_);
}

std::string_view LogLine::store_text(std::string_view text) {
  check_growth(text.size());
  remaining_bytes_ -= text.size();
  text_bytes_ += text.size();
  WorkGuard::add_step_bytes(text.size());
  return copy_text(text);
}

std::string_view LogLine::accept_value(std::string_view value) {
  WorkGuard::count_work(value.size());
  WorkGuard::add_step_bytes(value.size());
  return replace_invalid_utf8(value);
}

std::string_view LogLine::copy_text(std::string_view text) {
  auto* const copy = static_cast<char*>(storage_->arena.allocate(text.size(), 1));
  return {copy, text.copy(copy, text.size())};
}

// An escape in a template, or \C in a regular expression, can yield bytes that a JSON response must not hold.
std::string_view LogLine::replace_invalid_utf8(std::string_view text) {
  return is_ascii(text) || is_valid_utf8(text) ? text : store_text(repair_utf8(text));
}

}  // namespace wintrail
