// Append to a buffer in a loop. Their state stays in registers, whereas any store of bytes may alias a buffer's own. The
// buffer must not be used until they are destroyed.
#pragma once

#include "part/codec/string_list.h"

namespace wintrail::columnar {

template <class T>
class BufferAppender {
 public:
  [[gnu::always_inline]] explicit BufferAppender(Buffer<T>& buffer)
      : buffer_(buffer), end_(buffer.end()), limit_(end_ + buffer.get_spare_capacity()) {}
  BufferAppender(const BufferAppender&) = delete;
  BufferAppender& operator=(const BufferAppender&) = delete;
  [[gnu::always_inline]] ~BufferAppender() { buffer_.set_end(end_); }

  // Returns the first of `count` new elements.
  [[gnu::always_inline]] T* extend(size_t count) {
    if (count >= static_cast<size_t>(limit_ - end_)) [[unlikely]] {
      buffer_.set_end(end_);
      end_ = buffer_.reserve_tail(count);
      limit_ = end_ + buffer_.get_spare_capacity();
    }
    return std::exchange(end_, end_ + count);
  }

 private:
  Buffer<T>& buffer_;
  T* end_;
  T* limit_;
};

class StringAppender {
 public:
  [[gnu::always_inline]] explicit StringAppender(StringList& strings)
      : byte_count_(strings.bytes.size()), bytes_(strings.bytes), offsets_(strings.offsets) {}

  // `source` must have been filled or decoded. Short lists, empty ones too, take no branch.
  [[gnu::always_inline]] void append(const StringList& source, size_t first_index, size_t count) {
    using Offsets = uint32_t __attribute__((ext_vector_type(8)));
    const uint32_t* const source_offsets = &source.offsets[first_index];
    const uint32_t shift = byte_count_ - source_offsets[0];
    const uint32_t size = source_offsets[count] - source_offsets[0];
    byte_count_ += size;
    const char* const source_bytes = source.bytes.data() + source_offsets[0];
    copy_padded(bytes_.extend(size), source_bytes, size);
    uint32_t* const offsets = offsets_.extend(count);
    size_t index = 0;
#pragma nounroll
    do {
      Offsets group;
      std::memcpy(&group, source_offsets + index + 1, sizeof group);
      group += shift;
      std::memcpy(offsets + index, &group, sizeof group);
      index += 8;
    } while (index < count);
  }

 private:
  uint32_t byte_count_;
  BufferAppender<char> bytes_;
  BufferAppender<uint32_t> offsets_;
};

}  // namespace wintrail::columnar
