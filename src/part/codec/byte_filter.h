// Removes the bytes of a window that a mask selects.
#pragma once

#include <array>

#include "part/codec/simd.h"

namespace wintrail::columnar {

#if defined(__x86_64__)
namespace kernels {

// Indexed by a mask of the dropped bytes among eight. A shuffle is loaded with the one after it.
struct KeptBytes {
  std::array<std::array<uint8_t, 8>, 257> shuffles;
  std::array<uint64_t, 256> counts;
};

inline constexpr auto kKeptBytes = [] {
  KeptBytes table{};
  for (size_t mask = 0; mask < table.counts.size(); ++mask) {
    for (uint8_t byte = 0; byte < 8; ++byte) {
      if (((mask >> byte) & 1) == 0) table.shuffles[mask][table.counts[mask]++] = byte;
    }
  }
  return table;
}();

WINTRAIL_AVX2 char* shuffle_kept_bytes(const char* block, const uint64_t& dropped_bytes, char* output) {
  // Loads take fewer instructions than extracting the same bytes from registers, as the compiler would.
  const auto* masks = reinterpret_cast<const uint8_t*>(&dropped_bytes);
  asm("" : "+r"(block), "+r"(masks) : : "memory");
#pragma unroll
  for (size_t group = 0; group < TextWindow::kSize / 8; ++group) {
    const size_t mask = masks[group];
    _mm_storeu_si64(output, _mm_shuffle_epi8(_mm_loadu_si64(block + (8 * group)),
                                             load_unaligned<__m128i>(&kKeptBytes.shuffles[mask])));
    output += kKeptBytes.counts[mask];
  }
  return output;
}

WINTRAIL_AVX512 char* compress_kept_bytes(const char* block, uint64_t dropped_bytes, char* output) {
  _mm512_storeu_si512(output, _mm512_maskz_compress_epi8(~dropped_bytes, _mm512_loadu_si512(block)));
  return output + std::popcount(~dropped_bytes);
}

}  // namespace kernels
#endif

// Returns the end of the copy in padded `output`.
[[gnu::always_inline]] inline char* copy_kept_bytes(const TextWindow& window, const uint64_t& dropped_bytes,
                                                    char* output) {
  std::array<char, TextWindow::kSize> block;
  window.store_bytes(block.data());
#if defined(__x86_64__)
  if (uses_avx512()) return kernels::compress_kept_bytes(block.data(), dropped_bytes, output);
  if (uses_avx2()) return kernels::shuffle_kept_bytes(block.data(), dropped_bytes, output);
#endif
  for (size_t offset = 0; offset < block.size(); ++offset) {
    *output = block[offset];
    output += (~dropped_bytes >> offset) & 1;
  }
  return output;
}

}  // namespace wintrail::columnar
