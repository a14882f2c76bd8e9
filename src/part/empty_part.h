#pragma once

#include "part/part.h"

namespace wintrail {

// Encodes `block_count` blocks without rows. `block_keys` are in block order, and need not name every block.
BuiltPart build_empty_part(uint32_t block_count, std::span<const BlockKeys> block_keys, int64_t window_end_ns,
                           uint64_t salt);

}  // namespace wintrail
