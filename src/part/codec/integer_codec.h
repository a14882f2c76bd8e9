// The encoding of every integer column. The count is not stored: the reader must know it.
#pragma once

#include <cstdint>
#include <span>

#include "part/codec/byte_stream.h"
#include "part/codec/effort.h"

namespace wintrail::columnar {

// Selects bit packing, a sparse list, and byte packing or a prefix code, by size.
void write_integers(ByteBuffer& output, std::span<const uint32_t> values, Effort effort);
void read_integers(ByteReader& input, std::span<uint32_t> values);
// Passes a column of `count` values, and sets `values` to the first of them, which may be none.
void read_leading_integers(ByteReader& input, size_t count, std::span<uint32_t> values);

// Packs the lowest `bit_width` bits of each value, without a header.
void write_low_bits(ByteBuffer& output, std::span<const uint32_t> values, uint32_t bit_width);

// Like write_integers, but high effort stores the differences between neighbours if they are smaller. Overwrites
// `values`.
void write_series(ByteBuffer& output, std::span<uint32_t> values, Effort effort);
void read_series(ByteReader& input, std::span<uint32_t> values);
void read_leading_series(ByteReader& input, size_t count, std::span<uint32_t> values);

// For indexes into a dictionary that is in order of first use. High effort stores ranks: positions relative to the
// dictionary's size at the start of the index's group, so that a group's own entries have small values. `group_sizes`
// may be empty, which makes each index a group of its own.
void write_dictionary_indexes(ByteBuffer& output, std::span<const uint32_t> indexes,
                              std::span<const uint32_t> group_sizes, Effort effort);
// Returns the size of the dictionary. Every index is less than it.
uint32_t read_dictionary_indexes(ByteReader& input, std::span<uint32_t> indexes, std::span<const uint32_t> group_sizes);

// Convert in place, without groups. The first element of non-empty `values` is 0 in both forms.
void convert_indexes_to_ranks(std::span<uint32_t> values);
// write_integers with high effort, for ranks, which in many columns nearly all refer to the newest entry.
void write_ranks(ByteBuffer& output, std::span<const uint32_t> ranks);
// Returns the size of the dictionary.
uint32_t convert_ranks_to_indexes(std::span<uint32_t> values);

// Returns how often each of `entry_count` entries occurs in `indexes`.
Buffer<uint32_t> count_index_uses(std::span<const uint32_t> indexes, size_t entry_count);
// Returns 0 to count - 1.
Buffer<uint32_t> list_indexes(size_t count);
Buffer<uint32_t> invert_permutation(std::span<const uint32_t> permutation);

// Returns 0 if `values` is empty.
uint32_t find_max_value(std::span<const uint32_t> values);

}  // namespace wintrail::columnar
