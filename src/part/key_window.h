// A merge keeps a block's batch keys while it is within either distance of the part's last block. These are constants
// so that every replica's merge gives the same bytes; no deduplication window can exceed them.
#pragma once

#include <cstdint>

#include "common/time.h"

namespace wintrail {

inline constexpr uint64_t kKeyWindowBlocks = 3600;
inline constexpr Duration kKeyWindowTime = 1h;

}  // namespace wintrail
