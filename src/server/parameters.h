// Parsers of single request parameters.
#pragma once

#include <string_view>
#include "http/http.h"

namespace wintrail {

// False if absent; true for an empty value. Throws Failure(kBadRequest).
bool get_boolean_parameter(const HttpRequest& request, std::string_view name);
// Throws Failure(kBadRequest) with a message that contains `name`.
uint64_t parse_unsigned(std::string_view name, std::string_view text, uint64_t max_value = UINT64_MAX);

}  // namespace wintrail
