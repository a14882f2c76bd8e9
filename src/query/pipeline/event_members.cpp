#include "query/pipeline/event_members.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "query/pipeline/field_json.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

using logql::Dialect;

constexpr size_t kMaxMarkerCount = 256;

// True if the json stage joins the keys of `path` without trimming or omitting one.
bool is_regular_path(std::string_view path) {
  char previous = kPathSeparator;
  for (const char byte : path) {
    if (absl::ascii_isspace(byte) || (byte == kPathSeparator && previous == kPathSeparator)) return false;
    previous = byte;
  }
  return previous != kPathSeparator;
}

// Returns the key that the json stage makes of the nested keys of `path`.
std::string join_keys(std::string_view path) {
  std::string joined;
  for (size_t start = 0; start <= path.size();) {
    const size_t end = std::min(path.find(kPathSeparator, start), path.size());
    const absl::string_view key = absl::StripAsciiWhitespace({path.data() + start, end - start});
    joined.append(!joined.empty() && !key.empty() ? "_" : "").append(key.data(), key.size());
    start = end + 1;
  }
  return joined;
}

// An empty field under a built-in name is no label. Ingest writes such fields to mark a row.
bool is_empty_built_in_field(const Field& field, std::string& buffer) {
  return field.value.empty() && get_label_source(get_field_label_name(field.path, buffer)) != LabelSource::kField;
}

}  // namespace

bool may_restore_label(const EventMarker& marker, std::string_view name) {
  std::string buffer;
  std::string stored_buffer;
  for (size_t role = 0; role < kNoRole; ++role) {
    const std::string key = join_keys(marker.keys.paths[role]);
    const std::string_view member_name = get_field_label_name(key, buffer);
    const bool is_built_in = (role == kServiceRole && resolve_label_alias(member_name) == kServiceLabel) ||
                             (role == kLevelRole && member_name == kLevelLabel);
    if (!key.empty() && !is_built_in && is_label_named(member_name, name)) return true;
  }
  return std::ranges::any_of(marker.keys.renamed_keys, [&](const RenamedKey<std::string>& renamed) {
    const std::string key = join_keys(renamed.written_path);
    const std::string_view prefix = get_field_label_name(key, buffer);
    return !key.empty() && prefix != get_field_label_name(renamed.stored_key, stored_buffer) &&
           (name.starts_with(prefix) || is_label_named(prefix, name));
  });
}

void EventMembers::load_event(LogLine& line) {
  line_ = &line;
  marker_ = nullptr;
  if (const Field* const field = line.get_event_marker()) {
    auto known = markers_.find(absl::string_view(field->path.data(), field->path.size()));
    if (known == markers_.end()) {
      if (markers_.size() >= kMaxMarkerCount) markers_.clear();
      known = markers_.emplace(field->path, EventMarker::decode_path(field->path)).first;
    }
    marker_ = &known->second;
  }
  members_.clear();
  unlisted_fields_.clear();
  WorkGuard::count_work(line.get_text_bytes());
  // Of two members with one key, ingest takes the first if that is a core name, and otherwise the last.
  add_core_members(/*has_core_name=*/true);
  for (const Field& field : line.get_fields()) {
    if (is_empty_built_in_field(field, buffer_)) continue;
    const std::optional<std::string_view> path = restore_path(field);
    if (path) members_.push_back({{*path, field.value, field.type}, &field});
    if (path != field.path) unlisted_fields_.push_back(&field);
  }
  add_core_members(/*has_core_name=*/false);
}

void EventMembers::add_core_members(bool has_core_name) {
  for (size_t role = 0; marker_ != nullptr && role < kNoRole; ++role) {
    const std::string& path = marker_->keys.paths[role];
    if (path.empty() || (path == kCoreNames[role]) != has_core_name) continue;
    std::string_view value = role == kServiceRole ? line_->get_stored_service() : line_->get_stored_level();
    if (role == kTimestampRole) {
      value =
          line_->store_text(marker_->restore_time_text(line_->get_event_marker()->value, line_->get_timestamp_ns()));
    } else if (role == kMessageRole) {
      value = line_->is_message_derived() ? "" : line_->get_message();
      if (!marker_->keys.line_terminator.empty())
        value = line_->copy_text(buffer_.assign(value).append(marker_->keys.line_terminator));
    }
    members_.push_back({{line_->store_text(path), value}, nullptr, static_cast<CoreRole>(role)});
  }
}

std::optional<std::string_view> EventMembers::restore_path(const Field& field) {
  if (marker_ == nullptr || marker_->keys.renamed_keys.empty()) return field.path;
  const std::string_view key = field.path.substr(0, field.path.find(kPathSeparator));
  const auto& renamed_keys = marker_->keys.renamed_keys;
  const auto renamed = std::ranges::find(renamed_keys, key, &RenamedKey<std::string>::stored_key);
  if (renamed == renamed_keys.end()) return field.path;
  if (renamed->written_path.empty()) return std::nullopt;
  return line_->copy_text(buffer_.assign(renamed->written_path).append(field.path.substr(key.size())));
}

void EventMembers::hide_skipped_members() {
  for (Label& label : line_->get_mutable_labels()) {
    if (label.origin == Label::Origin::kField && is_skipped_member(label.field->type, label.field->value))
      label.visibility = Label::Visibility::kHidden;
  }
}

bool EventMembers::mark_field_label(const Member& member, std::string_view name, Label& label) {
  const bool is_loki = line_->get_dialect() == Dialect::kLoki;
  // As on a pushed line, the member gets kConflictSuffix. The field's label may have a suffix already.
  if (name == kServiceAliasLabel && label.name == name) {
    label.visibility = Label::Visibility::kUnlisted;
    return false;
  }
  const bool has_name =
      label.name == name || (get_label_source(name) != LabelSource::kField && member.stored->path == member.field.path);
  if (!has_name && member.stored->path != member.field.path) return false;
  if (!has_name || (is_loki && (!std::ranges::all_of(name, absl::ascii_isascii) ||
                                label.value.find(kReplacementText) != std::string_view::npos))) {
    label.visibility = Label::Visibility::kHidden;
    return false;
  }
  label.visibility = Label::Visibility::kListed;
  label.is_parsed = label.is_member = true;
  return true;
}

void EventMembers::add_labels(const ParserHints& hints, bool is_message_json, ObjectParser parse_object) {
  LogLine& line = *line_;
  field_labels_.assign(line.get_fields().size(), nullptr);
  for (Label& label : line.get_mutable_labels()) {
    if (label.origin == Label::Origin::kField) field_labels_[label.field - line.get_fields().data()] = &label;
  }
  const auto find_field_label = [&](const Field* field) {
    return field == nullptr ? nullptr : field_labels_[field - line.get_fields().data()];
  };
  for (const Field* const field : unlisted_fields_) {
    Label* const label = find_field_label(field);
    if (!is_message_json && label != nullptr && label->visibility == Label::Visibility::kListed)
      label->visibility = Label::Visibility::kUnlisted;
  }
  unlabeled_members_.clear();
  first_paths_.clear();
  first_paths_.reserve(members_.size());
  std::vector<const Field*> repeated_fields;
  for (const Member& member : members_) {
    const auto& [path, value, type] = member.field;
    const bool has_stored_path = member.stored != nullptr && member.stored->path == path;
    const bool is_object = type == FieldType::kJson && value.starts_with('{') && value != "{}";
    if ((is_skipped_member(type, value) && !is_object) || (is_message_json && has_stored_path)) continue;
    Label* const label = find_field_label(member.stored);
    const bool is_regular = is_regular_path(path);
    const std::string_view key = is_regular ? path : line.copy_text(join_keys(path));
    const bool has_label_name =
        label != nullptr && is_regular && has_stored_path && !label->name.starts_with("service");
    std::string_view name = has_label_name ? label->name : get_field_label_name(key, buffer_);
    if (name.data() == buffer_.data()) name = line.copy_text(name);
    if (is_message_json && name != kLevelLabel && !hints.unfolded_names.contains(name)) continue;
    if (!is_object) {
      const auto [first, is_first] = first_paths_.try_emplace(name, path);
      if (!is_first || key.empty()) {
        if (label == nullptr || !has_stored_path) continue;
        label->visibility = Label::Visibility::kHidden;
        if (!is_first && first->second == path) repeated_fields.push_back(member.stored);
        continue;
      }
      if (label != nullptr && !is_message_json && mark_field_label(member, name, *label)) continue;
    }
    unlabeled_members_.emplace_back(&member, key);
  }
  // A native line would otherwise show the last value under the key, although its label has the first.
  if (!repeated_fields.empty()) {
    std::erase_if(line.get_mutable_labels(),
                  [&](const Label& label) { return std::ranges::binary_search(repeated_fields, label.field); });
  }
  const ParsedLabelWriter writer(line, hints);
  for (const auto& [member, key] : unlabeled_members_) {
    const auto& [path, value, type] = member->field;
    if (is_skipped_member(type, value)) {
      parse_object(join_keys(path), value);
    } else if (writer.is_key_needed(key) && (member->stored == nullptr || line.check_label_count())) {
      const bool is_built_in = member->role == kServiceRole || member->role == kLevelRole;
      line.add_member_label({.name = writer.make_label_name(key, /*is_key_temporary=*/false),
                             .value = is_built_in ? value : clean_parsed_value(line, value),
                             .is_message = member->role == kMessageRole});
    }
  }
  if (const std::optional<std::string_view> level = find_alias(kLevelLabel, is_message_json);
      level && level != line.get_stored_level()) {
    line.add_member_label({kLevelLabel, *level});
  }
  for (const std::string_view key : kEventMessageKeys) {
    // The native `message` is built in.
    if (!hints.unfolded_names.contains(key) || (key == kMessageLabel && line.get_dialect() == Dialect::kNative))
      continue;
    if (const std::optional<std::string_view> message = find_alias(key, is_message_json))
      line.add_member_label({.name = key, .value = *message, .is_message = true, .is_alias = marker_ != nullptr});
  }
}

std::string_view EventMembers::format_object() {
  std::vector<Field> fields;
  fields.reserve(members_.size() + unlisted_fields_.size());
  for (const Member& member : members_) fields.push_back(member.field);
  for (const Field* const field : unlisted_fields_) fields.push_back(*field);
  buffer_.assign(1, '{');
  append_field_members(buffer_, fields);
  return line_->copy_text(buffer_.append(1, '}'));
}

std::optional<std::string_view> EventMembers::find_alias(std::string_view key, bool is_message_json) const {
  const LogLine& line = *line_;
  std::string_view value;
  if (key == kLevelLabel && (marker_ == nullptr || line.get_dialect() == Dialect::kLoki)) {
    const auto field = std::ranges::find(line.get_fields(), kWrittenLevelField, &Field::path);
    value = field == line.get_fields().end() ? line.get_stored_level() : field->value;
  } else if (key == kServiceLabel && line.get_stored_service() != kPlaceholderService) {
    value = line.get_stored_service();
  } else if (std::ranges::count(kEventMessageKeys, key) > 0 && !line.is_message_derived()) {
    // Shippers wrap a JSON line in `log` or `message`, and only a marker tells which.
    if (!is_message_json || (marker_ == nullptr && key != "msg")) value = line.get_message();
  }
  return value.empty() ? std::nullopt : std::optional(value);
}

}  // namespace wintrail
