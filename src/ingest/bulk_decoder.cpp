// Elasticsearch's bulk format: each action line is followed by a document, except for a delete.
#include "common/utf8.h"
#include "http/http.h"
#include "ingest/binary_format.h"
#include "ingest/decoders.h"
#include "ingest/event_mapper.h"
#include "ingest/line_reader.h"

namespace wintrail {
namespace {

// The response to a rejected action is several times larger than the action.
constexpr uint64_t kMaxRejectedCount = 100'000;

struct BulkAction {
  BulkItem item = BulkItem::kIndexed;
  std::string_view index;
  std::string_view id;
};

std::optional<BulkItem> parse_action_name(std::string_view name) {
  if (name == "index") return BulkItem::kIndexed;
  if (name == "create") return BulkItem::kCreated;
  if (name == "update") return BulkItem::kUpdateRejected;
  if (name == "delete") return BulkItem::kDeleteRejected;
  return std::nullopt;
}

// The result refers to `storage`, because the next line may replace this one's text.
BulkAction read_action(LineReader& reader, std::string_view default_index, FieldList& storage) {
  std::optional<BulkItem> item;
  if (reader.read_object(storage) && !storage.fields.empty()) {
    const std::string_view path = storage.fields[0].path;
    item = parse_action_name(path.substr(0, path.find(kPathSeparator)));
  }
  if (!item) {
    throw_failure(ErrorCode::kBadRequest, R"(line {} is not a bulk action such as {{"create":{{}}}})",
                  reader.get_line_number());
  }
  BulkAction action{.item = *item, .index = default_index};
  for (const Field& field : storage.fields) {
    if (field.value == "null" && field.type == FieldType::kJson) continue;
    if (field.path.ends_with("\xff_index")) action.index = storage.arena.store_text(field.value);
    if (field.path.ends_with("\xff_id")) action.id = storage.arena.store_text(field.value);
  }
  return action;
}

// A field of the document keeps its name.
void add_action_field(FieldList& event, std::string_view name, std::string_view value) {
  const auto field =
      std::ranges::find_if(event.fields, [&](const Field& own) { return has_first_key(own.path, name); });
  if (field == event.fields.end()) return event.add_field(name, value);
  if (field->path != name || field->value != value) event.add_field(event.arena.store_text(name, "_raw"), value);
}

absl::InlinedVector<Field, 2> list_action_fields(const BulkAction& action) {
  absl::InlinedVector<Field, 2> fields;
  if (!action.index.empty()) fields.push_back({"_index", action.index});
  if (!action.id.empty()) fields.push_back({"_id", action.id});
  return fields;
}

std::string_view get_fallback_service(const BulkAction& action) {
  return is_valid_service(action.index) ? action.index : kUnknownService;
}

// The id of an `index` action names an entity, whose state can return to an earlier one.
void count_document_id(const BulkAction& action, RowSink& sink) {
  if (!action.id.empty() && action.item == BulkItem::kCreated) sink.count_identified_row();
}

// `text` is stored if the reader's line is no object.
void add_document(LineReader& reader, std::string_view text, const BulkAction& action, EventMapper& mapper,
                  DecodeContext& context) {
  FieldList& event = context.row_fields;
  const bool is_object = reader.read_object(event);
  if (!is_object) event.clear_fields();
  const size_t own_field_count = event.fields.size();
  for (const Field& field : list_action_fields(action)) add_action_field(event, field.path, field.value);
  count_document_id(action, context.sink);
  const std::string_view service = get_fallback_service(action);
  if (is_object)
    return mapper.add_event(event, reader.get_line_number(), service, event.fields.size() - own_field_count);
  mapper.add_text(text, event.fields, service);
  reader.warn_about_text_line();
}

// Returns `json_text` as one padded line. A line break inside a string, which JSON forbids, becomes its escape.
std::string join_lines(std::string_view json_text) {
  std::string line;
  bool is_in_string = false;
  bool is_escaped = false;
  for (const char character : json_text) {
    if (character != '\n' && character != '\r') {
      line += character;
    } else {
      line += !is_in_string ? " " : character == '\n' ? "\\n" : "\\r";
    }
    if (character == '"' && !is_escaped) is_in_string = !is_in_string;
    is_escaped = character == '\\' && !is_escaped;
  }
  line.reserve(line.size() + kBodyPadding);
  return line;
}

}  // namespace

void decode_elasticsearch_bulk(std::string_view body, const InsertRequest& request, DecodeContext& context) {
  EventMapper mapper(request, context.sink);
  BulkAction action;
  std::string action_line;
  uint64_t rejected_count = 0;
  DecodeReport& report = context.sink.get_report();
  LineReader reader(body, context.cursor, &context.sink);
  JsonLineEncoder encoder(reader, mapper, context.sink, context.line_buffers);
  while (reader.advance_line()) {
    // Shippers repeat one action line throughout a request.
    if (reader.get_line() != action_line) {
      action = read_action(reader, request.parameters.default_index, context.shared_fields);
      action_line = reader.get_line();
      if (report.bulk_indexes.empty() || report.bulk_indexes.back().index != action.index) {
        report.bulk_indexes.push_back({std::string(action.index)});
      }
    }
    report.bulk_items.push_back(action.item);
    ++report.bulk_indexes.back().item_count;
    if (is_rejected(action.item) && ++rejected_count > kMaxRejectedCount) {
      throw_failure(ErrorCode::kTooLarge, "the request has more than {} update or delete actions", kMaxRejectedCount);
    }
    if (action.item == BulkItem::kDeleteRejected) continue;
    if (!is_rejected(action.item) &&
        encoder.encode_document(list_action_fields(action), get_fallback_service(action))) {
      count_document_id(action, context.sink);
      continue;
    }
    const uint64_t action_line_number = reader.get_line_number();
    if (!reader.advance_line()) {
      throw_failure(ErrorCode::kBadRequest, "the bulk action on line {} has no document", action_line_number);
    }
    if (action.item != BulkItem::kUpdateRejected) add_document(reader, reader.get_line(), action, mapper, context);
  }
}

void decode_elasticsearch_document(std::string_view body, const InsertRequest& request, DecodeContext& context) {
  refuse_binary_body(body);
  const std::string line = join_lines(body);
  LineReader reader(line, context.cursor, &context.sink);
  if (!reader.advance_line()) throw_failure(ErrorCode::kBadRequest, "the request body has no document");
  EventMapper mapper(request, context.sink);
  if (body.starts_with(kByteOrderMark)) body.remove_prefix(kByteOrderMark.size());
  add_document(reader, repair_utf8(body.substr(0, body.find_last_not_of("\r\n") + 1), kBodyPadding),
               {request.creates_document ? BulkItem::kCreated : BulkItem::kIndexed, request.parameters.default_index,
                *request.document_id},
               mapper, context);
}

}  // namespace wintrail
