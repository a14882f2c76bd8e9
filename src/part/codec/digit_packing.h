// Converts between digits and nibbles. `byte_count` is the size of the packed form, which has two digits in each byte.
#pragma once

#include "part/codec/text_codec.h"

namespace wintrail::columnar {

template <Alphabet kAlphabet>
WINTRAIL_KERNEL void pack_digits(const char* __restrict digits, size_t byte_count, char* __restrict bytes) {
  for (size_t index = 0; index < byte_count; ++index) {
    const auto pair = load_unaligned<uint16_t>(digits + (2 * index));
    const uint16_t nibbles = kAlphabet == Alphabet::kHex ? (pair & 0x0f0f) + (9 * ((pair >> 6) & 0x0101))
                                                         : pair - (0x0101 * kFirstNumericByte);
    bytes[index] = static_cast<char>((nibbles & 15) | (nibbles >> 4));
  }
}

template <Alphabet kAlphabet>
WINTRAIL_KERNEL void unpack_digits(const char* __restrict bytes, size_t byte_count, char* __restrict digits) {
  for (size_t index = 0; index < byte_count; ++index) {
    const uint16_t byte = static_cast<uint8_t>(bytes[index]);
    const uint16_t nibbles = (byte | (byte << 4)) & 0x0f0f;
    const uint16_t letters = (static_cast<uint16_t>(nibbles + 0x0606) >> 4) & 0x0101;
    store_unaligned<uint16_t>(digits + (2 * index), kAlphabet == Alphabet::kHex
                                                        ? nibbles + 0x3030 + (letters * ('a' - '9' - 1))
                                                        : nibbles + (0x0101 * kFirstNumericByte));
  }
}

}  // namespace wintrail::columnar
