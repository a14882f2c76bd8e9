#include "ingest/otlp_writer.h"

#include "common/json_text.h"
#include "http/http.h"
#include "ingest/event_mapper.h"
#include "ingest/level.h"
#include "ingest/level_detection.h"
#include "ingest/name_table.h"

namespace wintrail {
namespace {

constexpr uint64_t kSeveritiesPerLevel = 4;

struct AttributeName {
  std::string_view name;
};

// With service.name, these are the resource attributes that Loki makes stream labels by default.
constexpr auto kStreamAttributes = std::to_array<AttributeName>({{"service.namespace"},
                                                                 {"service.instance.id"},
                                                                 {"deployment.environment"},
                                                                 {"deployment.environment.name"},
                                                                 {"cloud.region"},
                                                                 {"cloud.availability_zone"},
                                                                 {"container.name"},
                                                                 {"k8s.cluster.name"},
                                                                 {"k8s.container.name"},
                                                                 {"k8s.cronjob.name"},
                                                                 {"k8s.daemonset.name"},
                                                                 {"k8s.deployment.name"},
                                                                 {"k8s.job.name"},
                                                                 {"k8s.namespace.name"},
                                                                 {"k8s.pod.name"},
                                                                 {"k8s.replicaset.name"},
                                                                 {"k8s.statefulset.name"}});
constexpr NameTable kStreamAttributeTable(kStreamAttributes);

void add_text_field(FieldList& list, std::string_view path, std::string_view value) {
  if (!value.empty()) list.add_field(path, value);
}

void add_number_field(FieldList& list, std::string_view path, uint64_t value) {
  if (value != 0) list.add_field(path, list.arena.store_integer(value), FieldType::kJson);
}

// The specification treats an id of all zeros as absent.
void add_id_field(FieldList& list, std::string_view path, std::string_view id) {
  if (id.find_first_not_of('0') != std::string_view::npos) list.add_field(path, id);
}

}  // namespace

void ContainerBuilder::start_container(bool is_map) { open_containers_.emplace_back(is_map ? "{" : "["); }

// An escape takes up to six bytes for one, so the size is checked as the text grows.
void ContainerBuilder::append_string(std::string& text, std::string_view content) const {
  constexpr size_t kStepBytes = 64 << 10;
  text += '"';
  for (size_t offset = 0; offset < content.size(); offset += kStepBytes) {
    append_json_escaped(text, content.substr(offset, kStepBytes));
    sink_.check_expansion(text.size());
  }
  text += '"';
}

void ContainerBuilder::add_element(std::string_view key, const AnyValue& value) {
  std::string& text = open_containers_.back();
  if (text.size() > 1) text += ',';
  if (text[0] == '{') {
    append_string(text, key);
    text += ':';
  }
  value.type == FieldType::kString ? append_string(text, value.text) : void(text += value.text);
}

AnyValue ContainerBuilder::finish_container(TextArena& arena) {
  finished_container_ = std::move(open_containers_.back());
  open_containers_.pop_back();
  finished_container_ += finished_container_[0] == '{' ? '}' : ']';
  return {open_containers_.empty() ? arena.store_text(finished_container_) : finished_container_};
}

void OtlpWriter::start_resource() {
  FieldList& resource = context_.shared_fields;
  const size_t index = resource.find_field("service.name");
  if (index < resource.fields.size() && is_valid_service(resource.fields[index].value)) {
    service_ = resource.take_field(index);
  } else {
    service_ = default_service_.empty() ? kUnknownService : default_service_;
  }
  mark_stream_labels();
  resource_field_count_ = resource.fields.size();
  has_stream_ = false;
}

// Moves the stream labels to the front, sorted by name.
void OtlpWriter::mark_stream_labels() {
  static const std::string kServiceNamePath = std::string(kStreamLabelPrefix) + "service_name";
  FieldList& resource = context_.shared_fields;
  auto labels_end = resource.fields.begin();
  for (auto field = labels_end; field != resource.fields.end(); ++field) {
    const AttributeName* attribute = kStreamAttributeTable.find_entry(field->path);
    if (attribute == nullptr || attribute->name != field->path || field->value.empty()) continue;
    const std::string_view path = resource.arena.store_text(kStreamLabelPrefix, field->path);
    const auto position = std::ranges::lower_bound(resource.fields.begin(), labels_end, path, {}, &Field::path);
    if (position->path == path) continue;
    field->path = path;
    std::rotate(position, field, field + 1);
    ++labels_end;
  }
  // A row without a stream label would have the series of its service and level.
  if (labels_end == resource.fields.begin()) resource.fields.insert(labels_end, {kServiceNamePath, service_});
}

void OtlpWriter::add_scope_name(std::string_view name, std::string_view version) {
  add_text_field(context_.shared_fields, "scope_name", name);
  add_text_field(context_.shared_fields, "scope_version", version);
}

void OtlpWriter::add_record(const OtlpRecord& record) {
  FieldList& list = context_.row_fields;
  add_id_field(list, "trace_id", record.trace_id);
  add_id_field(list, "span_id", record.span_id);
  add_number_field(list, "trace_flags", record.flags);
  // Queries for Loki use this name. An attribute keeps it.
  const auto lacks_flags = [](const FieldList& other) { return other.find_field("flags") >= other.fields.size(); };
  if (record.flags != 0 && lacks_flags(list) && lacks_flags(context_.shared_fields))
    add_number_field(list, "flags", record.flags);
  add_text_field(list, "event_name", record.event_name);
  const bool has_body = record.body.type == FieldType::kString || record.body.text != "null";
  Row row{.service = service_, .level = convert_severity(record), .message = has_body ? record.body.text : ""};
  const std::optional<int64_t> timestamp_ns = convert_times(record);
  RowSink& sink = context_.sink;
  if (!std::exchange(has_stream_, true)) {
    sink.start_stream(service_, context_.shared_fields.fields);
    shared_paths_ = {};
    shared_paths_.add_paths(context_.shared_fields.fields);
  }
  PathFilter paths = shared_paths_;
  paths.add_paths(list.fields);
  if (paths.may_have_repeated_path()) {
    join_fields();
    row.fields = all_fields_;
    if (rename_hidden_fields(all_fields_, list.arena)) return sink.add_row(row, timestamp_ns);
  }
  row.fields = list.fields;
  sink.add_stream_row(row, timestamp_ns);
}

std::string_view OtlpWriter::convert_severity(const OtlpRecord& record) {
  FieldList& list = context_.row_fields;
  const uint64_t offset = record.severity_number - 1;
  const bool has_level = offset < kSeveritiesPerLevel * kLevelNames.size();
  const std::string_view level = has_level ? kLevelNames[offset / kSeveritiesPerLevel] : detect_level(record);
  // Queries for Loki filter on these two.
  add_number_field(list, "severity_number", record.severity_number);
  add_text_field(list, "severity_text", record.severity_text);
  if (!are_texts_equal(record.severity_text, level)) add_text_field(list, "level_raw", record.severity_text);
  return level;
}

void OtlpWriter::join_fields() {
  all_fields_ = context_.shared_fields.fields;
  all_fields_.insert(all_fields_.end(), context_.row_fields.fields.begin(), context_.row_fields.fields.end());
}

// For a record without a valid severity number.
std::string_view OtlpWriter::detect_level(const OtlpRecord& record) {
  join_fields();
  std::string_view text = record.severity_text;
  if (text.empty() || text.size() > kMaxLevelBytes) text = detect_label_level(all_fields_);
  if (text.empty()) text = detect_line_level(record.body.text);
  std::string_view level = find_level_name(text, all_fields_);
  if (level.empty()) level = normalize_level(text);
  return level.empty() ? text : level;
}

std::optional<int64_t> OtlpWriter::convert_times(const OtlpRecord& record) {
  FieldList& list = context_.row_fields;
  const uint64_t time_ns = record.time_ns != 0 ? record.time_ns : record.observed_time_ns;
  if (record.observed_time_ns != time_ns) add_number_field(list, "observed_timestamp", record.observed_time_ns);
  if (static_cast<int64_t>(time_ns) > 0) return time_ns;
  add_number_field(list, "timestamp", time_ns);
  return std::nullopt;
}

void OtlpWriter::add_map(FieldList& list, std::string_view path, std::string_view json_text) {
  static const std::string kPadding(kBodyPadding, '\0');
  const std::string_view padded_text = list.arena.store_text(json_text, kPadding);
  JsonCursor& cursor = context_.map_cursor;
  cursor.read_document(padded_text.substr(0, json_text.size()), [&] { list.read_value(cursor, path); });
}

}  // namespace wintrail
