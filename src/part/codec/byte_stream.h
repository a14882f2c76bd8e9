#pragma once

#include <cstdint>
#include <string_view>

#include "common/bytes.h"
#include "part/codec/buffer.h"
#include "part/codec/simd.h"

namespace wintrail::columnar {

// Bounds every decoded text, so that offsets fit 32 bits and corrupt sizes cannot exhaust the address space.
inline constexpr size_t kMaxTextBytes = size_t{1} << 30;
inline constexpr size_t kMaxVarintBytes = 10;
// Neither LZ4 nor zstd exceeds this.
inline constexpr size_t kMaxCompressionRatio = size_t{1} << 15;

[[noreturn, gnu::cold]] void throw_corrupt(const char* violation);

// Throws Failure(kCorrupt) unless `condition` holds.
inline void check_format(bool condition, const char* violation) {
  if (!condition) [[unlikely]] {
    throw_corrupt(violation);
  }
}

// Takes over the allocation, without a copy.
SharedBytes share_bytes(ByteBuffer bytes);

template <class Unsigned>
Unsigned encode_zigzag(Unsigned difference) {
  return (difference << 1) ^ (0 - (difference >> ((8 * sizeof(Unsigned)) - 1)));
}

template <class Unsigned>
Unsigned decode_zigzag(Unsigned value) {
  return (value >> 1) ^ (0 - (value & 1));
}

// Timestamps span the whole of int64_t, so their differences are unsigned.
inline uint64_t subtract_timestamps(int64_t later_ns, int64_t earlier_ns) {
  return static_cast<uint64_t>(later_ns) - static_cast<uint64_t>(earlier_ns);
}

// Returns the end of the varint.
inline char* store_varint(char* destination, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *destination++ = static_cast<char>(value | 0x80);
  *destination = static_cast<char>(value);
  return destination + 1;
}

inline void write_varint(ByteBuffer& output, uint64_t value) {
  output.set_end(store_varint(output.reserve_tail(kMaxVarintBytes), value));
}

template <class T>
void write_fixed(ByteBuffer& output, T value) {
  store_unaligned(output.extend(sizeof value), value);
}

inline void write_text(ByteBuffer& output, std::string_view text) {
  write_varint(output, text.size());
  output.append(text);
}

// For a count of values that may take no space. Filler bytes keep a corrupt count from causing a large allocation.
inline void write_count(ByteBuffer& output, size_t count) {
  write_varint(output, count);
  std::fill_n(output.extend(count / kMaxCompressionRatio), count / kMaxCompressionRatio, 0);
}

// Reads untrusted, padded bytes. Every method throws Failure(kCorrupt) rather than pass their end.
class ByteReader {
 public:
  ByteReader() = default;
  explicit ByteReader(std::string_view bytes) : position_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  bool empty() const { return position_ == end_; }
  std::string_view get_remaining_bytes() const { return {position_, end_}; }

  std::string_view read_bytes(uint64_t count) {
    check_format(count <= static_cast<uint64_t>(end_ - position_), "a value passes the end of its section");
    return {std::exchange(position_, position_ + count), count};
  }

  template <class T>
  T read_fixed() {
    return load_unaligned<T>(read_bytes(sizeof(T)).data());
  }

  [[gnu::always_inline]] uint64_t read_varint() {
    uint64_t value = read_fixed<uint8_t>();
    if (value < 0x80) [[likely]] {
      return value;
    }
    value &= 0x7f;
#pragma nounroll
    for (int shift = 7; shift < 64; shift += 7) {
      const uint64_t byte = read_fixed<uint8_t>();
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    throw_corrupt("a varint is longer than 10 bytes");
  }

  uint32_t read_bounded_varint(uint64_t max_value) {
    const uint64_t value = read_varint();
    check_format(value <= max_value && value <= UINT32_MAX, "a count or index exceeds its limit");
    return static_cast<uint32_t>(value);
  }

  uint32_t read_count() {
    const uint32_t count = read_bounded_varint(kMaxTextBytes);
    read_bytes(count / kMaxCompressionRatio);
    return count;
  }

  [[gnu::always_inline]] std::string_view read_text() { return read_bytes(read_varint()); }

 private:
  const char* position_ = nullptr;
  const char* end_ = nullptr;
};

}  // namespace wintrail::columnar
