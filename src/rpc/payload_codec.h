#pragma once

#include <cstdint>

namespace wintrail {

// The values are part of the wire format. kRows is the codec of row_compressor.h, for which LZ4 stands in while a node
// may not know it. zstd leaves two thirds of their bytes in six times the time of kRows, so it is for links where bytes
// cost more than cores. See journal/row-compression.md.
enum class PayloadCodec : uint8_t { kNone = 0, kLz4 = 1, kZstd = 2, kRows = 3 };

// The first peer protocol version that has kRows.
inline constexpr uint32_t kRowCodecProtocolVersion = 5;

}  // namespace wintrail
