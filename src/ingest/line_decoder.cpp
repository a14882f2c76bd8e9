#include "ingest/binary_format.h"
#include "ingest/decoders.h"
#include "ingest/event_mapper.h"
#include "ingest/record_framer.h"
#include "ingest/text.h"

namespace wintrail {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n";

// Vector's and Fluent Bit's JSON encodings send one array of objects. If `body` is one, the cursor is at its start.
bool index_event_array(std::string_view body, DecodeContext& context) {
  if (body.starts_with(kByteOrderMark)) body.remove_prefix(kByteOrderMark.size());
  const size_t start = body.find_first_not_of(kWhitespace);
  if (start == std::string_view::npos || body[start] != '[') return false;
  const size_t element_start = body.find_first_not_of(kWhitespace, start + 1);
  if (element_start == std::string_view::npos || body[element_start] != '{') return false;

  JsonCursor& cursor = context.cursor;
  FieldList& event = context.row_fields;
  cursor.index_text(body);
  const JsonCursor::Checkpoint checkpoint = cursor.get_checkpoint();
  cursor.visit_elements([&] {
    event.clear_fields();
    cursor.peek_character() == '{' ? cursor.skip_value(event.arena) : cursor.set_error();
  });
  if (cursor.get_error() != JsonError::kNone || !cursor.is_at_end()) return false;

  cursor.restore_checkpoint(checkpoint);
  cursor.take_lone_surrogate_flag();
  return true;
}

void decode_event_array(EventMapper& mapper, JsonCursor& cursor, FieldList& event, RowSink& sink) {
  uint64_t event_number = 0;
  cursor.visit_elements([&] {
    event.clear_fields();
    ++event_number;
    const JsonCursor::Checkpoint checkpoint = cursor.get_checkpoint();
    if (event.read_within_limit([&] { event.read_event(cursor); })) {
      warn_about_lone_surrogate(cursor, event_number, sink);
      return mapper.add_event(event, event_number);
    }
    cursor.restore_checkpoint(checkpoint, /*depth=*/1);
    mapper.add_text(cursor.read_unparsed_container());
    sink.add_warning(event_number,
                     [] { return FieldList::describe_field_limit() + ": the line is stored as a message"; });
  });
}

// A file that was truncated under its writer starts with a hole. The rest of the line stays text, because as an event
// it would select another shard than in an earlier attempt at a node of release 0.4.0.
std::string_view remove_hole(std::string_view line) {
  const size_t hole_size = line.find_first_not_of('\0');
  return hole_size == std::string_view::npos ? line.substr(0, 1) : line.substr(hole_size);
}

}  // namespace

void decode_lines(std::string_view body, const InsertRequest& request, DecodeContext& context) {
  if (request.may_be_array && (body.starts_with("\xff\xfe") || body.starts_with("\xfe\xff"))) {
    throw_failure(ErrorCode::kBadRequest, "line 1 starts with a UTF-16 byte-order mark; convert the text to UTF-8");
  }
  if (request.may_be_array) refuse_binary_body(body);
  const bool detects_json = request.format == BodyFormat::kLines && !request.is_framed_by_lines;
  EventMapper mapper(request, context.sink);
  if (index_event_array(body, context)) {
    if (detects_json) return decode_event_array(mapper, context.cursor, context.row_fields, context.sink);
    context.has_json_as_text = true;
  }
  // Only a number that becomes a field may change the key.
  if (!detects_json) context.cursor.reset_non_finite_numbers(/*are_accepted=*/true);
  RecordFramer framer(detects_json ? InputFormat::kAuto : InputFormat::kText);
  // An array with an irregular element is read as NDJSON, so that the other elements are not affected.
  LineReader reader(request.may_be_array ? framer.split_body(body) : body, context.cursor, &context.sink);
  JsonLineEncoder encoder(reader, mapper, context.sink, context.line_buffers);
  FieldList& event = context.row_fields;
  for (;;) {
    encoder.encode_lines();
    const RecordType type = framer.read_record(reader, event);
    if (type == RecordType::kNone) break;
    if (type == RecordType::kEvent) {
      mapper.add_event(event, reader.get_line_number());
      continue;
    }
    mapper.add_text(remove_hole(reader.get_line()));
    if (request.format == BodyFormat::kLines) reader.warn_about_text_line();
    context.has_json_as_text |= !detects_json && framer.starts_indented_object(reader, event);
  }
  context.has_repaired = framer.has_repaired();
  // Every compressed format has bytes that are invalid in UTF-8, so valid text needs no search.
  if (request.may_be_array && reader.has_read_invalid_utf8()) refuse_embedded_stream(body);
}

}  // namespace wintrail
