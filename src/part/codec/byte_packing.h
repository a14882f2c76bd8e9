// Stores each integer in 1 to 4 bytes. The lengths, at two bits each, precede the bytes, so that 16 values are
// converted without a branch.
#pragma once

#include <cstdint>
#include <span>

#include "part/codec/byte_stream.h"

namespace wintrail::columnar {

// Stores each value minus `min_value`.
void write_byte_packed_values(ByteBuffer& output, std::span<const uint32_t> values, uint32_t min_value);
void read_byte_packed_values(ByteReader& input, uint32_t min_value, std::span<uint32_t> values);

}  // namespace wintrail::columnar
