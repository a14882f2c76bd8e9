#pragma once

#include <cstdint>
#include <span>

namespace wintrail::columnar {

// Sets output[i] to table[indexes[i]]. A table of up to 1,024 bytes takes a few instructions for 64 indexes.
void look_up_bytes(std::span<const uint8_t> table, std::span<const uint32_t> indexes, uint8_t* output);

}  // namespace wintrail::columnar
