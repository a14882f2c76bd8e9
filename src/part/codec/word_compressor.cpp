#include "part/codec/word_compressor.h"

#include <lz4.h>

#include "part/codec/match_finder.h"

namespace wintrail::columnar {
namespace {

// In the LZ4 format, a match has at least 4 bytes, and further bytes continue a size of 15 in a token.
constexpr size_t kImplicitMatchSize = 4;
constexpr size_t kMaxTokenSize = 15;
// LZ4 requires that the last match starts this far before the end of a block.
constexpr size_t kMinLastMatchOffset = 12;

struct WordRules {
  static constexpr size_t kKeySize = 7;
  static constexpr unsigned kDistanceBits = 16;

  [[gnu::always_inline]] uint64_t find_anchors(const TextWindow& window) {
    return find_run_starts((window.match_digits() | window.match_range('A', UINT8_MAX)) & ~window.match_byte('_'),
                           word_carry);
  }
  static bool is_searched(const TextWindow& /*window*/) { return true; }

  uint64_t word_carry = 0;
};

// Stores what continues `size` after its token. `output` must be padded. Returns its end.
[[gnu::always_inline]] inline char* store_excess(char* output, size_t size) {
  if (size >= kMaxTokenSize + UINT8_MAX) [[unlikely]] {
    for (; size >= kMaxTokenSize + UINT8_MAX; size -= UINT8_MAX) *output++ = static_cast<char>(UINT8_MAX);
  }
  *output = static_cast<char>(size - kMaxTokenSize);
  return output + static_cast<size_t>(size >= kMaxTokenSize);
}

// Stores a token with `match_code`, and the literals. Both ranges must be padded. Returns the end of the output.
[[gnu::always_inline]] inline char* store_literals(char* output, std::string_view literals, size_t match_code) {
  *output = static_cast<char>((std::min(literals.size(), kMaxTokenSize) << 4) | std::min(match_code, kMaxTokenSize));
  return append_padded(store_excess(output + 1, literals.size()), literals);
}

// Returns the end of the output.
WINTRAIL_KERNEL char* write_sequences(std::string_view text, char* output) {
  constexpr size_t kTailBytes = kMinLastMatchOffset - MatchFinder<WordRules>::kMinMatchSize;
  MatchFinder<WordRules> finder(text.substr(0, std::max(text.size(), kTailBytes) - kTailBytes));
  const size_t end = finder.visit_matches(
      [&](std::string_view literals, uint32_t size, uint32_t distance) __attribute__((always_inline)) {
        output = store_literals(output, literals, size - kImplicitMatchSize);
        store_unaligned<uint16_t>(output, distance);
        output = store_excess(output + sizeof(uint16_t), size - kImplicitMatchSize);
      });
  return store_literals(output, text.substr(end), 0);
}

}  // namespace

void compress_words(std::string_view text, ByteBuffer& output) {
  output.resize(LZ4_COMPRESSBOUND(text.size()));
  output.set_end(run_kernel<write_sequences>(text, output.data()));
}

}  // namespace wintrail::columnar
