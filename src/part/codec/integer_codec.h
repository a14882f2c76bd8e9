// The encoding of every integer column. The count is not stored: the reader must know it.
#pragma once

#include <cstdint>
#include <span>

#include "part/codec/byte_stream.h"

namespace wintrail::columnar {

// Selects bit packing, a sparse list or a prefix code, by size.
void write_integers(ByteBuffer& output, std::span<const uint32_t> values);
void read_integers(ByteReader& input, std::span<uint32_t> values);

// The same, but stores the differences between neighbours if they are smaller. Overwrites `values`.
void write_series(ByteBuffer& output, std::span<uint32_t> values);
void read_series(ByteReader& input, std::span<uint32_t> values);

// For indexes into a dictionary that is in order of first use. They are stored relative to the dictionary's size at
// the start of their group, so that a group's own entries have small values. `group_sizes` may be empty, which makes
// each index a group of its own.
void write_dictionary_indexes(ByteBuffer& output, std::span<const uint32_t> indexes,
                              std::span<const uint32_t> group_sizes);
// Returns the size of the dictionary. Every index is less than it.
uint32_t read_dictionary_indexes(ByteReader& input, std::span<uint32_t> indexes, std::span<const uint32_t> group_sizes);

}  // namespace wintrail::columnar
