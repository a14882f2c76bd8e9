#include "part/codec/byte_lookup.h"

#include <algorithm>
#include <array>

#include "part/codec/simd.h"

namespace wintrail::columnar {
namespace {

#if defined(__x86_64__)
constexpr size_t kVectorBytes = 64;
constexpr size_t kBlockBytes = 2 * kVectorBytes;
constexpr size_t kMaxVectorTableBytes = 8 * kBlockBytes;

// Returns how many of the first indexes it has looked up.
WINTRAIL_AVX512 size_t look_up_vectors(std::span<const uint8_t> table, std::span<const uint32_t> indexes,
                                       uint8_t* output) {
  using Indexes = uint32_t __attribute__((ext_vector_type(kVectorBytes)));
  using Words = uint16_t __attribute__((ext_vector_type(kVectorBytes)));
  using Bytes = uint8_t __attribute__((ext_vector_type(kVectorBytes)));
  std::array<uint8_t, kMaxVectorTableBytes> blocks{};
  std::ranges::copy(table, blocks.begin());
  size_t count = 0;
  for (; count + kVectorBytes <= indexes.size(); count += kVectorBytes) {
    Indexes group;
    std::memcpy(&group, &indexes[count], sizeof group);
    const Words words = __builtin_convertvector(group, Words);
    const auto offsets = __builtin_bit_cast(__m512i, __builtin_convertvector(words, Bytes));
    const auto block_indexes = __builtin_bit_cast(__m512i, __builtin_convertvector(words >> 7, Bytes));
    __m512i result = _mm512_setzero_si512();
    for (size_t block = 0; block * kBlockBytes < table.size(); ++block) {
      const uint8_t* const bytes = &blocks[block * kBlockBytes];
      result = _mm512_mask_mov_epi8(
          result, _mm512_cmpeq_epi8_mask(block_indexes, _mm512_set1_epi8(static_cast<char>(block))),
          _mm512_permutex2var_epi8(_mm512_loadu_si512(bytes), offsets, _mm512_loadu_si512(bytes + kVectorBytes)));
    }
    _mm512_storeu_si512(output + count, result);
  }
  return count;
}
#endif

}  // namespace

void look_up_bytes(std::span<const uint8_t> table, std::span<const uint32_t> indexes, uint8_t* output) {
  size_t count = 0;
#if defined(__x86_64__)
  if (uses_avx512() && table.size() <= kMaxVectorTableBytes) count = look_up_vectors(table, indexes, output);
#endif
  std::ranges::transform(indexes.subspan(count), output + count, [table](uint32_t index) { return table[index]; });
}

}  // namespace wintrail::columnar
