#pragma once

#include <cstdint>
#include <string_view>

namespace wintrail {

// The Castagnoli CRC of framed snappy and of etcd's log. `previous_checksum` is that of the bytes before these.
uint32_t compute_crc32c(std::string_view bytes, uint32_t previous_checksum = 0);

}  // namespace wintrail
