#include "query/shard/line_renderer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/json_text.h"
#include "common/timestamp.h"
#include "query/pipeline/field_json.h"
#include "query/pipeline/shown_fields.h"

namespace wintrail {
namespace {

using Origin = Label::Origin;

constexpr size_t kEscapeChunkBytes = 4096;
// Beyond this much output, the escapes of short texts are deferred too, since a line can have very many.
constexpr size_t kMaxEscapedBytes = size_t{1} << 20;

bool is_control_character(uint8_t byte) { return byte < ' '; }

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
  ShownFields shown(line, format_ == LineFormat::kNativeWithProvenance);
  for (Field& field : shown.fields) {
    if (field.type != FieldType::kJson || std::ranges::none_of(field.value, is_control_character)) continue;
    // This is white space, which the gateway would take for a deferred escape.
    std::ranges::replace_if(shown.texts.emplace_front(field.value), is_control_character, ' ');
    field.value = shown.texts.front();
  }
  output.append(R"({"timestamp":")");
  append_rfc3339(output, line.get_timestamp_ns());
  output.push_back('"');
  for (const auto& [name, value] : shown.built_ins) {
    if (!value.empty() || name == kMessageLabel) append_member(output, name, value);
  }
  append_field_members(output, shown.fields,
                       [this](std::string& json, std::string_view text) { append_string(json, text); });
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
  std::ranges::copy_if(line.get_labels(), std::back_inserter(labels), &Label::is_listed);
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
