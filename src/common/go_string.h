// The escapes of Go's string literals, which LogQL, Loki's label sets and logfmt use.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace wintrail {

// `content` is the text between the quotes. Yields kBadRequest for an invalid escape. The result may be invalid UTF-8.
Result<std::string> unescape_go_string(std::string_view content);

}  // namespace wintrail
