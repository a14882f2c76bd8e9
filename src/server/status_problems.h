// What needs an operator's attention, as the API, `wintrail status` and the web UI word it.
#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <vector>

namespace wintrail {

// One line for each cause. `status` is the body of /api/v1/status, also that of a node at format version 1.
std::vector<std::string> list_problems(const boost::json::value& status);

}  // namespace wintrail
