#include "part/file/row_origins.h"

#include "part/codec/integer_codec.h"

namespace wintrail {

columnar::FileRange columnar::write_row_origins(SectionWriter& output, std::span<const BlockRows::Piece> pieces,
                                                std::span<const uint32_t> row_batch_indexes) {
  Buffer<uint32_t> key_counts;
  for (const BlockRows::Piece& piece : pieces) key_counts.push_back(piece.key_count);
  write_varint(output.get_buffer(), pieces.size());
  write_integers(output.get_buffer(), key_counts, Effort::kLow);
  write_integers(output.get_buffer(), row_batch_indexes, Effort::kLow);
  return output.end_section();
}

RowOrigins read_row_origins(const PartInput& file, uint64_t row_count) {
  using namespace columnar;
  const FileRange range = read_footer(file).row_origins;
  if (range.byte_count == 0) return {};
  ByteBuffer buffer;
  ByteReader input = read_section(file, range, buffer);
  const auto read_column = [&](size_t count) {
    const Buffer<uint32_t> values(count);
    read_integers(input, values);
    return std::vector(values.begin(), values.end());
  };
  RowOrigins origins;
  origins.batch_key_counts = read_column(input.read_bounded_varint(file.get_size() / sizeof(BatchKey)));
  origins.row_batch_indexes = read_column(row_count);
  check_format(row_count == 0 || std::ranges::max(origins.row_batch_indexes) < origins.batch_key_counts.size(),
               "a row's batch does not exist");
  return origins;
}

}  // namespace wintrail
