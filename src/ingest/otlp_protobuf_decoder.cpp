// ExportLogsServiceRequest in protobuf. The field numbers are those of opentelemetry-proto's logs.proto.
#include <absl/strings/escaping.h>

#include <cmath>

#include "ingest/otlp_writer.h"
#include "ingest/protobuf.h"

namespace wintrail {
namespace {

AnyValue read_any_value(std::string_view message, TextArena& arena, ContainerBuilder& containers);

// Reads an ArrayValue or a KeyValueList.
AnyValue read_container(std::string_view message, bool is_map, TextArena& arena, ContainerBuilder& containers) {
  containers.start_container(is_map);
  visit_bytes_fields(message, 1, [&](std::string_view element) {
    const auto [key, value] = is_map ? read_bytes_pair(element) : std::pair(std::string_view(), element);
    containers.add_element(ensure_utf8(key, arena), read_any_value(value, arena, containers));
  });
  return containers.finish_container(arena);
}

AnyValue convert_bytes(std::string_view bytes, TextArena& arena) {
  return {arena.store_text(absl::Base64Escape({bytes.data(), bytes.size()})), FieldType::kString};
}

AnyValue convert_double(double value, TextArena& arena) {
  if (std::isfinite(value)) return {arena.store_text(fmt::format("{}", value))};
  return {std::isnan(value) ? "NaN" : value > 0 ? "Infinity" : "-Infinity", FieldType::kString};
}

AnyValue read_any_value(std::string_view message, TextArena& arena, ContainerBuilder& containers) {
  for (ProtobufReader reader(message.data(), message.size()); read_next_field(reader); reader.skip()) {
    switch (reader.tag_and_type()) {
      case make_bytes_tag(1):
        return {read_text(reader, arena), FieldType::kString};
      case make_varint_tag(2):
        return {reader.get_uint64() != 0 ? "true" : "false"};
      case make_varint_tag(3):
        return {arena.store_integer(reader.get_int64())};
      case make_fixed64_tag(4):
        return convert_double(reader.get_double(), arena);
      case make_bytes_tag(5):
      case make_bytes_tag(6): {
        if (containers.is_at_max_depth()) return convert_bytes(message, arena);
        const bool is_map = reader.tag() == 6;
        return read_container(read_bytes(reader), is_map, arena, containers);
      }
      case make_bytes_tag(7):
        return convert_bytes(read_bytes(reader), arena);
      default:
        break;
    }
  }
  return {};
}

std::string_view convert_to_hex(std::string_view bytes, TextArena& arena) {
  static constexpr std::string_view kDigits = "0123456789abcdef";
  char* output = arena.reserve_bytes(2 * bytes.size());
  for (const char byte : bytes) {
    *output++ = kDigits[static_cast<uint8_t>(byte) >> 4];
    *output++ = kDigits[byte & 0xf];
  }
  return arena.commit_bytes(2 * bytes.size());
}

class ProtobufDecoder {
 public:
  ProtobufDecoder(const DecodeParameters& parameters, DecodeContext& context)
      : writer_(parameters, context),
        containers_(context.sink),
        shared_(context.shared_fields),
        attributes_(context.row_fields) {}

  void read_resource_logs(std::string_view message) {
    shared_.clear_fields();
    visit_bytes_fields(find_bytes_field(message, 1), 1, [&](std::string_view pair) { read_attribute(pair, shared_); });
    writer_.start_resource();
    bool has_scope_logs = false;
    visit_bytes_fields(message, 2, [&](std::string_view scope_logs) {
      has_scope_logs = true;
      read_scope_logs(scope_logs);
    });
    if (has_scope_logs) return;
    // The deprecated instrumentation_library_logs has the same layout. An exporter that sets both repeats its records.
    visit_bytes_fields(message, 1000, [&](std::string_view scope_logs) { read_scope_logs(scope_logs); });
  }

 private:
  void read_scope_logs(std::string_view message) {
    const std::string_view scope = find_bytes_field(message, 1);
    const auto [name, version] = read_bytes_pair(scope);
    writer_.clear_scope();
    visit_bytes_fields(scope, 3, [&](std::string_view pair) { read_attribute(pair, shared_); });
    writer_.add_scope_name(ensure_utf8(name, shared_.arena), ensure_utf8(version, shared_.arena));
    visit_bytes_fields(message, 2, [&](std::string_view record) { read_record(record); });
  }

  [[gnu::always_inline]] void read_attribute(std::string_view message, FieldList& list) {
    auto [key, value_message] = read_bytes_pair(message);
    if (const auto text = consume_short_field(value_message, 1))
      return list.add_field(ensure_utf8(key, list.arena), ensure_utf8(*text, list.arena));
    const AnyValue value = read_any_value(value_message, list.arena, containers_);
    writer_.add_attribute(list, ensure_utf8(key, list.arena), value);
  }

  void read_record(std::string_view message) {
    attributes_.clear_fields();
    OtlpRecord record;
    for (ProtobufReader reader(message.data(), message.size()); read_next_field(reader);)
      read_record_field(reader, record);
    writer_.add_record(record);
  }

  void read_record_field(ProtobufReader& reader, OtlpRecord& record) {
    TextArena& arena = attributes_.arena;
    switch (reader.tag_and_type()) {
      case make_fixed64_tag(1):
        record.time_ns = reader.get_fixed64();
        break;
      case make_varint_tag(2):
        record.severity_number = reader.get_uint64();
        break;
      case make_bytes_tag(3):
        record.severity_text = read_text(reader, arena);
        break;
      case make_bytes_tag(5):
        record.body = read_any_value(read_bytes(reader), arena, containers_);
        break;
      case make_bytes_tag(6):
        read_attribute(read_bytes(reader), attributes_);
        break;
      case make_fixed32_tag(8):
        record.flags = reader.get_fixed32();
        break;
      case make_bytes_tag(9):
        record.trace_id = convert_to_hex(read_bytes(reader), arena);
        break;
      case make_bytes_tag(10):
        record.span_id = convert_to_hex(read_bytes(reader), arena);
        break;
      case make_fixed64_tag(11):
        record.observed_time_ns = reader.get_fixed64();
        break;
      case make_bytes_tag(12):
        record.event_name = read_text(reader, arena);
        break;
      default:
        reader.skip();
    }
  }

  OtlpWriter writer_;
  ContainerBuilder containers_;
  FieldList& shared_;
  FieldList& attributes_;
};

}  // namespace

void decode_otlp_protobuf(std::string_view body, const DecodeParameters& parameters, DecodeContext& context) {
  ProtobufDecoder decoder(parameters, context);
  visit_bytes_fields(body, 1, [&](std::string_view resource_logs) { decoder.read_resource_logs(resource_logs); });
}

}  // namespace wintrail
