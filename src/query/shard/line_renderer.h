#pragma once

#include <string>

#include "query/messages.h"
#include "query/pipeline/log_line.h"

namespace wintrail {

// Appends the JSON of ResultLine::text.
void append_line_text(std::string& output, const LogLine& line, const LineKey& key, LineFormat format);
// Appends the JSON of ResultLine::stream, which is nothing in the native formats.
void append_line_stream(std::string& output, const LogLine& line, LineFormat format);

}  // namespace wintrail
