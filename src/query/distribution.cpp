#include "query/distribution.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>

#include "part/codec/byte_stream.h"
#include "part/codec/simd.h"
#include "query/sort_key.h"

namespace wintrail {
namespace {

enum Form : uint8_t { kNextCode, kSingleSample, kGeneral };

constexpr std::array kScales = {1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12};
constexpr size_t kSortKeyExponent = kScales.size();
constexpr uint64_t kMaxValueCount = uint64_t{1} << 48;

// Integers from 0 up to these limits are counted in an array, and all other values by sorting.
constexpr size_t kMaxHistogramSize = size_t{1} << 16;
constexpr size_t kMaxHistogramSlotsPerSample = 4;

// Returns an arbitrary result if the magnitude of `value` exceeds 2^51, where a cast might be undefined.
int64_t round_to_integer(double value) {
  constexpr double kShift = 0x1.8p52;
  return static_cast<int64_t>(std::bit_cast<uint64_t>(value + kShift) - std::bit_cast<uint64_t>(kShift));
}

uint64_t convert_key_to_code(uint64_t key, size_t exponent) {
  return exponent == kSortKeyExponent ? key : round_to_integer(get_sort_key_value(key) * kScales[exponent]);
}

uint64_t convert_code_to_key(uint64_t code, size_t exponent) {
  if (exponent == kSortKeyExponent) return code;
  const auto scaled = static_cast<double>(static_cast<int64_t>(code));
  return make_sort_key(exponent == 0 ? scaled : scaled / kScales[exponent]);
}

// Returns the least exponent from `exponent` on that represents the value of `key` exactly.
size_t find_exponent(uint64_t key, size_t exponent) {
  while (convert_code_to_key(convert_key_to_code(key, exponent), exponent) != key) ++exponent;
  return exponent;
}

// The slot of an integer below `other_slot` is its value. Returns the end of those slots.
WINTRAIL_KERNEL uint32_t assign_histogram_slots(std::span<const double> values, uint32_t other_slot,
                                                uint32_t* __restrict slots) {
  uint32_t end = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const auto slot = static_cast<uint32_t>(round_to_integer(values[index]));
    // Bits are compared, because -0 is another value than 0.
    const bool is_exact = std::bit_cast<uint64_t>(static_cast<double>(static_cast<int32_t>(slot))) ==
                          std::bit_cast<uint64_t>(values[index]);
    slots[index] = is_exact ? std::min(slot, other_slot) : other_slot;
    end = std::max(end, slots[index] == other_slot ? 0 : slot + 1);
  }
  return end;
}

struct EncodedValue {
  uint64_t difference = 0;  // From the previous code.
  uint64_t count = 0;
};

constexpr size_t kMaxEncodedValueBytes = 2 * columnar::kMaxVarintBytes;
constexpr uint64_t kShortVarintEnd = 1 << 14;

// For a number below kShortVarintEnd. It writes two bytes.
char* store_short_varint(char* output, uint64_t number) {
  const auto is_long = static_cast<uint64_t>(number >= 0x80);
  columnar::store_unaligned(output, static_cast<uint16_t>((number & 0x7f) | (is_long << 7) | (number >> 7 << 8)));
  return output + 1 + is_long;
}

// Returns the end. The form and the sizes are unpredictable, so usual values take no branch on them.
[[gnu::always_inline]] inline char* store_value(char* output, EncodedValue value) {
  const auto [difference, count] = value;
  const auto is_single = static_cast<uint64_t>(count == 1) & static_cast<uint64_t>(difference <= UINT64_MAX / 4);
  const uint64_t has_difference = (is_single ^ 1) & static_cast<uint64_t>(difference != 1);
  const uint64_t header =
      (4 * (count ^ ((count ^ difference) & -is_single))) + (kSingleSample * is_single) + (kGeneral * has_difference);
  if ((header | difference) < kShortVarintEnd) [[likely]] {
    output = store_short_varint(output, header);
    return output + ((store_short_varint(output, difference) - output) & -has_difference);
  }
  output = columnar::store_varint(output, header);
  return has_difference != 0 ? columnar::store_varint(output, difference) : output;
}

[[gnu::always_inline]] inline EncodedValue read_value(columnar::ByteReader& input) {
  const uint64_t header = input.read_varint();
  const uint64_t form = header % 4;
  if (form >= kGeneral) return {input.read_varint(), header / 4};
  const uint64_t changed_bits = (header / 4) ^ 1;
  return {1 ^ (changed_bits & -form), 1 ^ (changed_bits & (form - 1))};
}

size_t read_exponent(columnar::ByteReader& input) {
  const size_t byte_count = input.get_remaining_bytes().size();
  const auto exponent = input.read_varint();
  if (exponent > kSortKeyExponent || input.empty())
    throw_failure(ErrorCode::kCorrupt, "a distribution of {} bytes has the exponent {}", byte_count, exponent);
  return exponent;
}

Distribution count_keys(std::vector<uint64_t>& keys) {
  thread_local const hwy::Sorter sort_keys;
  sort_keys(keys.data(), keys.size(), hwy::SortAscending());
  Distribution distribution;
  distribution.reserve(keys.size());
  for (size_t first = 0, end = 0; first < keys.size(); first = end) {
    while (end < keys.size() && keys[end] == keys[first]) ++end;
    distribution.emplace_back(keys[first], end - first);
  }
  return distribution;
}

}  // namespace

Distribution count_values(std::span<const double> values) {
  const uint32_t other_slot = std::min(kMaxHistogramSize, kMaxHistogramSlotsPerSample * values.size());
  const columnar::Buffer<uint32_t> slots(values.size());
  const uint32_t slot_count = columnar::run_kernel<assign_histogram_slots>(values, other_slot, slots.data());
  const columnar::Buffer<uint32_t> histogram(slot_count, 0);
  std::vector<uint64_t> other_keys;
  for (uint32_t* const counts = histogram.data(); const uint32_t& slot : slots) {
    if (slot < other_slot) {
      ++counts[slot];
    } else {
      other_keys.push_back(make_sort_key(values[&slot - slots.data()]));
    }
  }
  // Whether a slot is used is unpredictable, so this has no branch.
  uint32_t* used_end = slots.data();
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    *used_end = slot;
    used_end += histogram[slot] != 0 ? 1 : 0;
  }
  Distribution integers(used_end - slots.data());
  std::transform(slots.data(), used_end, integers.begin(),
                 [&](uint32_t slot) { return ValueCount{make_sort_key(slot), histogram[slot]}; });
  if (other_keys.empty()) return integers;
  if (integers.empty()) return count_keys(other_keys);
  return merge_distributions(integers, count_keys(other_keys), kNeverCancelled);
}

Distribution merge_distributions(const Distribution& left, const Distribution& right,
                                 const CancellationFlag& is_cancelled) {
  Distribution merged;
  merged.reserve(left.size() + right.size());
  auto left_value = left.begin();
  auto right_value = right.begin();
  while (left_value != left.end() && right_value != right.end()) {
    check_cancellation(is_cancelled);
    // Which side is next is unpredictable, so this has no branch.
    const auto takes_left = static_cast<uint64_t>(left_value->key <= right_value->key);
    const auto takes_right = static_cast<uint64_t>(right_value->key <= left_value->key);
    merged.emplace_back(std::min(left_value->key, right_value->key),
                        (takes_left * left_value->count) + (takes_right * right_value->count));
    left_value += takes_left;
    right_value += takes_right;
  }
  merged.insert(merged.end(), left_value, left.end());
  merged.insert(merged.end(), right_value, right.end());
  return merged;
}

std::string encode_distribution(const Distribution& distribution, const CancellationFlag& is_cancelled) {
  constexpr size_t kBatchSize = 256;
  columnar::ByteBuffer encoded;
  size_t exponent = 0;
  uint64_t previous_code = 0;
  for (std::span<const ValueCount> remaining = distribution; !remaining.empty();) {
    check_cancellation(is_cancelled);
    if (encoded.empty()) columnar::write_varint(encoded, exponent);
    const std::span batch = remaining.first(std::min(remaining.size(), kBatchSize));
    remaining = remaining.subspan(batch.size());
    char* output = encoded.reserve_tail(batch.size() * kMaxEncodedValueBytes);
    for (const auto [key, count] : batch) {
      const uint64_t code = convert_key_to_code(key, exponent);
      // A value that needs a greater exponent starts the pass again. Nearly always, one of the first few does.
      if (convert_code_to_key(code, exponent) != key) [[unlikely]] {
        exponent = find_exponent(key, exponent);
        remaining = distribution;
        previous_code = 0;
        output = encoded.data();
        break;
      }
      output = store_value(output, {code - std::exchange(previous_code, code), count});
    }
    encoded.set_end(output);
  }
  return {encoded.data(), encoded.size()};
}

std::optional<std::string> insert_into_distribution(std::string_view encoded, const Distribution& added,
                                                    const CancellationFlag& is_cancelled) {
  columnar::ByteReader input(encoded);
  const size_t exponent = read_exponent(input);
  const auto is_exact = [&](const ValueCount& value) {
    return convert_code_to_key(convert_key_to_code(value.key, exponent), exponent) == value.key;
  };
  if (!std::ranges::all_of(added, is_exact)) return std::nullopt;
  // With it, the codes of decimals order like sort keys.
  const uint64_t sign_bit = exponent == kSortKeyExponent ? 0 : kDoubleSignBit;
  columnar::ByteBuffer output;
  output.reserve_tail(encoded.size() + (2 * added.size()));
  uint64_t input_code = 0;
  uint64_t output_code = 0;
  const auto append_value = [&](uint64_t code, uint64_t count) {
    output.set_end(
        store_value(output.reserve_tail(kMaxEncodedValueBytes), {code - std::exchange(output_code, code), count}));
  };
  const char* uncopied = encoded.data();
  for (auto next = added.begin(); next != added.end();) {
    check_cancellation(is_cancelled);
    const auto get_next_code = [&] { return convert_key_to_code(next->key, exponent); };
    // The stored values before the next added one keep their bytes.
    const uint64_t end_code = get_next_code() ^ sign_bit;
    const char* end = nullptr;
    EncodedValue stored;
    do {
      end = input.get_remaining_bytes().data();
      output_code = input_code;
      stored = input.empty() ? EncodedValue() : read_value(input);
      input_code += stored.difference;
    } while (end != encoded.end() && (input_code ^ sign_bit) < end_code);
    output.append(std::string_view(uncopied, end));
    uncopied = input.get_remaining_bytes().data();
    for (; next != added.end() && (end == encoded.end() || (get_next_code() ^ sign_bit) < (input_code ^ sign_bit));
         ++next)
      append_value(get_next_code(), next->count);
    if (end == encoded.end()) break;
    if (next != added.end() && get_next_code() == input_code) stored.count += next++->count;
    append_value(input_code, stored.count);
  }
  output.append(std::string_view(uncopied, encoded.end()));
  return std::string(output.get_view());
}

size_t estimate_distribution_bytes(std::string_view encoded) {
  // Each varint has one byte without the high bit.
  return sizeof(ValueCount) *
         std::ranges::count_if(encoded, [](char byte) { return static_cast<uint8_t>(byte) < 0x80; });
}

Distribution decode_distribution(std::string_view encoded, const CancellationFlag& is_cancelled) {
  columnar::ByteReader input(encoded);
  const size_t exponent = read_exponent(input);
  Distribution distribution;
  distribution.reserve(estimate_distribution_bytes(encoded) / sizeof(ValueCount));
  for (uint64_t code = 0; !input.empty();) {
    check_cancellation(is_cancelled);
    const auto [difference, count] = read_value(input);
    code += difference;
    const uint64_t key = convert_code_to_key(code, exponent);
    if (count == 0 || count > kMaxValueCount || (!distribution.empty() && key <= distribution.back().key)) {
      throw_failure(ErrorCode::kCorrupt, "a distribution has a value out of order or an invalid count");
    }
    distribution.emplace_back(key, count);
  }
  return distribution;
}

}  // namespace wintrail
