#include "http/http.h"
#include "ingest/decoders.h"
#include "ingest/decompressor.h"
#include "ingest/event_mapper.h"
#include "ingest/json_array_splitter.h"
#include "ingest/line_reader.h"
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
  return true;
}

void decode_event_array(EventMapper& mapper, JsonCursor& cursor, FieldList& event) {
  uint64_t event_number = 0;
  cursor.visit_elements([&] {
    event.clear_fields();
    event.read_event(cursor);
    mapper.add_event(event, ++event_number);
  });
}

// Returns padded lines, or std::nullopt if `body` is not an array of objects.
std::optional<std::string> split_array(std::string_view body) {
  const size_t start =
      body.find_first_not_of(kWhitespace, body.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  if (start == std::string_view::npos || body[start] != '[') return std::nullopt;
  std::string lines(body);
  JsonArraySplitter splitter;
  splitter.rewrite_suffix(lines, 0, /*is_at_end=*/true);
  if (!splitter.has_split_array()) return std::nullopt;
  lines.reserve(lines.size() + kBodyPadding);
  return lines;
}

}  // namespace

void decode_lines(std::string_view body, const InsertRequest& request, DecodeContext& context) {
  if (request.may_be_array && (body.starts_with("\xff\xfe") || body.starts_with("\xfe\xff"))) {
    throw_failure(ErrorCode::kBadRequest, "line 1 starts with a UTF-16 byte-order mark; convert the text to UTF-8");
  }
  if (request.may_be_array) refuse_binary_body(body);
  const bool expects_json = request.format == BodyFormat::kLines;
  EventMapper mapper(request.parameters, context.sink);
  if (index_event_array(body, context)) {
    if (expects_json) return decode_event_array(mapper, context.cursor, context.row_fields);
    context.has_json_as_text = true;
  }
  // Only a number that becomes a field may change the key.
  if (!expects_json) context.cursor.reset_non_finite_numbers(/*are_accepted=*/true);
  // An array with an irregular element is read as NDJSON, so that the other elements are not affected.
  const std::optional<std::string> array_lines =
      expects_json && request.may_be_array ? split_array(body) : std::nullopt;
  if (array_lines) body = *array_lines;
  context.has_repaired = array_lines.has_value();
  FieldList& event = context.row_fields;
  LineReader reader(body, context.cursor, context.sink);
  if (request.follows_text) reader.mark_text_line();
  // The elements of an array are on one line each.
  const bool reads_irregular_objects = expects_json && !array_lines;
  CanonicalLineEncoder encoder(reader, context.sink, context.canonical_buffers);
  for (;;) {
    if (!mapper.has_custom_names()) encoder.encode_lines();
    if (!reader.advance_line()) break;
    if (reader.read_object(event) || (expects_json && reader.read_multiline_object(event)) ||
        (reads_irregular_objects && reader.read_irregular_object(event))) {
      mapper.add_event(event, reader.get_line_number());
      continue;
    }
    mapper.add_text(reader.get_line());
    reader.mark_text_line();
    context.has_json_as_text |= !expects_json && !reader.peek_multiline_object(event, /*may_repair=*/false).empty();
    if (expects_json) reader.warn_about_text_line();
  }
  context.has_repaired |= reader.has_repaired_object();
}

}  // namespace wintrail
