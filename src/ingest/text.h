// Small text helpers of the decoders.
#pragma once

#include <string>
#include <string_view>

#include "common/utf8.h"
#include "ingest/text_arena.h"
#include "part/codec/simd.h"

namespace wintrail {

[[gnu::noinline]] inline std::string_view ensure_long_utf8(std::string_view text, TextArena& arena) {
  return is_valid_utf8(text) ? text : arena.store_text(repair_utf8(text));
}

// Returns `text`, or a repaired copy in `arena`.
[[gnu::always_inline]] inline std::string_view ensure_utf8(std::string_view text, TextArena& arena) {
  // Most names and values are short and ASCII.
  using Window = columnar::ShortTextWindow;
  if (text.size() <= Window::kSize && columnar::can_load_past_end(text, Window::kSize) &&
      (Window::load_unpadded(text).match_range(0x80, 0xff) & columnar::make_low_mask(text.size())) == 0) {
    return text;
  }
  return ensure_long_utf8(text, arena);
}

// The same as ==, without a library call for up to 16 bytes.
[[gnu::always_inline]] inline bool are_texts_equal(std::string_view first, std::string_view second) {
  const size_t size = first.size();
  if (size != second.size()) return false;
  const auto are_ends_equal = [&](size_t width) __attribute__((always_inline)) {
    return std::memcmp(first.data(), second.data(), width) == 0 &&
           std::memcmp(first.end() - width, second.end() - width, width) == 0;
  };
  if (size >= 8) return size <= 16 ? are_ends_equal(8) : first == second;
  if (size >= 4) return are_ends_equal(4);
  return size == 0 || (first[size / 2] == second[size / 2] && are_ends_equal(1));
}

// Folds only ASCII letters. `lower_case_text` must have no upper-case letter.
inline bool equals_ignoring_case(std::string_view text, std::string_view lower_case_text) {
  return std::ranges::equal(text, lower_case_text, [](char actual, char expected) {
    return (actual >= 'A' && actual <= 'Z' ? actual | 0x20 : actual) == expected;
  });
}

}  // namespace wintrail
