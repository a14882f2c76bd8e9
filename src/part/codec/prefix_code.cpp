#include "part/codec/prefix_code.h"

#include <bit>

namespace wintrail::columnar {
namespace {

constexpr uint32_t kMaxCodeLength = 11;
constexpr uint32_t kMaxMantissaBits = 7;
// A long column is cut into lanes that are decoded together, which hides the latency of the table lookup.
constexpr size_t kLaneCount = 4;
constexpr size_t kMinLanedValueCount = 256;

using SymbolCounts = std::array<uint32_t, kMaxSymbolCount>;
using CodeLengths = std::array<uint8_t, kMaxSymbolCount>;

uint32_t compute_symbol(uint32_t value, uint32_t mantissa_bits) {
  const uint32_t extra_bits = 31 - __builtin_clz((value >> mantissa_bits) | 1);
  return (extra_bits << mantissa_bits) + (value >> extra_bits);
}

// Equals compute_symbol. A conversion to float finds the leading bit in far fewer vector instructions, and the clear
// bit after the mantissa's keeps it from rounding up.
[[gnu::always_inline]] inline uint32_t compute_symbol_by_conversion(int32_t value, uint32_t mantissa_bits) {
  constexpr uint32_t kFractionBits = 23;
  constexpr uint32_t kExponentBias = 127;
  const auto bits = std::bit_cast<uint32_t>(static_cast<float>(value & ~(value >> (kMaxMantissaBits + 1))));
  const uint32_t symbol =
      (bits >> (kFractionBits - mantissa_bits)) - ((kExponentBias + mantissa_bits - 1) << mantissa_bits);
  return value < (1 << mantissa_bits) ? value : symbol;
}

uint32_t count_extra_bits(uint32_t symbol, uint32_t mantissa_bits) { return std::max(symbol >> mantissa_bits, 1U) - 1; }

uint32_t compute_symbol_base(uint32_t symbol, uint32_t mantissa_bits) {
  const uint32_t extra_bits = count_extra_bits(symbol, mantissa_bits);
  return (symbol - (extra_bits << mantissa_bits)) << extra_bits;
}

// More symbols fit the distribution better, but each costs half a byte.
uint32_t select_mantissa_bits(size_t value_count, uint32_t range) {
  const size_t symbol_limit = std::clamp<size_t>(value_count / 16, 33, kMaxSymbolCount);
  uint32_t mantissa_bits = kMaxMantissaBits;
  while (mantissa_bits > 0 && compute_symbol(range, mantissa_bits) >= symbol_limit) --mantissa_bits;
  return mantissa_bits;
}

WINTRAIL_KERNEL void count_symbols(std::span<const uint32_t> values, uint32_t min_value, uint32_t max_value,
                                   uint32_t mantissa_bits, uint8_t* __restrict symbols, std::span<uint32_t> counts) {
  if (max_value - min_value <= INT32_MAX) {
    for (size_t index = 0; index < values.size(); ++index) {
      symbols[index] = compute_symbol_by_conversion(values[index] - min_value, mantissa_bits);
    }
  } else {
    std::ranges::transform(values, symbols,
                           [&](uint32_t value) { return compute_symbol(value - min_value, mantissa_bits); });
  }
  // Separate tables keep a frequent symbol from serialising the increments.
  std::array<SymbolCounts, 4> partial_counts;
  for (size_t first = 0; first < counts.size(); first += 32) {
    for (SymbolCounts& table : partial_counts) std::fill_n(&table[first], 32, 0);
  }
  size_t index = 0;
  for (; index + 4 <= values.size(); index += 4) {
#pragma unroll
    for (size_t lane = 0; lane < 4; ++lane) ++partial_counts[lane][symbols[index + lane]];
  }
  for (; index < values.size(); ++index) ++partial_counts[0][symbols[index]];
  for (size_t symbol = 0; symbol < counts.size(); ++symbol) {
    counts[symbol] =
        partial_counts[0][symbol] + partial_counts[1][symbol] + partial_counts[2][symbol] + partial_counts[3][symbol];
  }
}

// Rounds each symbol's share of the code space down to a power of two, then doubles the shares that lost most while
// space remains. Unlike Huffman's algorithm, this needs no sorting and limits the length by construction.
WINTRAIL_KERNEL void assign_code_lengths(std::span<const uint32_t> counts, uint64_t value_count, CodeLengths& lengths) {
  const uint64_t used_count = counts.size() - std::ranges::count(counts, 0U);
  const uint32_t max_length = std::min<uint32_t>(
      kMaxCodeLength, std::max<uint32_t>(std::bit_width(value_count) - 1, std::bit_width(used_count) + 2));
  const uint64_t slot_count = uint64_t{1} << max_length;
  const uint64_t scale = ((slot_count - used_count) << 32) / value_count;
  // A symbol's loss is the next four bits of its exact share.
  SymbolCounts slots;
  SymbolCounts losses;
  for (size_t symbol = 0; symbol < counts.size(); ++symbol) {
    const auto share_sixteenths = static_cast<uint32_t>((counts[symbol] * scale) >> 28);
    const uint32_t exponent = 31 - __builtin_clz((share_sixteenths >> 4) | 1);
    slots[symbol] = counts[symbol] == 0 ? 0 : 1U << exponent;
    losses[symbol] = share_sixteenths < 16 || exponent + 1 >= max_length ? 0 : (share_sixteenths >> exponent) - 15;
  }
  uint32_t free_slots = slot_count;
  std::array<uint32_t, 17> slots_by_loss{};
  for (size_t symbol = 0; symbol < counts.size(); ++symbol) {
    free_slots -= slots[symbol];
    slots_by_loss[losses[symbol]] += slots[symbol];
  }
  // Every class of loss gets a budget, the greatest first. What remains goes to any symbol that fits.
  std::array<uint32_t, 17> budgets{};
  for (size_t loss = 16; loss > 0; --loss) {
    budgets[loss] = std::min(free_slots, slots_by_loss[loss]);
    free_slots -= budgets[loss];
  }
  const auto double_share = [&](size_t symbol, uint32_t& budget) {
    const uint32_t added_slots = slots[symbol] <= budget ? slots[symbol] : 0;
    slots[symbol] += added_slots;
    budget -= added_slots;
  };
  for (size_t symbol = 0; symbol < counts.size(); ++symbol) double_share(symbol, budgets[losses[symbol]]);
  for (const uint32_t budget : budgets) free_slots += budget;
  for (size_t symbol = 0; symbol < counts.size() && free_slots > 0; ++symbol) {
    if (slots[symbol] <= slot_count / 4) double_share(symbol, free_slots);
  }
  for (size_t symbol = 0; symbol < counts.size(); ++symbol) {
    lengths[symbol] = slots[symbol] == 0 ? 0 : max_length - std::countr_zero(slots[symbol]);
  }
}

// Returns each symbol's code, first bit lowest.
std::array<uint16_t, kMaxSymbolCount> assign_codes(std::span<const uint8_t> lengths) {
  std::array<uint32_t, kMaxCodeLength + 1> next_codes{};
  for (const uint8_t length : lengths) next_codes[length] += (1U << kMaxCodeLength) >> length;
  next_codes[0] = 0;
  convert_counts_to_offsets(next_codes);
  std::array<uint16_t, kMaxSymbolCount> codes;
  for (size_t symbol = 0; symbol < lengths.size(); ++symbol) {
    codes[symbol] = __builtin_bitreverse16(next_codes[lengths[symbol]] << (16 - kMaxCodeLength));
    next_codes[lengths[symbol]] += (1U << kMaxCodeLength) >> lengths[symbol];
  }
  return codes;
}

struct SymbolEntry {
  uint32_t base;
  uint16_t code;
  uint8_t code_length;
  uint8_t total_length;
};

SymbolEntry make_symbol_entry(uint32_t symbol, uint16_t code, uint8_t code_length, uint32_t min_value,
                              uint32_t mantissa_bits) {
  return {min_value + compute_symbol_base(symbol, mantissa_bits), code, code_length,
          static_cast<uint8_t>(code_length + count_extra_bits(symbol, mantissa_bits))};
}

// For each symbol. Separate arrays need no multiplication of the index.
struct SymbolEncodings {
  // Turns a value that is shifted left by its code length into its code and extra bits.
  std::array<uint64_t, kMaxSymbolCount> addends;
  std::array<uint64_t, kMaxSymbolCount> code_lengths;
  std::array<uint64_t, kMaxSymbolCount> total_lengths;
};

// Joins kGroupSize values, which must fit 56 bits, for each store.
template <size_t kGroupSize>
WINTRAIL_KERNEL void encode_lane(std::span<const uint32_t> values, const uint8_t* symbols,
                                 const SymbolEncodings& encodings, BitWriter& shared_writer) {
  BitWriter writer = shared_writer;
  const auto write_group = [&](size_t first, size_t count) __attribute__((always_inline)) {
    uint64_t bits = 0;
    uint64_t bit_count = 0;
    for (size_t index = first; index < first + count; ++index) {
      const size_t symbol = symbols[index];
      bits |= ((uint64_t{values[index]} << encodings.code_lengths[symbol]) + encodings.addends[symbol]) << bit_count;
      bit_count += encodings.total_lengths[symbol];
    }
    writer.write_bits(bits, bit_count);
  };
  size_t index = 0;
  for (; index + kGroupSize <= values.size(); index += kGroupSize) write_group(index, kGroupSize);
  for (; index < values.size(); ++index) write_group(index, 1);
  shared_writer = writer;
}

struct CodedBits {
  std::string_view bytes;
  uint64_t bit_count;
  const SymbolEntry* table;
  uint64_t table_mask;

  // kGroupSize values must fit 57 bits, and `bit_offset` must not exceed bit_count.
  template <size_t kGroupSize, bool kHasExtraBits>
  [[gnu::always_inline]] void decode_unchecked(uint64_t& bit_offset, uint32_t* values) const {
    uint64_t bits = load_bits(bytes.begin(), bit_offset);
#pragma unroll
    for (size_t index = 0; index < kGroupSize; ++index) {
      const SymbolEntry& entry = table[bits & table_mask];
      const uint64_t length = entry.total_length;
      values[index] = entry.base + (kHasExtraBits ? (bits & ((uint64_t{1} << length) - 1)) >> entry.code_length : 0);
      bits >>= length;
      bit_offset += length;
      // Otherwise the compiler postpones the sums of all lanes, and spills their terms.
      asm("" : "+r"(bit_offset));
    }
  }

  template <size_t kGroupSize>
  [[gnu::always_inline]] void decode_group(uint64_t& bit_offset, uint32_t* values) const {
    check_format(bit_offset <= bit_count, "a prefix code passes the end of its column");
    decode_unchecked<kGroupSize, true>(bit_offset, values);
  }
};

size_t get_lane_size(size_t value_count) { return value_count < kMinLanedValueCount ? 0 : value_count / kLaneCount; }

template <size_t kGroupSize, bool kHasExtraBits>
WINTRAIL_KERNEL void decode_lanes(const CodedBits& shared_bits, const uint64_t* lane_offsets,
                                  std::span<uint32_t> values) {
  // So many groups of any lane stay within the padding, even if they start at the end.
  constexpr size_t kUncheckedGroupCount = 7;
  const CodedBits bits = shared_bits;
  std::array<uint64_t, kLaneCount> offsets;
  std::copy_n(lane_offsets, kLaneCount, offsets.begin());
  const size_t lane_size = get_lane_size(values.size());
  uint32_t* output = values.data();
  for (size_t remaining_count = lane_size / kGroupSize; remaining_count > 0;) {
    check_format(std::max({offsets[0], offsets[1], offsets[2], offsets[3]}) <= bits.bit_count,
                 "a prefix code passes the end of its column");
    const size_t count = std::min(remaining_count, kUncheckedGroupCount);
    remaining_count -= count;
#pragma nounroll
    for (const uint32_t* const end = output + (count * kGroupSize); output != end; output += kGroupSize) {
#pragma unroll
      for (size_t lane = 0; lane < kLaneCount; ++lane)
        bits.decode_unchecked<kGroupSize, kHasExtraBits>(offsets[lane], output + (lane * lane_size));
    }
  }
#pragma unroll
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    uint32_t* const end = values.data() + (lane + 1 < kLaneCount ? (lane + 1) * lane_size : values.size());
    for (uint32_t* rest = output + (lane * lane_size); rest < end; ++rest) bits.decode_group<1>(offsets[lane], rest);
  }
}

// The first values of a column are those of its first lane.
template <size_t kGroupSize>
WINTRAIL_KERNEL void decode_first_lane(const CodedBits& shared_bits, std::span<uint32_t> values) {
  const CodedBits bits = shared_bits;
  uint64_t offset = 0;
  size_t index = 0;
  for (; index + kGroupSize <= values.size(); index += kGroupSize)
    bits.decode_group<kGroupSize>(offset, &values[index]);
  for (; index < values.size(); ++index) bits.decode_group<1>(offset, &values[index]);
}

struct DecodeTable {
  std::array<SymbolEntry, size_t{1} << kMaxCodeLength> entries;
  size_t size = 1;
  uint8_t max_value_bits = 0;
};

// Doubling the table for each further code length repeats the shorter codes, so each symbol takes one store.
WINTRAIL_KERNEL void build_decode_table(std::string_view packed_lengths, uint32_t symbol_count, uint32_t min_value,
                                        uint32_t mantissa_bits, DecodeTable& table) {
  std::array<uint8_t, kMaxSymbolCount + TextWindow::kSize> lengths{};
  for (size_t index = 0; index < packed_lengths.size(); ++index) {
    lengths[2 * index] = packed_lengths[index] & 15;
    lengths[(2 * index) + 1] = static_cast<uint8_t>(packed_lengths[index]) >> 4;
  }
  lengths[symbol_count] = 0;
  uint8_t max_length = 0;
  for (const uint8_t length : lengths) max_length = std::max(max_length, length);
  check_format(max_length <= kMaxCodeLength, "a prefix code is too long");
  table.entries[0] = {};
  uint32_t next_code = 0;
  uint8_t max_value_bits = 0;
  for (uint8_t length = 1; length <= max_length; ++length) {
    const size_t half_size = size_t{1} << (length - 1);
    std::copy_n(table.entries.begin(), half_size, table.entries.begin() + half_size);
    for (uint32_t first = 0; first < symbol_count; first += TextWindow::kSize) {
      uint64_t matches = TextWindow(reinterpret_cast<const char*>(&lengths[first])).match_byte(length);
      for (; matches != 0; matches &= matches - 1) {
        const uint16_t code = __builtin_bitreverse16(next_code << (16 - kMaxCodeLength));
        const SymbolEntry entry =
            make_symbol_entry(first + std::countr_zero(matches), code, length, min_value, mantissa_bits);
        table.entries[code] = entry;
        max_value_bits = std::max(max_value_bits, entry.total_length);
        next_code += (1U << kMaxCodeLength) >> length;
      }
    }
  }
  check_format(next_code <= 1U << kMaxCodeLength, "a prefix code is oversubscribed");
  table.size = size_t{1} << max_length;
  table.max_value_bits = max_value_bits;
}

// Calls `function` with the number of values, as a constant, that fit one 64-bit load or store.
template <class Function>
void select_group_size(uint32_t max_value_bits, Function function) {
  if (max_value_bits <= 14) return function(std::integral_constant<size_t, 4>());
  if (max_value_bits <= 18) return function(std::integral_constant<size_t, 3>());
  if (max_value_bits <= 28) return function(std::integral_constant<size_t, 2>());
  function(std::integral_constant<size_t, 1>());
}

}  // namespace

PrefixEncoder::PrefixEncoder(std::span<const uint32_t> values, uint32_t min_value, uint32_t max_value)
    : values_(values),
      min_value_(min_value),
      mantissa_bits_(select_mantissa_bits(values.size(), max_value - min_value)),
      symbol_count_(compute_symbol(max_value - min_value, mantissa_bits_) + 1),
      symbols_(values.size()) {
  SymbolCounts counts;
  run_kernel<count_symbols>(values, min_value, max_value, mantissa_bits_, symbols_.data(),
                            std::span(counts).first(symbol_count_));
  run_kernel<assign_code_lengths>(std::span(counts).first(symbol_count_), values.size(), code_lengths_);
  for (uint32_t symbol = 0; symbol < symbol_count_; ++symbol) {
    bit_count_ += uint64_t{counts[symbol]} * (code_lengths_[symbol] + count_extra_bits(symbol, mantissa_bits_));
  }
}

void PrefixEncoder::write_values(ByteBuffer& output) const {
  write_varint(output, mantissa_bits_);
  write_varint(output, symbol_count_);
  for (size_t symbol = 0; symbol < symbol_count_; symbol += 2) {
    write_fixed<uint8_t>(output, code_lengths_[symbol] | (code_lengths_[symbol + 1] << 4));
  }
  const auto codes = assign_codes({code_lengths_.data(), symbol_count_});
  SymbolEncodings encodings;
  uint32_t max_length = 0;
  for (uint32_t symbol = 0; symbol < symbol_count_; ++symbol) {
    const SymbolEntry entry =
        make_symbol_entry(symbol, codes[symbol], code_lengths_[symbol], min_value_, mantissa_bits_);
    encodings.addends[symbol] = entry.code - (uint64_t{entry.base} << entry.code_length);
    encodings.code_lengths[symbol] = entry.code_length;
    encodings.total_lengths[symbol] = entry.total_length;
    max_length = std::max<uint32_t>(max_length, entry.total_length);
  }
  write_varint(output, bit_count_);
  BitWriter writer(output.extend((bit_count_ + 7) / 8));
  const size_t lane_size = get_lane_size(values_.size());
  std::array<uint64_t, kLaneCount> lane_offsets{};
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    lane_offsets[lane] = writer.get_bit_count();
    const size_t first = lane * lane_size;
    const auto values = values_.subspan(first, lane + 1 < kLaneCount ? lane_size : values_.size() - first);
    select_group_size(max_length, [&](auto group_size) {
      run_kernel<encode_lane<group_size()>>(values, &symbols_[first], encodings, writer);
    });
  }
  for (size_t lane = 1; lane < kLaneCount && lane_size > 0; ++lane) write_varint(output, lane_offsets[lane]);
}

void read_prefix_coded_values(ByteReader& input, uint32_t min_value, size_t count, std::span<uint32_t> values) {
  const uint32_t mantissa_bits = input.read_bounded_varint(kMaxMantissaBits);
  const uint32_t symbol_count =
      input.read_bounded_varint(std::min<size_t>(kMaxSymbolCount, compute_symbol(UINT32_MAX, mantissa_bits) + 1));
  const std::string_view packed_lengths = input.read_bytes((symbol_count + 1) / 2);
  const uint64_t bit_count = input.read_varint();
  const std::string_view bytes = input.read_bytes((bit_count / 8) + static_cast<uint64_t>(bit_count % 8 != 0));
  std::array<uint64_t, kLaneCount> lane_offsets{};
  const size_t lane_size = get_lane_size(count);
  for (size_t lane = 1; lane < kLaneCount && lane_size > 0; ++lane) lane_offsets[lane] = input.read_varint();
  if (values.empty()) return;
  DecodeTable table;
  run_kernel<build_decode_table>(packed_lengths, symbol_count, min_value, mantissa_bits, table);
  const CodedBits bits{bytes, bit_count, table.entries.data(), table.size - 1};
  if (lane_size == 0 || values.size() <= lane_size) {
    return select_group_size(table.max_value_bits,
                             [&](auto group_size) { run_kernel<decode_first_lane<group_size()>>(bits, values); });
  }
  const Buffer<uint32_t> storage = values.size() == count ? Buffer<uint32_t>() : Buffer<uint32_t>(count);
  const std::span<uint32_t> all_values = values.size() == count ? values : storage;
  if (symbol_count <= 2U << mantissa_bits) {
    run_kernel<decode_lanes<57 / kMaxCodeLength, false>>(bits, lane_offsets.data(), all_values);
  } else {
    select_group_size(table.max_value_bits, [&](auto group_size) {
      run_kernel<decode_lanes<group_size(), true>>(bits, lane_offsets.data(), all_values);
    });
  }
  if (values.size() != count) std::copy_n(storage.begin(), values.size(), values.begin());
}

}  // namespace wintrail::columnar
