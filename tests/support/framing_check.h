// What the property test and the fuzzer of RecordFramer check.
#pragma once

#include "ingest/record_framer.h"

namespace wintrail {

struct FramedInput {
  bool operator==(const FramedInput&) const = default;

  std::string lines;
  std::string error_message;
};

// `draw_chunk_size` may return 0, which is a pause.
template <class ChunkSizeSource>
FramedInput frame_chunks(std::string_view input, InputFormat format, ChunkSizeSource draw_chunk_size) {
  RecordFramer framer(format);
  FramedInput framed;
  const Status status = capture_failure([&] {
    while (!input.empty()) {
      const std::string_view chunk = input.substr(0, draw_chunk_size());
      input.remove_prefix(chunk.size());
      framer.append_input(chunk, framed.lines);
    }
    const FinalRecords records = framer.frame_final_records();
    if (records.error) throw Failure(*records.error);
    framed.lines += records.lines;
  });
  if (!status) framed.error_message = status.get_error().message;
  return framed;
}

}  // namespace wintrail
