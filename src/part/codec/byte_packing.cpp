#include "part/codec/byte_packing.h"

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
// A byte mask has four bits for each value.
constexpr uint64_t kEachValue = 0x1111111111111111;

WINTRAIL_AVX512 char* pack_full_group(const uint32_t* values, uint32_t min_value, uint32_t& codes, char* output) {
  const __m512i offsets = _mm512_sub_epi32(_mm512_loadu_si512(values), _mm512_set1_epi32(min_value));
  uint64_t kept = _mm512_test_epi8_mask(offsets, offsets) | kEachValue;
  kept |= (kept >> 1) & (7 * kEachValue);
  kept |= (kept >> 2) & (3 * kEachValue);
  const uint64_t low_bits = ((kept >> 1) ^ (kept >> 2) ^ (kept >> 3)) & kEachValue;
  codes = _pext_u64(low_bits | ((kept >> 1) & (2 * kEachValue)), 3 * kEachValue);
  _mm512_storeu_si512(output, _mm512_maskz_compress_epi8(kept, offsets));
  return output + std::popcount(kept);
}

WINTRAIL_AVX512 const char* unpack_full_group(const char* bytes, uint32_t codes, uint32_t min_value, uint32_t* values) {
  const uint64_t spread = _pdep_u64(codes, 3 * kEachValue);
  const uint64_t low_bits = spread & kEachValue;
  const uint64_t high_bits = (spread >> 1) & kEachValue;
  const uint64_t kept = kEachValue | ((low_bits | high_bits) << 1) | (high_bits << 2) | ((low_bits & high_bits) << 3);
  const __m512i offsets = _mm512_maskz_expand_epi8(kept, _mm512_loadu_si512(bytes));
  _mm512_storeu_si512(values, _mm512_add_epi32(offsets, _mm512_set1_epi32(min_value)));
  return bytes + std::popcount(kept);
}
#endif

size_t count_code_bytes(size_t value_count) { return sizeof(uint32_t) * ((value_count + kGroupSize - 1) / kGroupSize); }

WINTRAIL_KERNEL char* pack_values(std::span<const uint32_t> values, uint32_t min_value, char* code_output) {
  char* output = code_output + count_code_bytes(values.size());
  for (size_t index = 0; index < values.size(); index += kGroupSize, code_output += sizeof(uint32_t)) {
    const std::span<const uint32_t> group = values.subspan(index, std::min(kGroupSize, values.size() - index));
    uint32_t codes = 0;
#if defined(__x86_64__)
    if (group.size() == kGroupSize && uses_avx512()) {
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
    if (group.size() == kGroupSize && uses_avx512()) {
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
