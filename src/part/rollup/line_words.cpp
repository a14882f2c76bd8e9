#include "part/rollup/line_words.h"

#include "part/codec/radix_sort.h"
#include "part/codec/text_codec.h"
#include "part/rollup/fragment_section.h"

namespace wintrail::columnar {
namespace {

constexpr size_t kFreeWordBytes = 2048;
constexpr size_t kMinLineBytesPerWordByte = 4;
constexpr unsigned kSlotBits = 11;
constexpr size_t kMaxProbeCount = 4;

// Writes each word of padded `text` and a space, and returns their end. It leaves out most repetitions.
WINTRAIL_KERNEL char* write_words(std::string_view text, char* output) {
  struct Slot {
    uint32_t offset = 0;
    uint32_t size = 0;
  };
  std::array<Slot, (size_t{1} << kSlotBits) + kMaxProbeCount> slots{};
  visit_words(text, [&](std::string_view word) __attribute__((always_inline)) {
    const uint64_t last_bytes = load_sort_key(word, word.size() - std::min(word.size(), sizeof(uint64_t)));
    const uint64_t mixed = load_sort_key(word, 0) ^ std::rotr(last_bytes, 29);
    Slot* slot = &slots[((mixed ^ (mixed >> 32)) * 0x9e3779b97f4a7c15) >> (64 - kSlotBits)];
    for (const Slot* const last = slot + kMaxProbeCount - 1; slot->size != 0; ++slot) {
      if (are_padded_texts_equal({&text[slot->offset], slot->size}, word)) return;
      if (slot == last) break;
    }
    *slot = {static_cast<uint32_t>(word.data() - text.data()), static_cast<uint32_t>(word.size())};
    output = append_padded(output, word);
    *output++ = ' ';
  });
  return output;
}

}  // namespace

LineWords::LineWords(std::string_view lines) {
  ByteBuffer words(lines.size() + 1);
  words.set_end(run_kernel<write_words>(lines, words.data()));
  are_words_known_ = words.size() <= kFreeWordBytes + (lines.size() / kMinLineBytesPerWordByte);
  if (are_words_known_) words_.append(words);
}

bool LineWords::may_contain(std::string_view substring, bool ignores_ascii_case) const {
  const std::string_view word = find_longest_word(substring);
  if (!are_words_known_ || word.empty() || substring.find('\n') != std::string_view::npos) return true;
  ByteBuffer folded;
  if (ignores_ascii_case) fold_ascii_case(words_.get_view(), folded);
  return find_substring((ignores_ascii_case ? folded : words_).get_view(), word, 0) != std::string_view::npos;
}

}  // namespace wintrail::columnar
