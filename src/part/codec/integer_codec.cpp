#include "part/codec/integer_codec.h"

#include <bit>
#include <numeric>
#include <optional>

#include "part/codec/byte_packing.h"
#include "part/codec/prefix_code.h"

namespace wintrail::columnar {
namespace {

// The tags 0 to 32 mean bit packing at that width.
constexpr uint8_t kPrefixCodeTag = 33;
constexpr uint8_t kSparseTag = 34;
constexpr uint8_t kBytePackingTag = 35;

constexpr size_t kMinCodedValueCount = 32;
// Byte packing takes at least 10 bits a value.
constexpr uint32_t kMinBytePackedWidth = 15;
// A column is sparse if at most one value in this many exceeds the minimum.
constexpr size_t kSparseRatio = 8;

struct ValueRange {
  uint32_t min_value = UINT32_MAX;
  uint32_t max_value = 0;
  uint32_t min_value_count = 0;
};

WINTRAIL_KERNEL uint32_t count_equal_values(std::span<const uint32_t> values, uint32_t expected_value) {
  uint32_t count = 0;
  for (const uint32_t value : values) count += static_cast<uint32_t>(value == expected_value);
  return count;
}

WINTRAIL_KERNEL ValueRange measure_range(std::span<const uint32_t> values) {
  uint32_t min_value = UINT32_MAX;
  uint32_t max_value = 0;
  for (const uint32_t value : values) {
    min_value = value < min_value ? value : min_value;
    max_value = value > max_value ? value : max_value;
  }
  return {min_value, max_value, count_equal_values(values, min_value)};
}

size_t count_packed_bytes(size_t value_count, uint32_t bit_width) { return ((value_count * bit_width) + 7) / 8; }

WINTRAIL_KERNEL void pack_bits(std::span<const uint32_t> values, uint32_t min_value, uint32_t bit_width,
                               char* destination) {
  using Values = uint32_t __attribute__((ext_vector_type(8)));
  using Pairs = uint64_t __attribute__((ext_vector_type(4)));
  const auto mask = static_cast<uint32_t>(make_low_mask(bit_width));
  size_t index = 0;
  // Eight values take whole bytes.
  for (; bit_width < 16 && index + 8 <= values.size(); index += 8, destination += bit_width) {
    Values group;
    std::memcpy(&group, &values[index], sizeof group);
    const auto halves = __builtin_bit_cast(Pairs, (group - min_value) & mask);
    const Pairs pairs = (halves & UINT32_MAX) | ((halves >> 32) << bit_width);
    const auto quads = pairs.even | (pairs.odd << (2 * bit_width));
    store_unaligned<uint64_t>(destination, quads[0] | (quads[1] << (4 * bit_width)));
    store_unaligned<uint64_t>(destination + sizeof(uint64_t), quads[1] >> (64 - (4 * bit_width)));
  }
  BitWriter writer(destination);
  for (const uint32_t value : values.subspan(index)) writer.write_bits((value - min_value) & mask, bit_width);
}

WINTRAIL_KERNEL void unpack_bits(const char* bytes, uint32_t min_value, uint32_t bit_width,
                                 std::span<uint32_t> values) {
  if (bit_width == 0) {
    for (uint32_t& value : values) value = min_value;
    return;
  }
  const uint64_t mask = make_low_mask(bit_width);
  size_t index = 0;
  // Four values fit one load.
  for (; bit_width <= 14 && index + 8 <= values.size(); index += 8) {
    using Words = uint64_t __attribute__((ext_vector_type(4)));
    using Values = uint32_t __attribute__((ext_vector_type(8)));
    const Words shifts = Words{0, 1, 2, 3} * bit_width;
    const auto first = __builtin_bit_cast(Values, load_bits(bytes, index * bit_width) >> shifts);
    const auto second = __builtin_bit_cast(Values, load_bits(bytes, (index + 4) * bit_width) >> shifts);
    const Values group =
        min_value + (__builtin_shufflevector(first, second, 0, 2, 4, 6, 8, 10, 12, 14) & static_cast<uint32_t>(mask));
    std::memcpy(&values[index], &group, sizeof group);
  }
#pragma clang loop vectorize(disable) unroll_count(4)
  for (; index < values.size(); ++index) {
    values[index] = min_value + (load_bits(bytes, index * bit_width) & mask);
  }
}

void write_sparse_values(ByteBuffer& output, std::span<const uint32_t> values, uint32_t usual_value, Effort effort) {
  Buffer<uint32_t> gaps;
  Buffer<uint32_t> exceptions;
  for (size_t index = 0, next_index = 0; index < values.size(); ++index) {
    if (values[index] == usual_value) continue;
    gaps.push_back(index - std::exchange(next_index, index + 1));
    exceptions.push_back(values[index]);
  }
  write_varint(output, gaps.size());
  write_integers(output, gaps, effort);
  write_integers(output, exceptions, effort);
}

void read_sparse_values(ByteReader& input, uint32_t usual_value, size_t count, std::span<uint32_t> values) {
  const size_t exception_count = input.read_bounded_varint(count / kSparseRatio);
  Buffer<uint32_t> gaps(std::min(exception_count, values.size()));
  Buffer<uint32_t> exceptions(gaps.size());
  read_leading_integers(input, exception_count, gaps);
  read_leading_integers(input, exception_count, exceptions);
  std::ranges::fill(values, usual_value);
  for (size_t exception = 0, index = 0; exception < gaps.size(); ++exception, ++index) {
    index += gaps[exception];
    if (index >= values.size()) return check_format(index < count, "a sparse value passes the end of its column");
    values[index] = exceptions[exception];
  }
}

// Compares bit widths on a prefix of the column.
WINTRAIL_KERNEL bool are_differences_smaller(std::span<const uint32_t> all_values) {
  const std::span<const uint32_t> values = all_values.first(std::min<size_t>(all_values.size(), 256));
  uint32_t min_value = UINT32_MAX;
  for (const uint32_t value : values) min_value = value < min_value ? value : min_value;
  int saved_bits = 0;
  for (size_t index = 1; index < values.size(); ++index) {
    saved_bits += __builtin_clz(encode_zigzag(values[index] - values[index - 1]) | 1) -
                  __builtin_clz((values[index] - min_value) | 1);
  }
  return saved_bits > static_cast<int>(values.size()) + 32;
}

// 0 stands for a new entry. The group's own entries follow in order of first use, and then the
// older ones, newest first.
uint32_t encode_dictionary_index(uint32_t index, uint32_t group_base, uint32_t& dictionary_size) {
  const uint32_t rank = index >= group_base ? index - group_base + 1 : dictionary_size - index;
  const auto is_new = static_cast<uint32_t>(index == dictionary_size);
  dictionary_size += is_new;
  return rank & (is_new - 1);
}

// The first index is always 0, so `indexes` and `ranks` start at the second.
void encode_dictionary_indexes(std::span<const uint32_t> indexes, std::span<const uint32_t> group_sizes,
                               uint32_t* ranks) {
  uint32_t dictionary_size = 1;
  size_t index = 0;
  size_t group_end = 0;
  if (!group_sizes.empty()) {
    // A constant base of 0 makes this loop much shorter, and most rows are in a granule's only group.
    group_end = group_sizes.front();
    group_sizes = group_sizes.subspan(1);
#pragma unroll 4
    for (; index + 1 < group_end; ++index) ranks[index] = encode_dictionary_index(indexes[index], 0, dictionary_size);
  }
  for (const uint32_t group_size : group_sizes) {
    const uint32_t group_base = dictionary_size;
    group_end += group_size;
    for (; index + 1 < group_end; ++index)
      ranks[index] = encode_dictionary_index(indexes[index], group_base, dictionary_size);
  }
  for (; index < indexes.size(); ++index)
    ranks[index] = encode_dictionary_index(indexes[index], dictionary_size, dictionary_size);
}

// Converts the ranks of one group in place. Without `group_base`, each is a group of its own.
[[gnu::always_inline]] inline void decode_rank_group(std::span<uint32_t> values, std::optional<uint32_t> group_base,
                                                     uint32_t& dictionary_size) {
  using Values = uint32_t __attribute__((ext_vector_type(8)));
  Values sizes = dictionary_size;
  Values errors = 0;
  size_t index = 0;
  for (; index + 8 <= values.size(); index += 8) {
    Values ranks;
    std::memcpy(&ranks, &values[index], sizeof ranks);
    // A prefix sum counts the new entries up to each rank.
    const Values is_new = __builtin_bit_cast(Values, ranks == 0) & 1;
    Values counts = is_new + __builtin_shufflevector(Values(0), is_new, 0, 8, 9, 10, 11, 12, 13, 14);
    counts += __builtin_shufflevector(Values(0), counts, 0, 0, 8, 9, 10, 11, 12, 13);
    counts += __builtin_shufflevector(Values(0), counts, 0, 0, 0, 0, 8, 9, 10, 11);
    const Values earlier_sizes = sizes + counts - is_new;
    sizes += __builtin_shufflevector(counts, counts, 7, 7, 7, 7, 7, 7, 7, 7);
    errors |= __builtin_bit_cast(Values, ranks > earlier_sizes);
    const Values indexes =
        !group_base ? earlier_sizes - ranks
                    : (ranks - 1 < earlier_sizes - *group_base ? *group_base + ranks - 1 : earlier_sizes - ranks);
    std::memcpy(&values[index], &indexes, sizeof indexes);
  }
  dictionary_size = sizes[0];
  bool is_valid = __builtin_reduce_or(errors) == 0;
#pragma clang loop vectorize(disable) unroll(disable)
  for (uint32_t& value : values.subspan(index)) {
    const uint32_t rank = value;
    const uint32_t base = group_base.value_or(dictionary_size);
    is_valid &= rank <= dictionary_size;
    value = __builtin_unpredictable(rank - 1 < dictionary_size - base) ? base + rank - 1 : dictionary_size - rank;
    dictionary_size += static_cast<uint32_t>(rank == 0);
  }
  check_format(is_valid, "a dictionary index refers to no entry");
}

// `values` must not be empty, and its first element is not a rank. Returns the dictionary's size.
WINTRAIL_KERNEL uint32_t decode_ranks(std::span<uint32_t> values, std::span<const uint32_t> group_sizes) {
  uint32_t dictionary_size = 1;
  size_t start = 1;
  for (size_t end = 0; const uint32_t group_size : group_sizes) {
    const uint32_t group_base = end == 0 ? 0 : dictionary_size;
    end += group_size;
    decode_rank_group(values.subspan(start, end - start), group_base, dictionary_size);
    start = end;
  }
  decode_rank_group(values.subspan(start), std::nullopt, dictionary_size);
  return dictionary_size;
}

}  // namespace

void write_integers(ByteBuffer& output, std::span<const uint32_t> values, Effort effort) {
  if (values.empty()) return;
  const ValueRange range = run_kernel<measure_range>(values);
  const uint32_t bit_width = std::bit_width(range.max_value - range.min_value);
  const size_t packed_byte_count = count_packed_bytes(values.size(), bit_width);
  write_varint(output, range.min_value);
  if (bit_width > 0 && values.size() >= kMinCodedValueCount) {
    if (values.size() - range.min_value_count <= values.size() / kSparseRatio) {
      write_fixed(output, kSparseTag);
      return write_sparse_values(output, values, range.min_value, effort);
    }
    if (effort == Effort::kHigh) {
      const PrefixEncoder encoder(values, range.min_value, range.max_value);
      if (encoder.estimate_byte_count() < packed_byte_count - (packed_byte_count / 32)) {
        write_fixed(output, kPrefixCodeTag);
        return encoder.write_values(output);
      }
    } else if (bit_width >= kMinBytePackedWidth) {
      write_fixed(output, kBytePackingTag);
      return write_byte_packed_values(output, values, range.min_value);
    }
  }
  write_fixed<uint8_t>(output, bit_width);
  if (bit_width > 0) run_kernel<pack_bits>(values, range.min_value, bit_width, output.extend(packed_byte_count));
}

void write_low_bits(ByteBuffer& output, std::span<const uint32_t> values, uint32_t bit_width) {
  if (bit_width > 0)
    run_kernel<pack_bits>(values, 0, bit_width, output.extend(count_packed_bytes(values.size(), bit_width)));
}

void read_integers(ByteReader& input, std::span<uint32_t> values) {
  read_leading_integers(input, values.size(), values);
}

void read_leading_integers(ByteReader& input, size_t count, std::span<uint32_t> values) {
  if (count == 0) return;
  const uint32_t min_value = input.read_bounded_varint(UINT32_MAX);
  const uint32_t tag = input.read_bounded_varint(kBytePackingTag);
  if (tag == kSparseTag) return read_sparse_values(input, min_value, count, values);
  if (tag == kPrefixCodeTag) return read_prefix_coded_values(input, min_value, count, values);
  if (tag != kBytePackingTag)
    return run_kernel<unpack_bits>(input.read_bytes(count_packed_bytes(count, tag)).data(), min_value, tag, values);
  if (values.size() == count) return read_byte_packed_values(input, min_value, values);
  // Only decoding finds the end of these.
  const Buffer<uint32_t> all_values(count);
  read_byte_packed_values(input, min_value, all_values);
  std::copy_n(all_values.begin(), values.size(), values.begin());
}

void write_series(ByteBuffer& output, std::span<uint32_t> values, Effort effort) {
  const bool has_differences = effort == Effort::kHigh && run_kernel<are_differences_smaller>(values);
  write_varint(output, static_cast<uint64_t>(has_differences));
  if (!has_differences) return write_integers(output, values, effort);
  for (size_t index = values.size() - 1; index > 0; --index) {
    values[index] = encode_zigzag(values[index] - values[index - 1]);
  }
  write_varint(output, values[0]);
  write_integers(output, values.subspan(1), effort);
}

void read_series(ByteReader& input, std::span<uint32_t> values) { read_leading_series(input, values.size(), values); }

void read_leading_series(ByteReader& input, size_t count, std::span<uint32_t> values) {
  if (input.read_bounded_varint(count == 0 ? 0 : 1) == 0) return read_leading_integers(input, count, values);
  uint32_t previous = input.read_bounded_varint(UINT32_MAX);
  if (values.empty()) return read_leading_integers(input, count - 1, values);
  values[0] = previous;
  read_leading_integers(input, count - 1, values.subspan(1));
  for (uint32_t& value : values.subspan(1)) value = previous += decode_zigzag(value);
}

void write_dictionary_indexes(ByteBuffer& output, std::span<const uint32_t> indexes,
                              std::span<const uint32_t> group_sizes, Effort effort) {
  if (indexes.empty()) return;
  const bool has_ranks = effort == Effort::kHigh;
  write_varint(output, static_cast<uint64_t>(has_ranks));
  if (!has_ranks) return write_integers(output, indexes.subspan(1), effort);
  const Buffer<uint32_t> ranks(indexes.size() - 1);
  encode_dictionary_indexes(indexes.subspan(1), group_sizes, ranks.data());
  write_integers(output, ranks, effort);
}

uint32_t read_dictionary_indexes(ByteReader& input, std::span<uint32_t> indexes,
                                 std::span<const uint32_t> group_sizes) {
  if (indexes.empty()) return 0;
  const bool has_ranks = input.read_bounded_varint(1) != 0;
  indexes[0] = 0;
  read_integers(input, indexes.subspan(1));
  if (has_ranks) return run_kernel<decode_ranks>(indexes, group_sizes);
  const uint32_t max_index = find_max_value(indexes);
  check_format(max_index < indexes.size(), "a dictionary index refers to no entry");
  return max_index + 1;
}

void convert_indexes_to_ranks(std::span<uint32_t> values) {
  if (!values.empty()) encode_dictionary_indexes(values.subspan(1), {}, values.data() + 1);
}

void write_ranks(ByteBuffer& output, std::span<const uint32_t> ranks) {
  constexpr uint32_t kNewestRank = 1;
  const size_t exception_count = ranks.size() - run_kernel<count_equal_values>(ranks, kNewestRank);
  if (ranks.size() < kMinCodedValueCount || exception_count == 0 || exception_count > ranks.size() / kSparseRatio)
    return write_integers(output, ranks, Effort::kHigh);
  write_varint(output, kNewestRank);
  write_fixed(output, kSparseTag);
  write_sparse_values(output, ranks, kNewestRank, Effort::kHigh);
}

uint32_t convert_ranks_to_indexes(std::span<uint32_t> values) {
  if (values.empty()) return 0;
  values[0] = 0;
  return values.size() == 1 ? 1 : run_kernel<decode_ranks>(values, std::span<const uint32_t>());
}

Buffer<uint32_t> count_index_uses(std::span<const uint32_t> indexes, size_t entry_count) {
  // An increment waits for the previous one of its counter, so few entries get several counters each.
  constexpr size_t kCopyCount = 4;
  const bool has_copies = indexes.size() >= 4 * kCopyCount * entry_count;
  Buffer<uint32_t> counts(has_copies ? kCopyCount * entry_count : entry_count, 0);
  uint32_t* const counters = counts.data();
  if (has_copies) {
    for (; indexes.size() >= kCopyCount; indexes = indexes.subspan(kCopyCount)) {
#pragma unroll
      for (size_t copy = 0; copy < kCopyCount; ++copy) ++counters[(kCopyCount * indexes[copy]) + copy];
    }
    for (size_t entry = 0; entry < entry_count; ++entry)
      counters[entry] = std::reduce(counters + (kCopyCount * entry), counters + (kCopyCount * (entry + 1)));
    counts.resize(entry_count);
  }
#pragma unroll 4
  for (const uint32_t index : indexes) ++counters[index];
  return counts;
}

Buffer<uint32_t> list_indexes(size_t count) {
  Buffer<uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

Buffer<uint32_t> invert_permutation(std::span<const uint32_t> permutation) {
  Buffer<uint32_t> inverse(permutation.size());
  for (size_t index = 0; index < permutation.size(); ++index) inverse[permutation[index]] = index;
  return inverse;
}

uint32_t find_max_value(std::span<const uint32_t> values) { return run_kernel<measure_range>(values).max_value; }

}  // namespace wintrail::columnar
