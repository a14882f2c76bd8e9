// Turns the set bits of a mask into positions, or into the destinations of consecutive bytes.
#pragma once

#include <array>

#include "part/codec/byte_filter.h"

namespace wintrail::columnar {

#if defined(__x86_64__)
namespace kernels {

// Indexed by a mask of eight bytes. Each byte of the result is the rank of its bit, or negative if the bit is clear.
inline constexpr auto kSpreadShuffles = [] {
  std::array<std::array<uint8_t, 8>, 256> shuffles{};
  for (unsigned mask = 0; mask < shuffles.size(); ++mask) {
    for (uint8_t byte = 0, rank = 0; byte < 8; ++byte) shuffles[mask][byte] = ((mask >> byte) & 1) != 0 ? rank++ : 0x80;
  }
  return shuffles;
}();

WINTRAIL_AVX2 void shuffle_spread_bytes(const char* bytes, uint64_t mask, char* window) {
#pragma unroll
  for (size_t offset = 0; offset < TextWindow::kSize; offset += 8, mask >>= 8) {
    const __m128i shuffle = _mm_loadu_si64(&kSpreadShuffles[mask & UINT8_MAX]);
    _mm_storeu_si64(window + offset, _mm_blendv_epi8(_mm_shuffle_epi8(_mm_loadu_si64(bytes), shuffle),
                                                     _mm_loadu_si64(window + offset), shuffle));
    bytes += std::popcount(mask & UINT8_MAX);
  }
}

WINTRAIL_AVX512 void expand_spread_bytes(const char* bytes, uint64_t mask, char* window) {
  _mm512_storeu_si512(window, _mm512_mask_expand_epi8(_mm512_loadu_si512(window), mask, _mm512_loadu_si512(bytes)));
}

WINTRAIL_AVX2 void shuffle_bit_positions(uint64_t mask, uint16_t base, uint16_t* positions) {
  __m128i bases = _mm_set1_epi16(static_cast<int16_t>(base));
#pragma unroll
  for (size_t offset = 0; offset < TextWindow::kSize; offset += 8, mask >>= 8) {
    const size_t clear_bits = ~mask & UINT8_MAX;
    store_unaligned(positions,
                    _mm_add_epi16(bases, _mm_cvtepu8_epi16(_mm_loadu_si64(&kKeptBytes.shuffles[clear_bits]))));
    positions += kKeptBytes.counts[clear_bits];
    bases = _mm_add_epi16(bases, _mm_set1_epi16(8));
  }
}

WINTRAIL_AVX512 void compress_bit_positions(uint64_t mask, uint16_t base, uint16_t* positions) {
  static constexpr auto kIndexes = [] {
    std::array<uint8_t, TextWindow::kSize> indexes{};
    for (size_t index = 0; index < indexes.size(); ++index) indexes[index] = index;
    return indexes;
  }();
  const __m512i indexes = _mm512_maskz_compress_epi8(mask, _mm512_loadu_si512(kIndexes.data()));
  const __m512i bases = _mm512_set1_epi16(static_cast<int16_t>(base));
  _mm512_storeu_si512(positions, _mm512_add_epi16(bases, _mm512_cvtepu8_epi16(_mm512_castsi512_si256(indexes))));
  if (std::popcount(mask) <= 32) return;
  _mm512_storeu_si512(positions + 32,
                      _mm512_add_epi16(bases, _mm512_cvtepu8_epi16(_mm512_extracti64x4_epi64(indexes, 1))));
}

}  // namespace kernels
#endif

// Replaces the bytes of `window` that `mask` selects with the first of padded `bytes`.
[[gnu::always_inline]] inline void spread_bytes(const char* bytes, uint64_t mask, char* window) {
#if defined(__x86_64__)
  if (uses_avx512()) return kernels::expand_spread_bytes(bytes, mask, window);
  if (uses_avx2()) return kernels::shuffle_spread_bytes(bytes, mask, window);
#endif
  for (; mask != 0; mask &= mask - 1) window[std::countr_zero(mask)] = *bytes++;
}

// Stores `base` plus the index of each set bit. `positions` must have room for 64. Returns their end.
[[gnu::always_inline]] inline uint16_t* list_bit_positions(uint64_t mask, uint16_t base, uint16_t* positions) {
  uint16_t* const end = positions + std::popcount(mask);
#if defined(__x86_64__)
  if (uses_avx512()) return kernels::compress_bit_positions(mask, base, positions), end;
  if (uses_avx2()) return kernels::shuffle_bit_positions(mask, base, positions), end;
#endif
  for (; mask != 0; mask &= mask - 1) *positions++ = base + std::countr_zero(mask);
  return end;
}

}  // namespace wintrail::columnar
