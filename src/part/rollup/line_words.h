// The words of the further lines of messages, which are runs of bytes that pass is_fragment_letter. Stack traces differ
// as wholes, but have few distinct words.
#pragma once

#include <optional>

#include "part/granule/message_template.h"

namespace wintrail::columnar {

[[gnu::always_inline]] inline uint64_t match_letters(const TextWindow& window) {
  return window.match_range('a', 'z') | window.match_range('A', 'Z') | window.match_range(0x80, kHexPlaceholder - 1) |
         window.match_byte(0xff);
}

// Calls visit(word) for each word of padded `text`.
template <class Visit>
[[gnu::always_inline]] inline void visit_words(std::string_view text, Visit visit) {
  size_t start = 0;
  uint64_t is_in_word = 0;
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    const uint64_t letters = match_letters(TextWindow(&text[offset])) & make_low_mask(text.size() - offset);
    for (uint64_t edges = letters ^ ((letters << 1) | is_in_word); edges != 0; edges &= edges - 1) {
      const size_t edge = offset + std::countr_zero(edges);
      if (is_in_word != 0) visit(text.substr(start, edge - start));
      start = edge;
      is_in_word ^= 1;
    }
  }
  if (is_in_word != 0) visit(text.substr(start));
}

// Rules out a search in a granule's lines without decompressing them.
class LineWords {
 public:
  // `lines` is the padded text of a line dictionary.
  explicit LineWords(std::string_view lines);

  // False only if no message has `substring` within its lines or reaching into them; see
  // GranuleReader::find_message_rows.
  bool may_contain(std::string_view substring, bool ignores_ascii_case) const;
  size_t estimate_memory_bytes() const { return words_.size(); }

 private:
  bool are_words_known_ = false;  // False if they would take much of the memory of the lines.
  ByteBuffer words_;              // Each is followed by a space.
};

}  // namespace wintrail::columnar
