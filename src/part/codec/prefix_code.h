// A canonical prefix code over magnitude classes. A value's symbol is its bit width and its leading bits, as in a
// floating-point number; the remaining bits follow the code verbatim.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "part/codec/byte_stream.h"

namespace wintrail::columnar {

inline constexpr size_t kMaxSymbolCount = 256;

class PrefixEncoder {
 public:
  // `values` all lie in [min_value, max_value], and must outlive the encoder.
  PrefixEncoder(std::span<const uint32_t> values, uint32_t min_value, uint32_t max_value);

  // To within a few bytes.
  size_t estimate_byte_count() const { return (bit_count_ / 8) + (symbol_count_ / 2) + 8; }
  void write_values(ByteBuffer& output) const;

 private:
  std::span<const uint32_t> values_;
  uint32_t min_value_;
  uint32_t mantissa_bits_;
  uint32_t symbol_count_;
  uint64_t bit_count_ = 0;
  Buffer<uint8_t> symbols_;
  std::array<uint8_t, kMaxSymbolCount> code_lengths_{};
};

// Passes a column of `count` values, and sets `values` to the first of them.
void read_prefix_coded_values(ByteReader& input, uint32_t min_value, size_t count, std::span<uint32_t> values);

// Appends fields of up to 56 bits, least significant bit first, to padded memory.
class BitWriter {
 public:
  explicit BitWriter(char* destination) : start_(destination), position_(destination) {}

  void write_bits(uint64_t bits, uint64_t bit_count) {
    pending_bits_ |= bits << pending_count_;
    pending_count_ += bit_count;
    store_unaligned(position_, pending_bits_);
    position_ += pending_count_ / 8;
    pending_bits_ >>= pending_count_ & 56;
    pending_count_ &= 7;
  }
  uint64_t get_bit_count() const { return (8 * (position_ - start_)) + pending_count_; }

 private:
  char* start_;
  char* position_;
  uint64_t pending_bits_ = 0;
  uint64_t pending_count_ = 0;
};

// Returns at least 57 bits of padded `bytes`, from `bit_offset` on.
inline uint64_t load_bits(const char* bytes, uint64_t bit_offset) {
  return load_unaligned<uint64_t>(bytes + (bit_offset / 8)) >> (bit_offset % 8);
}

}  // namespace wintrail::columnar
