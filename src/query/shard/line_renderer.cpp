#include "query/shard/line_renderer.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <forward_list>
#include <unordered_set>

#include "common/json_text.h"
#include "common/timestamp.h"
#include "query/pipeline/field_json.h"

namespace wintrail {
namespace {

using Origin = Label::Origin;

constexpr size_t kEscapeChunkBytes = 4096;
// Beyond this much output, the escapes of short texts are deferred too, since a line can have very many.
constexpr size_t kMaxEscapedBytes = size_t{1} << 20;

bool is_control_character(uint8_t byte) { return byte < ' '; }

constexpr std::string_view kRawSuffix = "_raw";

// A field whose key is not a stored one, so that another member of the line may have it.
struct DerivedKey {
  size_t field_index;
  std::string_view suffix;  // Appended if the key is taken.
  bool is_stored_label = false;

  // The lowest rank keeps a key. Of several stored labels, queries read the last.
  int64_t get_rank() const { return static_cast<int64_t>(field_index + 1) * (is_stored_label ? -1 : 1); }
};

std::string_view get_first_key(std::string_view path) { return path.substr(0, path.find(kPathSeparator)); }

// Renames the fields of `derived_keys`, which ascend by index, until no other member of the line has their key. `texts`
// holds the new paths.
void rename_duplicate_keys(std::span<Field> fields, std::span<DerivedKey> derived_keys,
                           std::forward_list<std::string>& texts) {
  if (derived_keys.empty()) return;
  if (derived_keys.size() == 1) {
    // Many lines have only level_raw, and need no hash set.
    const std::string_view key = get_first_key(fields[derived_keys[0].field_index].path);
    if (std::ranges::count_if(fields, [&](const Field& field) { return field.path.starts_with(key); }) == 1) return;
  }
  absl::flat_hash_set<std::string_view> keys(fields.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    if (!std::ranges::binary_search(derived_keys, index, {}, &DerivedKey::field_index))
      keys.insert(get_first_key(fields[index].path));
  }
  std::ranges::sort(derived_keys, {}, &DerivedKey::get_rank);
  // The members of an object share its new key, which is empty until it is chosen.
  absl::flat_hash_map<std::string_view, std::string_view> object_keys;
  std::vector<DerivedKey> duplicates;
  for (const DerivedKey& derived : derived_keys) {
    const std::string_view path = fields[derived.field_index].path;
    const std::string_view key = get_first_key(path);
    const bool is_nested = key.size() < path.size();
    const bool is_new = keys.insert(key).second;
    if (is_nested ? object_keys.try_emplace(key, is_new ? key : "").first->second.empty() : !is_new)
      duplicates.push_back(derived);
  }
  size_t key_number = 0;
  for (const DerivedKey& duplicate : duplicates) {
    std::string_view& path = fields[duplicate.field_index].path;
    const std::string_view key = get_first_key(path);
    std::string_view scalar_key;
    std::string_view& new_key = key.size() < path.size() ? object_keys[key] : scalar_key;
    if (new_key.empty()) {
      std::string& text = texts.emplace_front(key).append(duplicate.suffix);
      if (keys.contains(text)) text.append(duplicate.suffix);
      // Further suffixes would take quadratic space.
      while (keys.contains(text)) text = fmt::format("{}_{}", key, ++key_number);
      keys.insert(new_key = text);
    }
    path = texts.emplace_front(new_key).append(path.substr(key.size()));
  }
}

}  // namespace

void LineRenderer::append_string(std::string& output, std::string_view text) const {
  if (!defers_escapes_ || (text.size() < kEscapeChunkBytes && output.size() < kMaxEscapedBytes))
    return append_json_string(output, text);
  output.push_back('"');
  for (size_t offset = 0; offset < text.size(); offset += kEscapeChunkBytes) {
    const std::string_view chunk = text.substr(offset, kEscapeChunkBytes);
    const size_t control_count = std::ranges::count_if(chunk, is_control_character);
    if (control_count * 8 < chunk.size()) {
      append_json_escaped(output, chunk);
    } else if (control_count == chunk.size()) {
      output.append(chunk);
    } else {
      for (const char character : chunk) {
        if (character == '"' || character == '\\') output.push_back('\\');
        output.push_back(character);
      }
    }
  }
  output.push_back('"');
}

void LineRenderer::append_member(std::string& output, std::string_view key, std::string_view value) const {
  if (output.back() != '{') output.push_back(',');
  append_string(output, key);
  output.push_back(':');
  append_string(output, value);
}

void LineRenderer::append_native_line(std::string& output, const LogLine& line, const LineKey& key) const {
  std::array<std::pair<std::string_view, std::string_view>, 3> built_ins = {
      {{kServiceLabel, line.get_service()},
       {kLevelLabel, line.get_level()},
       {kMessageLabel, line.is_message_derived() ? "" : line.get_message()}}};
  const auto is_provenance_key = [&](std::string_view name) {
    return format_ == LineFormat::kNativeWithProvenance && (name == "_shard" || name == "_block");
  };
  absl::InlinedVector<Field, 32> fields;
  absl::InlinedVector<DerivedKey, 32> derived_keys;
  std::forward_list<std::string> texts;
  std::optional<bool> stores_service_name;
  // The built-in service_name displaces the member `name` of an object `service`, but does not split that object.
  const auto stays_in_object = [&](const Field& field) {
    if (get_first_key(field.path) != kServiceLabel ||
        field.path.substr(kServiceLabel.size()) != std::string{kPathSeparator} + "name")
      return false;
    if (!stores_service_name) {
      stores_service_name =
          std::ranges::count(line.get_fields(), std::string(kStreamLabelPrefix).append(kServiceAliasLabel),
                             &Field::path) > 0;
    }
    return !*stores_service_name;
  };
  // An OTLP record may have an attribute `level` beside the level_raw of its severity text.
  const bool has_raw_level =
      line.has_stream_labels() && std::ranges::count(line.get_labels(), "level_raw", &Label::name) > 0;
  for (const Label& label : line.get_labels()) {
    const bool is_stored = label.origin != Origin::kStage;
    Field field = is_stored ? *label.field : Field{label.name, label.value};
    std::string_view suffix = is_stored ? "" : kConflictSuffix;  // Empty for a stored key.
    if (label.origin == Origin::kStream) field.path.remove_prefix(kStreamLabelPrefix.size());
    // A field that a stream label displaced has the name that queries use, instead of a duplicate key.
    if (label.origin == Origin::kField && line.has_stream_labels() && label.name.ends_with(kConflictSuffix) &&
        label.name != get_field_label_name(field.path, texts.emplace_front()) && !stays_in_object(field)) {
      field.path = label.name;
      suffix = kConflictSuffix;
    }
    auto* const built_in =
        std::ranges::find(built_ins, field.path == kDetectedLevelLabel ? "" : resolve_label_alias(label.name),
                          [](const auto& member) { return member.first; });
    const bool is_alias_field =
        label.origin == Origin::kField && built_in != built_ins.end() && built_in->first != field.path;
    if (is_stored && !is_alias_field && built_in != built_ins.end() && built_in->second == field.value) continue;
    if (!is_stored && (label.name == kServiceLabel || label.name == kLevelLabel)) {
      built_in->second = label.value;
      continue;
    }
    const std::string_view name = get_first_key(field.path);
    const bool is_built_in = get_label_source(name) != LabelSource::kField && resolve_label_alias(name) == name;
    if (is_built_in || is_provenance_key(name)) {
      const std::string_view raw_suffix = has_raw_level && name == kLevelLabel ? "_raw_raw" : kRawSuffix;
      suffix = is_built_in && is_stored ? kRawSuffix : kConflictSuffix;
      field.path =
          texts.emplace_front(std::string(field.path).insert(name.size(), suffix == kRawSuffix ? raw_suffix : suffix));
    }
    if (field.type == FieldType::kJson && std::ranges::any_of(field.value, is_control_character)) {
      // This is white space, which the gateway would take for a deferred escape.
      std::ranges::replace_if(texts.emplace_front(field.value), is_control_character, ' ');
      field.value = texts.front();
    }
    if (!suffix.empty()) derived_keys.push_back({fields.size(), suffix, is_stored});
    fields.push_back(field);
  }
  std::unordered_set<std::string_view> paths;  // Of the first `listed_count` fields.
  size_t listed_count = 0;
  // An empty field under a built-in name or its alias is no label.
  for (const Label& label : line.get_empty_built_in_fields()) {
    if (label.origin == Origin::kStream) continue;
    const Field& field = *label.field;
    const std::string_view name = get_first_key(field.path);
    const bool is_alias = resolve_label_alias(label.name) != label.name;
    // On a row without stream labels, it only marks an event whose message is empty.
    if (!is_alias && !line.has_stream_labels()) continue;
    if (!is_alias || name == kServiceLabel) {
      derived_keys.push_back({fields.size(), kRawSuffix});
      fields.push_back({texts.emplace_front(field.path).insert(name.size(), kRawSuffix)});
      continue;
    }
    while (listed_count < fields.size()) paths.insert(fields[listed_count++].path);
    const bool is_displaced = paths.contains(field.path);
    if (name == field.path) derived_keys.push_back({fields.size(), kConflictSuffix});
    fields.push_back(is_displaced ? Field{texts.emplace_front(std::string(field.path).append(kConflictSuffix))}
                                  : field);
  }
  rename_duplicate_keys(fields, {derived_keys.data(), derived_keys.size()}, texts);
  output.append(R"({"timestamp":")");
  append_rfc3339(output, line.get_timestamp_ns());
  output.push_back('"');
  for (const auto& [name, value] : built_ins) {
    if (!value.empty() || name == kMessageLabel) append_member(output, name, value);
  }
  append_field_members(output, fields, [this](std::string& json, std::string_view text) { append_string(json, text); });
  if (format_ == LineFormat::kNativeWithProvenance) {
    fmt::format_to(std::back_inserter(output), R"(,"_shard":{},"_block":{})", key.shard, key.block);
  }
  output.push_back('}');
}

// Appends an object of the labels with the given origin, or of all labels, sorted by name.
void LineRenderer::append_loki_labels(std::string& output, const LogLine& line, std::optional<Origin> origin) const {
  absl::InlinedVector<Label, 16> labels;
  if (line.has_service()) labels.push_back({kServiceAliasLabel, line.get_service(), Origin::kStream});
  if (!line.get_level().empty()) labels.push_back({kDetectedLevelLabel, line.get_level(), Origin::kField});
  if (line.has_level() && !line.has_stream_labels()) labels.push_back({kLevelLabel, line.get_level(), Origin::kStream});
  labels.insert(labels.end(), line.get_labels().begin(), line.get_labels().end());
  absl::InlinedVector<std::pair<std::string_view, const Label*>, 16> order;
  for (const Label& label : labels) order.emplace_back(label.name, &label);
  std::ranges::sort(order);
  output.push_back('{');
  for (size_t index = 0; index < labels.size(); ++index) {
    const Label& label = *order[index].second;
    const bool is_overridden = index + 1 < labels.size() && order[index + 1].first == label.name;
    if (!is_overridden && (!origin || label.origin == origin)) append_member(output, label.name, label.value);
  }
  output.push_back('}');
}

void LineRenderer::append_loki_entry(std::string& output, const LogLine& line) const {
  fmt::format_to(std::back_inserter(output), R"(["{}",)", line.get_timestamp_ns());
  append_string(output, line.get_message());
  if (format_ == LineFormat::kLokiCategorized) {
    output.append(R"(,{"structuredMetadata":)");
    append_loki_labels(output, line, Origin::kField);
    if (std::ranges::count(line.get_labels(), Origin::kStage, &Label::origin) > 0) {
      output.append(R"(,"parsed":)");
      append_loki_labels(output, line, Origin::kStage);
    }
    output.push_back('}');
  }
  output.push_back(']');
}

void LineRenderer::append_text(std::string& output, const LogLine& line, const LineKey& key) const {
  if (format_ == LineFormat::kLoki || format_ == LineFormat::kLokiCategorized) {
    append_loki_entry(output, line);
  } else {
    append_native_line(output, line, key);
  }
}

void LineRenderer::append_stream(std::string& output, const LogLine& line) const {
  if (format_ == LineFormat::kLoki) append_loki_labels(output, line, std::nullopt);
  if (format_ == LineFormat::kLokiCategorized) append_loki_labels(output, line, Origin::kStream);
}

}  // namespace wintrail
