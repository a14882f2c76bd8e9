#pragma once

#include <string>
#include <string_view>

namespace wintrail::logql {

// Returns the tokens of `query` with uniform spacing and without comments. A long query gets a line for each stage.
// Throws as parse_query does.
std::string format_query(std::string_view query);

}  // namespace wintrail::logql
