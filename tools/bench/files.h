#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace wintrail::bench {

// All throw Failure(kBadRequest), naming `path`.
std::string read_text_file(const std::string& path);
boost::json::value read_json_file(const std::string& path);
// Replaces the file atomically.
void write_json_file(const std::string& path, const boost::json::value& value);

}  // namespace wintrail::bench
