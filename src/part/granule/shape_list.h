#pragma once

#include <cstdint>
#include <span>

#include "part/codec/byte_stream.h"
#include "part/codec/effort.h"

namespace wintrail::columnar {

// Sequences of key indexes, end to end.
struct ShapeList {
  size_t size() const { return offsets.size() - 1; }
  std::span<const uint32_t> operator[](size_t shape) const {
    return keys.get_span(offsets[shape], offsets[shape + 1] - offsets[shape]);
  }
  void clear() {
    offsets.resize(1);
    keys.clear();
  }

  Buffer<uint32_t> list_sizes() const;
  // Returns how often each of `key_count` keys occurs in the records, whose shapes are `record_shapes`.
  Buffer<uint32_t> count_occurrences(std::span<const uint32_t> record_shapes, size_t key_count) const;

  void write_shapes(ByteBuffer& output, Effort effort) const;
  void read_shapes(ByteReader& input, size_t max_shape_count, size_t key_count);
  // The two halves of read_shapes. The second reads the keys of the first `shape_count` shapes only.
  void read_offsets(ByteReader& input, size_t max_shape_count);
  void read_keys(ByteReader& input, size_t shape_count, size_t key_count);

  Buffer<uint32_t> offsets{1, 0};
  Buffer<uint32_t> keys;
};

}  // namespace wintrail::columnar
