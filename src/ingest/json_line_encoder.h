// Encodes JSON lines into rows while it scans them, without a FieldList. See journal/json-parsing.md.
//
// It gives the same rows as EventMapper, and declines each line whose mapping it cannot decide in one pass, such as one
// in which a better alias follows a worse one, or one that needs a warning or a renamed field other than the level.
#pragma once

#include "ingest/event_mapper.h"
#include "ingest/line_reader.h"
#include "part/codec/buffer.h"

namespace wintrail {

class JsonLineEncoder {
 public:
  // Reused from request to request. Only their capacity matters.
  struct Buffers {
    columnar::ByteBuffer shape;
    columnar::ByteBuffer record;
    columnar::ByteBuffer hex_values;
    TextArena arena;
    StringStopIndex string_stops;
  };

  // The arguments must outlive the encoder.
  JsonLineEncoder(LineReader& reader, EventMapper& mapper, RowSink& sink, Buffers& buffers)
      : reader_(reader), mapper_(mapper), sink_(sink), buffers_(buffers) {}

  // Adds the reader's next lines to the sink, up to the first that it does not take. A declined line is scanned again,
  // so after consecutive ones, ever more calls do nothing.
  void encode_lines();
  // The same for the next line alone, as a document of a bulk action. Returns false if it is declined. The names of
  // `added_fields` must start with an underscore.
  bool encode_document(std::span<const Field> added_fields, std::string_view fallback_service);

 private:
  struct Document {
    std::span<const Field> added_fields;
    std::string_view fallback_service = kUnknownService;
    bool is_single = false;
  };

  // Returns false if the next line is declined under both kinds of names.
  bool encode_next_lines(const Document& document);
  // Returns false if it declines one of `lines`, which come from LineReader::peek_lines.
  template <class Roles>
  bool encode_chunk(std::string_view lines, const Document& document);

  LineReader& reader_;
  EventMapper& mapper_;
  RowSink& sink_;
  Buffers& buffers_;
  const char* indexed_end_ = nullptr;  // Of the text of buffers_.string_stops.
  // Looking up each key as an alias costs a tenth more, so that starts only with a line that needs it.
  bool uses_aliases_ = false;
  uint32_t backoff_call_count_ = 0;
  uint32_t skipped_call_count_ = 0;
};

}  // namespace wintrail
