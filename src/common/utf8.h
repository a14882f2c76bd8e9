// UTF-8 validation and repair.
#pragma once

#include <string>
#include <string_view>

namespace wintrail {

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

bool is_valid_utf8(std::string_view text);

// Replaces each byte that is not part of a valid sequence with U+FFFD. The result has `spare_capacity` bytes of
// capacity after its end, for parsers that read ahead.
std::string repair_utf8(std::string_view text, size_t spare_capacity = 0);

}  // namespace wintrail
