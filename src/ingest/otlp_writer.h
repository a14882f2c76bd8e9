// What both encodings of OTLP do with resources, scopes and log records. Attributes become fields under their own,
// usually dotted, names.
#pragma once

#include "ingest/decoders.h"
#include "ingest/repeated_paths.h"

namespace wintrail {

// An array or a map is JSON text. All text here is valid UTF-8.
struct AnyValue {
  std::string_view text = "null";
  FieldType type = FieldType::kJson;
};

// Builds the JSON text of nested arrays and maps.
class ContainerBuilder {
 public:
  static constexpr size_t kMaxValueDepth = 32;

  // `sink` limits the size of the text.
  explicit ContainerBuilder(const RowSink& sink) : sink_(sink) {}

  // The limit is low because each level copies the text below it. Decoders keep a deeper container as a string, in the
  // request's encoding, because an exporter drops the whole batch after an error.
  bool is_at_max_depth() const { return open_containers_.size() == kMaxValueDepth; }
  void start_container(bool is_map);
  // An array ignores `key`.
  void add_element(std::string_view key, const AnyValue& value);
  // The outermost container is stored in `arena`. An inner one is valid until the next call.
  AnyValue finish_container(TextArena& arena);

 private:
  void append_string(std::string& text, std::string_view content) const;

  const RowSink& sink_;
  std::vector<std::string> open_containers_;
  std::string finished_container_;
};

struct OtlpRecord {
  uint64_t time_ns = 0;
  uint64_t observed_time_ns = 0;
  uint64_t severity_number = 0;
  uint64_t flags = 0;
  std::string_view severity_text;
  AnyValue body;
  std::string_view trace_id;  // In lower-case hexadecimal, like span_id.
  std::string_view span_id;
  std::string_view event_name;
};

class OtlpWriter {
 public:
  OtlpWriter(const DecodeParameters& parameters, DecodeContext& context)
      : default_service_(parameters.default_service), context_(context) {}

  // Call this once the resource's attributes are in shared_fields.
  void start_resource();
  // Removes the previous scope's fields from shared_fields, so that the next one can add its own.
  void clear_scope() {
    // Their text stays until the next resource, even if no row has used it.
    context_.sink.check_expansion(context_.shared_fields.arena.get_used_bytes());
    context_.shared_fields.fields.resize(resource_field_count_);
    has_stream_ = false;
  }
  void add_scope_name(std::string_view name, std::string_view version);
  // Call this once the record's attributes are in row_fields.
  void add_record(const OtlpRecord& record);

  // A map adds a field for each of its leaves.
  void add_attribute(FieldList& list, std::string_view key, const AnyValue& value) {
    const bool is_map = value.type == FieldType::kJson && value.text.starts_with('{');
    is_map ? add_map(list, key, value.text) : list.add_field(key, value.text, value.type);
  }

 private:
  void add_map(FieldList& list, std::string_view path, std::string_view json_text);
  std::string_view convert_severity(const OtlpRecord& record);
  // Sets all_fields_ to the shared fields, followed by those of the record.
  void join_fields();
  std::string_view detect_level(const OtlpRecord& record);
  void mark_stream_labels();
  std::optional<int64_t> convert_times(const OtlpRecord& record);

  std::string_view default_service_;
  DecodeContext& context_;
  std::string_view service_;
  size_t resource_field_count_ = 0;
  // Whether the sink and shared_paths_ have the shared fields of the current scope.
  bool has_stream_ = false;
  PathFilter shared_paths_;
  std::vector<Field> all_fields_;
};

}  // namespace wintrail
