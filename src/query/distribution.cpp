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
  columnar::ByteBuffer encoded;
  size_t exponent = 0;
  uint64_t previous_code = 0;
  // A value that needs a greater exponent starts the pass again. Nearly always, one of the first few does.
  for (size_t index = 0; index < distribution.size();) {
    check_cancellation(is_cancelled);
    const auto [key, count] = distribution[index];
    const uint64_t code = convert_key_to_code(key, exponent);
    if (convert_code_to_key(code, exponent) != key) [[unlikely]] {
      exponent = find_exponent(key, exponent);
      index = 0;
      previous_code = 0;
      encoded.clear();
      continue;
    }
    if (index++ == 0) columnar::write_varint(encoded, exponent);
    const uint64_t difference = code - std::exchange(previous_code, code);
    const bool is_single = count == 1 && difference <= UINT64_MAX / 4;
    columnar::write_varint(
        encoded, is_single ? (4 * difference) + kSingleSample : (4 * count) + (difference == 1 ? kNextCode : kGeneral));
    if (!is_single && difference != 1) columnar::write_varint(encoded, difference);
  }
  return {encoded.data(), encoded.size()};
}

size_t estimate_distribution_bytes(std::string_view encoded) {
  // Each varint has one byte without the high bit.
  return sizeof(ValueCount) *
         std::ranges::count_if(encoded, [](char byte) { return static_cast<uint8_t>(byte) < 0x80; });
}

Distribution decode_distribution(std::string_view encoded, const CancellationFlag& is_cancelled) {
  columnar::ByteReader input(encoded);
  const auto exponent = input.read_varint();
  if (exponent > kSortKeyExponent || input.empty()) {
    throw_failure(ErrorCode::kCorrupt, "a distribution of {} bytes has the exponent {}", encoded.size(), exponent);
  }
  Distribution distribution;
  distribution.reserve(estimate_distribution_bytes(encoded) / sizeof(ValueCount));
  for (uint64_t code = 0; !input.empty();) {
    check_cancellation(is_cancelled);
    const auto header = input.read_varint();
    const uint64_t form = header % 4;
    const uint64_t count = form == kSingleSample ? 1 : header / 4;
    code += form >= kGeneral ? input.read_varint() : form == kNextCode ? 1 : header / 4;
    const uint64_t key = convert_code_to_key(code, exponent);
    if (count == 0 || count > kMaxValueCount || (!distribution.empty() && key <= distribution.back().key)) {
      throw_failure(ErrorCode::kCorrupt, "a distribution has a value out of order or an invalid count");
    }
    distribution.emplace_back(key, count);
  }
  return distribution;
}

}  // namespace wintrail
