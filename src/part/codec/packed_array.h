// Integers of one bit width, of which any can be read without decoding the others.
#pragma once

#include <bit>
#include <cstdint>
#include <span>

#include "part/codec/integer_codec.h"
#include "part/codec/prefix_code.h"

namespace wintrail::columnar {

inline void write_packed_array(ByteBuffer& output, std::span<const uint32_t> values) {
  const size_t bit_width = std::bit_width(find_max_value(values) | 1);
  write_varint(output, bit_width);
  write_low_bits(output, values, bit_width);
}

// Refers to the bytes of its input.
class PackedArray {
 public:
  PackedArray() = default;
  PackedArray(ByteReader& input, size_t size) : size_(size), bit_width_(std::max(input.read_bounded_varint(32), 1U)) {
    bytes_ = input.read_bytes(((size * bit_width_) + 7) / 8);
  }

  // Refers to padded `values`.
  explicit PackedArray(std::span<const uint32_t> values)
      : bytes_(reinterpret_cast<const char*>(values.data()), values.size_bytes()),
        size_(values.size()),
        bit_width_(32) {}

  size_t size() const { return size_; }
  uint32_t operator[](size_t index) const {
    return load_bits(bytes_.begin(), index * bit_width_) & make_low_mask(bit_width_);
  }

 private:
  std::string_view bytes_;
  size_t size_ = 0;
  uint32_t bit_width_ = 0;
};

}  // namespace wintrail::columnar
