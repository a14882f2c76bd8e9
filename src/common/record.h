// Checksummed records, for small files: 8-byte checksum of the rest, 4-byte length, payload. Little-endian.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace wintrail {

void append_record(std::string& output, std::string_view payload);

// Removes the first record from `input` and returns its payload; std::nullopt if it is truncated or damaged.
std::optional<std::string_view> consume_record(std::string_view& input);

}  // namespace wintrail
