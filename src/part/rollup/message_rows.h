// What a rollup needs of the messages of a granule. The encoder that has just written them saves decoding the
// variables.
#pragma once

#include <vector>

#include "part/granule/column_reader.h"

namespace wintrail::columnar {

// It refers to the encoder or the decoder.
struct MessageRows {
  struct RowLines {
    uint32_t row = 0;
    std::span<const uint32_t> lines;
  };

  // Follows MessageEncoder::prepare_table.
  explicit MessageRows(const MessageEncoder& encoder);
  MessageRows(GranuleDecoder& decoder, ColumnReader& columns);

  Buffer<uint32_t> measure_messages() const;

  SplitMessages messages;
  const StringList& lines;
  std::vector<RowLines> row_lines;         // Of the rows that have any, in order.
  std::span<const MessageFormat> formats;  // By template.
};

}  // namespace wintrail::columnar
