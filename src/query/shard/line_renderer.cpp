#include "query/shard/line_renderer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <forward_list>

#include "common/json_text.h"
#include "common/timestamp.h"

namespace wintrail {
namespace {

using Origin = Label::Origin;

void append_key(std::string& output, std::string_view key) {
  if (output.back() != '{') output.push_back(',');
  append_json_string(output, key);
  output.push_back(':');
}

void append_member(std::string& output, std::string_view key, std::string_view value) {
  append_key(output, key);
  append_json_string(output, value);
}

// Restores nesting: closes the objects of `open_prefix` that `field` is outside of, and opens those that it needs.
// A prefix ends with a separator. Returns the new prefix.
std::string_view append_field(std::string& output, const Field& field, std::string_view open_prefix) {
  std::string_view path = field.path;
  while (!path.starts_with(open_prefix)) {
    output.push_back('}');
    open_prefix.remove_suffix(1);
    open_prefix = open_prefix.substr(0, open_prefix.rfind(kPathSeparator) + 1);
  }
  path.remove_prefix(open_prefix.size());
  for (size_t end = 0; (end = path.find(kPathSeparator)) != std::string_view::npos; path.remove_prefix(end + 1)) {
    append_key(output, path.substr(0, end));
    output.push_back('{');
  }
  append_key(output, path);
  if (field.type == FieldType::kString) {
    append_json_string(output, field.value);
  } else {
    output.append(field.value);
  }
  return field.path.substr(0, field.path.size() - path.size());
}

void append_native_line(std::string& output, const LogLine& line, const LineKey& key, LineFormat format) {
  output.append(R"({"timestamp":")");
  append_rfc3339(output, line.get_timestamp_ns());
  output.push_back('"');
  for (const Label& label : line.get_labels()) {
    if (label.origin == Origin::kStream) append_member(output, label.name, label.value);
  }
  append_member(output, kMessageLabel, line.get_message());
  const auto is_provenance_key = [&](std::string_view name) {
    return format == LineFormat::kNativeWithProvenance && (name == "_shard" || name == "_block");
  };
  std::forward_list<std::string> renamed_paths;
  std::string_view open_prefix;
  for (const Label& label : line.get_labels()) {
    if (label.origin != Origin::kField) continue;
    const std::string_view path = label.field->path;
    const std::string_view name = path.substr(0, path.find(kPathSeparator));
    if (!is_provenance_key(name)) {
      open_prefix = append_field(output, *label.field, open_prefix);
      continue;
    }
    const std::string& renamed_path =
        renamed_paths.emplace_front(std::string(path).insert(name.size(), kConflictSuffix));
    open_prefix = append_field(output, {renamed_path, label.field->value, label.field->type}, open_prefix);
  }
  output.append(std::ranges::count(open_prefix, kPathSeparator), '}');
  for (const Label& label : line.get_labels()) {
    if (label.origin != Origin::kStage) continue;
    const bool is_taken = get_label_source(label.name) != LabelSource::kField || is_provenance_key(label.name);
    append_member(output, std::string(label.name).append(is_taken ? kConflictSuffix : ""), label.value);
  }
  if (format == LineFormat::kNativeWithProvenance) {
    fmt::format_to(std::back_inserter(output), R"(,"_shard":{},"_block":{})", key.shard, key.block);
  }
  output.push_back('}');
}

// Appends an object of the labels with the given origin, or of all labels, sorted by name.
void append_loki_labels(std::string& output, const LogLine& line, std::optional<Origin> origin) {
  absl::InlinedVector<std::tuple<std::string_view, size_t, std::string_view>, 16> labels;
  std::string_view level;
  for (const Label& label : line.get_labels()) {
    if (label.name == kLevelLabel) level = label.value;
    if (origin && label.origin != origin) continue;
    labels.emplace_back(label.name == kServiceLabel ? kServiceAliasLabel : label.name, labels.size(), label.value);
  }
  if (!level.empty() && (!origin || origin == Origin::kField)) labels.emplace_back(kDetectedLevelLabel, 0, level);
  std::ranges::sort(labels);
  output.push_back('{');
  for (size_t index = 0; index < labels.size(); ++index) {
    const auto& [name, order, value] = labels[index];
    const bool is_overridden = index + 1 < labels.size() && std::get<0>(labels[index + 1]) == name;
    if (!is_overridden) append_member(output, name, value);
  }
  output.push_back('}');
}

void append_loki_entry(std::string& output, const LogLine& line, LineFormat format) {
  fmt::format_to(std::back_inserter(output), R"(["{}",)", line.get_timestamp_ns());
  append_json_string(output, line.get_message());
  if (format == LineFormat::kLokiCategorized) {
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

}  // namespace

void append_line_text(std::string& output, const LogLine& line, const LineKey& key, LineFormat format) {
  if (format == LineFormat::kLoki || format == LineFormat::kLokiCategorized) {
    append_loki_entry(output, line, format);
  } else {
    append_native_line(output, line, key, format);
  }
}

void append_line_stream(std::string& output, const LogLine& line, LineFormat format) {
  if (format == LineFormat::kLoki) append_loki_labels(output, line, std::nullopt);
  if (format == LineFormat::kLokiCategorized) append_loki_labels(output, line, Origin::kStream);
}

}  // namespace wintrail
