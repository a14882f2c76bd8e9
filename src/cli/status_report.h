#pragma once

#include <boost/json/value.hpp>
#include <string>

#include "cli/terminal.h"

namespace wintrail {

// Renders the body of /api/v1/status: a verdict, what needs attention, then tables of nodes and shards. In a large
// cluster the tables hold only the unhealthy rows, unless `lists_everything`.
std::string format_status_report(const boost::json::value& status, const TextStyler& styler, bool lists_everything);

}  // namespace wintrail
