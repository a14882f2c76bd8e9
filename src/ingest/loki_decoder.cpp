// Loki's push API. Labels become stream labels, structured metadata becomes fields, and the line is the message.

#include "common/go_string.h"
#include "common/timestamp.h"
#include "ingest/decoders.h"
#include "ingest/level.h"
#include "ingest/level_detection.h"
#include "ingest/protobuf.h"

namespace wintrail {
namespace {

// Both are in Loki's order.
constexpr auto kServiceLabels = std::to_array<std::string_view>({"service_name", "service"});
constexpr auto kInferredServiceLabels = std::to_array<std::string_view>(
    {"app", "application", "app_name", "name", "app_kubernetes_io_name", "container", "container_name",
     "k8s_container_name", "component", "workload", "job", "k8s_job_name"});

// What both encodings do with a stream's labels and with each of its entries.
class StreamWriter {
 public:
  StreamWriter(const DecodeParameters& parameters, DecodeContext& context)
      : default_service_(parameters.default_service),
        sink_(context.sink),
        labels_(context.shared_fields),
        entry_(context.row_fields) {}

  // Call this once the labels are in shared_fields.
  void start_stream() {
    service_ = select_service();
    level_ = detect_label_level(labels_.fields);
    convert_to_stream_labels();
    sink_.start_stream(service_, labels_.fields);
  }

  // Call this once the entry's metadata is in row_fields.
  void add_entry(std::optional<int64_t> timestamp_ns, std::string_view line) {
    Row row{.level = detect_entry_level(line), .message = line, .fields = entry_.fields};
    sink_.add_stream_row(row, timestamp_ns);
  }

  std::string_view select_service() const {
    std::string_view service = find_service(kServiceLabels);
    if (service.empty()) service = default_service_;
    if (service.empty()) service = find_service(kInferredServiceLabels);
    return service.empty() ? kUnknownService : service;
  }

 private:
  // Returns the first value of a label in `names` that is a valid service, or an empty string.
  std::string_view find_service(std::span<const std::string_view> names) const {
    for (const std::string_view name : names) {
      const size_t index = labels_.find_field(name);
      if (index < labels_.fields.size() && is_valid_service(labels_.fields[index].value)) {
        return labels_.fields[index].value;
      }
    }
    return {};
  }

  // Equal label sets give equal fields: sorted by name, without empty values, and with the last value of a repeated
  // name.
  void convert_to_stream_labels() {
    std::vector<Field>& labels = labels_.fields;
    std::erase_if(labels, [](const Field& label) {
      return label.value.empty() || (label.type == FieldType::kJson && label.value == "null");
    });
    if (labels.empty()) labels_.add_field("service_name", service_);
    size_t path_bytes = 0;
    for (const Field& label : labels) path_bytes += kStreamLabelPrefix.size() + label.path.size();
    // In one block of the arena, the addresses of the paths give their input order.
    labels_.arena.reserve_bytes(path_bytes);
    const bool is_sorted = std::ranges::adjacent_find(labels, std::greater_equal(), &Field::path) == labels.end();
    for (Field& label : labels) {
      label.path = labels_.arena.store_text(kStreamLabelPrefix, label.path);
      label.type = FieldType::kString;
    }
    if (is_sorted) return;
    std::ranges::sort(labels, [](const Field& left, const Field& right) {
      const int order = left.path.compare(right.path);
      return order != 0 ? order < 0 : left.path.data() > right.path.data();
    });
    labels.erase(std::ranges::unique(labels, are_texts_equal, &Field::path).begin(), labels.end());
  }

  std::string_view detect_entry_level(std::string_view line) const {
    for (const Field& field : entry_.fields) {
      if (field.path == "detected_level") return normalize_loki_level(field.value);
    }
    if (!level_.empty()) return level_;
    const std::string_view level = detect_label_level(entry_.fields);
    return level.empty() ? detect_line_level(line) : level;
  }

  std::string_view default_service_;
  RowSink& sink_;
  FieldList& labels_;
  FieldList& entry_;
  std::string_view service_;
  std::string_view level_;
};

bool consume_symbol(std::string_view& text, char symbol) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  if (!text.starts_with(symbol)) return false;
  text.remove_prefix(1);
  return true;
}

// Consumes a Go string literal in double quotes.
std::optional<std::string_view> consume_quoted(std::string_view& text, TextArena& arena) {
  if (!consume_symbol(text, '"')) return std::nullopt;
  // Few values have an escape, and a search passes the text before the first one faster than the loop.
  const std::string_view unescaped = text.substr(0, text.find('"'));
  size_t length = std::min(unescaped.find('\\'), unescaped.size());
  bool has_escape = false;
  for (; length < text.size() && text[length] != '"'; ++length) {
    if (text[length] != '\\') continue;
    has_escape = true;
    ++length;
  }
  if (length >= text.size()) return std::nullopt;
  const std::string_view content = text.substr(0, length);
  text.remove_prefix(length + 1);
  if (!has_escape) return content;
  const Result<std::string> value = unescape_go_string(content);
  // Some clients do not escape their values, so a backslash that starts no escape stays as it is.
  return value ? ensure_utf8(arena.store_text(*value), arena) : content;
}

// Parses {name="value", ...}.
bool parse_labels(std::string_view text, FieldList& labels) {
  if (!consume_symbol(text, '{')) return text.empty();
  while (!consume_symbol(text, '}')) {
    std::optional<std::string_view> name;
    if (text.starts_with('"')) {
      name = consume_quoted(text, labels.arena);
    } else {
      name = text.substr(
          0, std::ranges::find_if(text, [](char byte) { return byte == '=' || byte == ' '; }) - text.begin());
      text.remove_prefix(name->size());
    }
    if (!name || !consume_symbol(text, '=')) return false;
    const std::optional<std::string_view> value = consume_quoted(text, labels.arena);
    if (!value || (!consume_symbol(text, ',') && !text.starts_with('}'))) return false;
    labels.add_field(*name, *value);
  }
  return text.find_first_not_of(' ') == std::string_view::npos;
}

void keep_unreadable_timestamp(std::string_view text, DecodeContext& context) {
  context.row_fields.add_field("timestamp", text);
  context.sink.add_warning(context.sink.get_report().line_count + 1,
                           [] { return "unreadable timestamp: the line has its arrival time"; });
}

std::optional<int64_t> read_protobuf_timestamp(std::string_view message, DecodeContext& context) {
  int64_t seconds = 0;
  int64_t nanoseconds = 0;
  for (ProtobufReader reader(message.data(), message.size()); read_next_field(reader);) {
    if (reader.tag_and_type() == make_varint_tag(1)) {
      seconds = reader.get_int64();
    } else if (reader.tag_and_type() == make_varint_tag(2)) {
      nanoseconds = reader.get_int32();
    } else {
      reader.skip();
    }
  }
  const __int128 timestamp_ns = (__int128{seconds} * 1'000'000'000) + nanoseconds;
  if (timestamp_ns == static_cast<int64_t>(timestamp_ns)) return static_cast<int64_t>(timestamp_ns);
  keep_unreadable_timestamp(context.row_fields.arena.store_text(fmt::format("{}", timestamp_ns)), context);
  return std::nullopt;
}

void read_protobuf_entry(std::string_view message, StreamWriter& writer, DecodeContext& context) {
  FieldList& metadata = context.row_fields;
  metadata.clear_fields();
  std::optional<int64_t> timestamp_ns;
  std::string_view line;
  for (ProtobufReader reader(message.data(), message.size()); read_next_field(reader);) {
    switch (reader.tag_and_type()) {
      case make_bytes_tag(1):
        timestamp_ns = read_protobuf_timestamp(read_bytes(reader), context);
        break;
      case make_bytes_tag(2):
        line = read_text(reader, metadata.arena);
        break;
      case make_bytes_tag(3): {
        const auto [name, value] = read_bytes_pair(read_bytes(reader));
        metadata.add_field(ensure_utf8(name, metadata.arena), ensure_utf8(value, metadata.arena));
        break;
      }
      default:
        reader.skip();
    }
  }
  writer.add_entry(timestamp_ns, line);
}

// Reads ["<nanoseconds>", "line", {metadata}].
void read_json_entry(StreamWriter& writer, DecodeContext& context) {
  JsonCursor& cursor = context.cursor;
  FieldList& metadata = context.row_fields;
  metadata.clear_fields();
  std::array<std::string_view, 2> texts;
  size_t index = 0;
  cursor.visit_elements([&] {
    if (index < texts.size()) {
      texts[index++] = cursor.read_as_text(metadata.arena);
    } else if (cursor.peek_character() == '{') {
      metadata.read_object(cursor);
    } else if (!cursor.consume_null()) {
      metadata.read_value(cursor, "metadata");
    }
  });
  if (index < texts.size()) return cursor.set_error();
  const std::optional<int64_t> timestamp_ns = parse_timestamp(texts[0]);
  if (!timestamp_ns) keep_unreadable_timestamp(texts[0], context);
  writer.add_entry(timestamp_ns, texts[1]);
}

void read_json_labels(const StreamWriter& writer, DecodeContext& context) {
  JsonCursor& cursor = context.cursor;
  FieldList& labels = context.shared_fields;
  std::vector<size_t> nested_indexes;
  const auto read_other_value = [&](std::string_view name) {
    size_t index = labels.fields.size();
    labels.read_value(cursor, name);
    while (index < labels.fields.size()) nested_indexes.push_back(index++);
  };
  cursor.visit_members(
      labels.arena, [&](std::string_view name, std::string_view value) { labels.add_field(name, value); },
      [&](std::string_view name, std::string_view text) { labels.add_field(name, text, FieldType::kJson); },
      read_other_value);
  if (nested_indexes.empty()) return;
  const std::string_view flat_service = writer.select_service();
  // A stream label has no nesting, so {"a":{"b":1}} gives a_b.
  for (const size_t index : nested_indexes) {
    std::string path(labels.fields[index].path);
    std::ranges::replace(path, kPathSeparator, '_');
    labels.fields[index].path = labels.arena.store_text(path);
  }
  context.has_nested_service |= writer.select_service() != flat_service;
}

void read_json_stream(StreamWriter& writer, DecodeContext& context) {
  JsonCursor& cursor = context.cursor;
  FieldList& labels = context.shared_fields;
  labels.clear_fields();
  const JsonCursor::Checkpoint start = cursor.get_checkpoint();
  bool has_labels = false;
  const auto read_labels = [&] {
    has_labels = true;
    read_json_labels(writer, context);
  };
  cursor.visit_header_and_list(
      "stream", "values", labels.arena, read_labels, [&] { writer.start_stream(); },
      [&] { read_json_entry(writer, context); });
  if (has_labels) return;
  cursor.restore_checkpoint(start);
  cursor.visit_member("labels", labels.arena, [] {
    throw_failure(ErrorCode::kBadRequest, R"(a stream has the member "labels"; put its labels in the object "stream")");
  });
}

}  // namespace

void decode_loki_protobuf(std::string_view body, const DecodeParameters& parameters, DecodeContext& context) {
  StreamWriter writer(parameters, context);
  FieldList& labels = context.shared_fields;
  visit_bytes_fields(body, 1, [&](std::string_view stream) {
    labels.clear_fields();
    const std::string_view label_text = ensure_utf8(find_bytes_field(stream, 1), labels.arena);
    if (!parse_labels(label_text, labels)) {
      labels.add_field("labels", label_text);
      context.sink.add_warning(context.sink.get_report().line_count + 1,
                               [] { return "unreadable labels: their text is kept in the field \"labels\""; });
    }
    writer.start_stream();
    visit_bytes_fields(stream, 2, [&](std::string_view entry) { read_protobuf_entry(entry, writer, context); });
  });
}

void decode_loki_json(std::string_view body, const DecodeParameters& parameters, DecodeContext& context) {
  StreamWriter writer(parameters, context);
  TextArena arena;
  context.cursor.read_document(
      body, [&] { context.cursor.visit_required_list("streams", arena, [&] { read_json_stream(writer, context); }); });
}

}  // namespace wintrail
