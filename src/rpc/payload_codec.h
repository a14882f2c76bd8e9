#pragma once

#include <cstdint>

namespace wintrail {

// The values are part of the wire format. zstd leaves two thirds of the bytes that LZ4 does, in twice the time, so it
// is for links where bytes cost more than cores. See journal/traffic-between-sites.md.
enum class PayloadCodec : uint8_t { kNone = 0, kLz4 = 1, kZstd = 2 };

}  // namespace wintrail
