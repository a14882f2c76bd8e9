// Encodes JSON lines into rows while it scans them, without a FieldList. See journal/json-parsing.md.
//
// It takes only the lines that EventMapper would not change: those whose timestamp, service, level and message are
// strings under these very names, with a normalised level, a message that is not empty, and no other member of such a
// name or named service_name.
#pragma once

#include "common/timestamp.h"
#include "ingest/line_reader.h"
#include "part/codec/buffer.h"

namespace wintrail {

class CanonicalLineEncoder {
 public:
  // Reused from request to request. Only their capacity matters.
  struct Buffers {
    columnar::ByteBuffer shape;
    columnar::ByteBuffer record;
    columnar::ByteBuffer hex_values;
    TextArena arena;
  };

  // The arguments must outlive the encoder.
  CanonicalLineEncoder(LineReader& reader, RowSink& sink, Buffers& buffers)
      : reader_(reader), sink_(sink), buffers_(buffers) {}

  // Adds the reader's next lines to the sink, up to the first that it does not take. A declined line is scanned twice,
  // so after consecutive ones, ever more calls do nothing.
  void encode_lines();

 private:
  // Returns false if it does not take all of `lines`, which come from LineReader::peek_lines.
  bool encode_chunk(std::string_view lines);

  LineReader& reader_;
  RowSink& sink_;
  Buffers& buffers_;
  TimestampParser timestamp_parser_;
  uint32_t backoff_call_count_ = 0;
  uint32_t skipped_call_count_ = 0;
};

}  // namespace wintrail
