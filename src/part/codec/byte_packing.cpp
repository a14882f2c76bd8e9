#include "part/codec/byte_packing.h"

#include <array>

namespace wintrail::columnar {
namespace {

constexpr size_t kGroupSize = 16;

// These convert up to kGroupSize values. `codes` holds each value's byte count minus one.
char* pack_group(std::span<const uint32_t> values, uint32_t min_value, uint32_t& codes, char* output) {
  codes = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const uint32_t value = values[index] - min_value;
    const uint32_t code = (std::bit_width(value | 1) - 1) / 8;
    codes |= code << (2 * index);
    store_unaligned(output, value);
    output += code + 1;
  }
  return output;
}

const char* unpack_group(const char* bytes, uint32_t codes, uint32_t min_value, std::span<uint32_t> values) {
  for (uint32_t& value : values) {
    value = min_value + (load_unaligned<uint32_t>(bytes) & (UINT32_MAX >> (24 - (8 * (codes & 3)))));
    bytes += (codes & 3) + 1;
    codes >>= 2;
  }
  return bytes;
}

#if defined(__x86_64__)
// Byte shuffles between four values and their packed bytes.
struct alignas(64) QuadShuffles {
  std::array<int8_t, 16> pack;
  std::array<int8_t, 16> unpack;
  uint8_t byte_count;
};

// Indexed by the codes of the four values.
constexpr auto kQuadShuffles = [] {
  std::array<QuadShuffles, 256> table{};
  for (size_t codes = 0; codes < table.size(); ++codes) {
    QuadShuffles& shuffles = table[codes];
    for (size_t byte = 0; byte < shuffles.unpack.size(); ++byte) {
      const bool is_kept = byte % 4 <= ((codes >> (2 * (byte / 4))) & 3);
      shuffles.unpack[byte] = static_cast<int8_t>(is_kept ? shuffles.byte_count : -1);
      if (is_kept) shuffles.pack[shuffles.byte_count++] = static_cast<int8_t>(byte);
    }
  }
  return table;
}();

WINTRAIL_AVX2 char* pack_full_group(const uint32_t* values, uint32_t min_value, uint32_t& codes, char* output) {
  const auto match_zero_bytes = [&](size_t first) __attribute__((target("arch=x86-64-v3"))) -> uint64_t {
    const __m256i offsets = _mm256_sub_epi32(_mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(values + first)),
                                             _mm256_set1_epi32(min_value));
    return static_cast<uint32_t>(_mm256_movemask_epi8(_mm256_cmpeq_epi8(offsets, _mm256_setzero_si256())));
  };
  // The mask has four bits for each value. Its highest set one gives the code.
  constexpr uint64_t kEachValue = 0x1111111111111111;
  const uint64_t used = ~(match_zero_bytes(0) | (match_zero_bytes(8) << 32));
  const uint64_t high_bits = ((used >> 3) | (used >> 2)) & kEachValue;
  const uint64_t low_bits = ((used >> 3) | ((used >> 1) & ~(used >> 2))) & kEachValue;
  codes = _pext_u64(low_bits | (high_bits << 1), 3 * kEachValue);
#pragma unroll
  for (size_t first = 0; first < kGroupSize; first += 4) {
    const QuadShuffles& shuffles = kQuadShuffles[(codes >> (2 * first)) & 0xff];
    const __m128i offsets = _mm_sub_epi32(load_unaligned<__m128i>(values + first), _mm_set1_epi32(min_value));
    store_unaligned(output, _mm_shuffle_epi8(offsets, load_unaligned<__m128i>(shuffles.pack.data())));
    output += shuffles.byte_count;
  }
  return output;
}

WINTRAIL_AVX2 const char* unpack_full_group(const char* bytes, uint32_t codes, uint32_t min_value, uint32_t* values) {
#pragma unroll
  for (size_t first = 0; first < kGroupSize; first += 4) {
    const QuadShuffles& shuffles = kQuadShuffles[(codes >> (2 * first)) & 0xff];
    const __m128i offsets =
        _mm_shuffle_epi8(load_unaligned<__m128i>(bytes), load_unaligned<__m128i>(shuffles.unpack.data()));
    store_unaligned(values + first, _mm_add_epi32(offsets, _mm_set1_epi32(min_value)));
    bytes += shuffles.byte_count;
  }
  return bytes;
}
#endif

size_t count_code_bytes(size_t value_count) { return sizeof(uint32_t) * ((value_count + kGroupSize - 1) / kGroupSize); }

WINTRAIL_KERNEL char* pack_values(std::span<const uint32_t> values, uint32_t min_value, char* code_output) {
  char* output = code_output + count_code_bytes(values.size());
  for (size_t index = 0; index < values.size(); index += kGroupSize, code_output += sizeof(uint32_t)) {
    const std::span<const uint32_t> group = values.subspan(index, std::min(kGroupSize, values.size() - index));
    uint32_t codes = 0;
#if defined(__x86_64__)
    if (group.size() == kGroupSize && uses_avx2()) {
      output = pack_full_group(group.data(), min_value, codes, output);
    } else
#endif
    {
      output = pack_group(group, min_value, codes, output);
    }
    store_unaligned(code_output, codes);
  }
  return output;
}

// Returns the number of bytes read. A group reads at most kPaddingBytes.
WINTRAIL_KERNEL size_t unpack_values(const char* code_input, std::string_view bytes, uint32_t min_value,
                                     std::span<uint32_t> values) {
  const char* input = bytes.begin();
  for (size_t index = 0; index < values.size(); index += kGroupSize, code_input += sizeof(uint32_t)) {
    check_format(input < bytes.end(), "packed bytes pass the end of their column");
    const std::span<uint32_t> group = values.subspan(index, std::min(kGroupSize, values.size() - index));
    const auto codes = load_unaligned<uint32_t>(code_input);
#if defined(__x86_64__)
    if (group.size() == kGroupSize && uses_avx2()) {
      input = unpack_full_group(input, codes, min_value, group.data());
      continue;
    }
#endif
    input = unpack_group(input, codes, min_value, group);
  }
  return input - bytes.begin();
}

}  // namespace

void write_byte_packed_values(ByteBuffer& output, std::span<const uint32_t> values, uint32_t min_value) {
  char* const start = output.reserve_tail(count_code_bytes(values.size()) + values.size_bytes());
  output.set_end(run_kernel<pack_values>(values, min_value, start));
}

void read_byte_packed_values(ByteReader& input, uint32_t min_value, std::span<uint32_t> values) {
  const char* codes = input.read_bytes(count_code_bytes(values.size())).begin();
  input.read_bytes(run_kernel<unpack_values>(codes, input.get_remaining_bytes(), min_value, values));
}

}  // namespace wintrail::columnar
