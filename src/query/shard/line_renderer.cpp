#include "query/shard/line_renderer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <forward_list>

#include "common/json_text.h"
#include "common/timestamp.h"
#include "query/pipeline/field_json.h"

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

void append_native_line(std::string& output, const LogLine& line, const LineKey& key, LineFormat format) {
  std::array<std::pair<std::string_view, std::string_view>, 3> built_ins = {
      {{kServiceLabel, line.get_service()},
       {kLevelLabel, line.get_level()},
       {kMessageLabel, line.is_message_derived() ? "" : line.get_message()}}};
  const auto is_provenance_key = [&](std::string_view name) {
    return format == LineFormat::kNativeWithProvenance && (name == "_shard" || name == "_block");
  };
  absl::InlinedVector<Field, 32> fields;
  std::forward_list<std::string> renamed_paths;
  for (const Label& label : line.get_labels()) {
    const bool is_stored = label.origin != Origin::kStage;
    Field field = is_stored ? *label.field : Field{label.name, label.value};
    if (label.origin == Origin::kStream) field.path.remove_prefix(kStreamLabelPrefix.size());
    auto* const built_in =
        std::ranges::find(built_ins, field.path == kDetectedLevelLabel ? "" : resolve_label_alias(label.name),
                          [](const auto& member) { return member.first; });
    if (is_stored && built_in != built_ins.end() && built_in->second == field.value) continue;
    if (!is_stored && (label.name == kServiceLabel || label.name == kLevelLabel)) {
      built_in->second = label.value;
      continue;
    }
    const std::string_view name = field.path.substr(0, field.path.find(kPathSeparator));
    const bool is_built_in = get_label_source(name) != LabelSource::kField && resolve_label_alias(name) == name;
    if (is_built_in || is_provenance_key(name)) {
      field.path = renamed_paths.emplace_front(
          std::string(field.path).insert(name.size(), is_built_in && is_stored ? "_raw" : kConflictSuffix));
    }
    fields.push_back(field);
  }
  output.append(R"({"timestamp":")");
  append_rfc3339(output, line.get_timestamp_ns());
  output.push_back('"');
  for (const auto& [name, value] : built_ins) {
    if (!value.empty() || name == kMessageLabel) append_member(output, name, value);
  }
  append_field_members(output, fields);
  if (format == LineFormat::kNativeWithProvenance) {
    fmt::format_to(std::back_inserter(output), R"(,"_shard":{},"_block":{})", key.shard, key.block);
  }
  output.push_back('}');
}

// Appends an object of the labels with the given origin, or of all labels, sorted by name.
void append_loki_labels(std::string& output, const LogLine& line, std::optional<Origin> origin) {
  absl::InlinedVector<Label, 16> labels;
  if (!line.get_service().empty()) labels.push_back({kServiceAliasLabel, line.get_service(), Origin::kStream});
  if (!line.get_level().empty()) {
    labels.push_back({kDetectedLevelLabel, line.get_level(), Origin::kField});
    if (!line.has_stream_labels()) labels.push_back({kLevelLabel, line.get_level(), Origin::kStream});
  }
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
