#include "ingest/json_scalars.h"

#include <array>

#include "part/codec/simd.h"

namespace wintrail {
namespace {

#if defined(__x86_64__)
// What each character stands for after a backslash, or 0.
alignas(64) constexpr auto kEscapedBytes = [] {
  std::array<char, 128> bytes{};
  constexpr std::string_view kNames = "\"\\/bfnrt";
  constexpr std::string_view kValues = "\"\\/\b\f\n\r\t";
  for (size_t index = 0; index < kNames.size(); ++index) bytes[kNames[index]] = kValues[index];
  return bytes;
}();

WINTRAIL_AVX512 char* unescape_windows(std::string_view content, char* output) {
  const __m512i low_table = _mm512_load_si512(kEscapedBytes.data());
  const __m512i high_table = _mm512_load_si512(&kEscapedBytes[64]);
  for (size_t offset = 0; offset < content.size();) {
    const __m512i window = _mm512_loadu_si512(&content[offset]);
    const uint64_t valid = columnar::make_low_mask(content.size() - offset);
    uint64_t backslashes = _mm512_cmpeq_epi8_mask(window, _mm512_set1_epi8('\\')) & valid;
    while (const uint64_t pairs = backslashes & (backslashes << 1)) backslashes ^= pairs & -pairs;
    const uint64_t escaped = backslashes << 1;
    const __m512i values = _mm512_permutex2var_epi8(low_table, window, high_table);
    if ((escaped & (_mm512_testn_epi8_mask(values, values) | _mm512_movepi8_mask(window))) != 0) return nullptr;
    const uint64_t kept = valid & ~backslashes;
    _mm512_storeu_si512(output, _mm512_maskz_compress_epi8(kept, _mm512_mask_mov_epi8(window, escaped, values)));
    output += std::popcount(kept);
    // A backslash in the last byte starts the next window.
    offset += 64 - (backslashes >> 63);
  }
  return output;
}
#endif

}  // namespace

char* try_unescape_json([[maybe_unused]] std::string_view content, [[maybe_unused]] char* output) {
#if defined(__x86_64__)
  if (columnar::uses_avx512()) return unescape_windows(content, output);
#endif
  return nullptr;
}

}  // namespace wintrail
