// Log positions as requests and responses carry them.
#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <string_view>
#include "common/ids.h"
#include "http/http.h"

namespace wintrail {

// "7:1042,9:77", the form of parameters and of the Wintrail-Positions header.
std::string format_positions(const Positions& positions);
// {"7": 1042, "9": 77}
boost::json::value convert_positions_to_json(const Positions& positions);
std::string format_positions_json(const Positions& positions);
// Proxies allow 4 KiB for all headers by default. Positions that exceed kMaxPositionsHeaderBytes as text are packed
// into an opaque form that starts with '~'. If that exceeds it too, Wintrail-Positions-Omitted gives their count
// instead.
inline constexpr size_t kMaxPositionsHeaderBytes = 3300;
void add_positions_header(HttpResponse& response, const Positions& positions);
// Returns the JSON member "positions" and a comma if the header omits them, and otherwise nothing.
std::string format_omitted_positions(const Positions& positions);
// Accepts all three forms, and keeps the highest position of a repeated shard. Throws Failure(kBadRequest).
Positions parse_positions(std::string_view text);
Positions convert_json_to_positions(const boost::json::value& value);

}  // namespace wintrail
