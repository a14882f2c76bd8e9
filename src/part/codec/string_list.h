#pragma once

#include <cstdint>
#include <string_view>

#include "part/codec/byte_stream.h"

namespace wintrail::columnar {

// Strings stored end to end. Each is padded.
struct StringList {
  size_t size() const { return offsets.size() - 1; }
  std::string_view operator[](size_t index) const {
    return {bytes.data() + offsets[index], offsets[index + 1] - offsets[index]};
  }
  // `text` must be padded.
  [[gnu::always_inline]] void push_back(std::string_view text) {
    copy_padded(bytes.extend(text.size()), text.data(), text.size());
    offsets.push_back(bytes.size());
  }
  // `other` must have been filled or decoded.
  [[gnu::always_inline]] void append(const StringList& other, size_t first_index, size_t count) {
    const uint32_t* source_offsets = &other.offsets[first_index];
    const uint32_t shift = bytes.size() - source_offsets[0];
    const size_t byte_count = source_offsets[count] - source_offsets[0];
    // Short lists, empty ones too, take no branch.
    copy_padded(bytes.extend(byte_count), other.bytes.data() + source_offsets[0], byte_count);
    using Offsets = uint32_t __attribute__((ext_vector_type(8)));
    uint32_t* new_offsets = offsets.extend(count);
    size_t index = 0;
    do {
      Offsets group;
      std::memcpy(&group, source_offsets + index + 1, sizeof group);
      group += shift;
      std::memcpy(new_offsets + index, &group, sizeof group);
      index += 8;
    } while (index < count);
  }
  // Prefetches the offsets and some text after those of string `index`, which may be size().
  [[gnu::always_inline]] void prefetch_after(size_t index) const {
    prefetch_next_line(&offsets[index]);
    for (size_t offset = 128; offset < 320; offset += 64) __builtin_prefetch(bytes.data() + offsets[index] + offset);
  }
  void clear() {
    bytes.clear();
    offsets.resize(1);
  }

  ByteBuffer bytes;
  Buffer<uint32_t> offsets{1, 0};
};

}  // namespace wintrail::columnar
