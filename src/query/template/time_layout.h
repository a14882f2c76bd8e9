// Go's time layouts, which show how the time "Mon Jan 2 15:04:05 MST 2006" would be written.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "query/template/template_value.h"

namespace wintrail {

std::string format_time_layout(std::string_view layout, const TemplateTime& time);

// `zone` applies if `text` has no offset.
std::optional<TemplateTime> parse_time_layout(std::string_view layout, const std::string& text, absl::TimeZone zone);

}  // namespace wintrail
