// A bit for each quote, backslash and control character of some JSON lines.
//
// A scanner needs the end of one member to find the next. Reading these bits takes a third of the latency of comparing
// the text, and every byte is compared once. See journal/json-parsing.md.
#pragma once

#include "ingest/json_scalars.h"

namespace wintrail {

class StringStopIndex {
 public:
  // Valid until the next index_text.
  struct View {
    // Bit i describes text[i], for i below 57 at least. The bits above those are 0.
    [[gnu::always_inline]] uint64_t load_stops(const char* text) const {
      const size_t offset = text - begin;
      return columnar::load_unaligned<uint64_t>(bits + (offset / 8)) >> (offset % 8);
    }
    [[gnu::always_inline]] const char* find_stop(const char* text) const {
      constexpr size_t kStride = 56;
      for (;; text += 2 * kStride) {
        // Both halves, because the sizes of messages are unpredictable.
        const uint64_t first = load_stops(text);
        const uint64_t second = load_stops(text + kStride);
        if ((first | second) == 0) continue;
        const size_t second_offset = kStride + std::countr_zero(second);
        return text + (__builtin_unpredictable(first != 0) ? std::countr_zero(first) : second_offset);
      }
    }

    const char* begin;
    const char* bits;
  };

  // `text` must be followed by a control character and kBodyPadding readable bytes.
  [[gnu::always_inline]] void index_text(std::string_view text) {
    const size_t block_count = (text.size() / columnar::TextWindow::kSize) + 1;
    // View reads up to two words beyond a stop.
    words_.resize(block_count + 2);
    uint64_t* const words = words_.data();
    for (size_t block = 0; block < block_count; ++block)
      words[block] = match_string_stops(text.begin() + (block * columnar::TextWindow::kSize));
    words[block_count] = words[block_count + 1] = 0;
    begin_ = text.begin();
  }

  View get_view() const { return {begin_, reinterpret_cast<const char*>(words_.data())}; }

 private:
  const char* begin_ = nullptr;
  columnar::Buffer<uint64_t> words_;
};

}  // namespace wintrail
