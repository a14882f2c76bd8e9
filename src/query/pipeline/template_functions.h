#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "query/pipeline/log_line.h"

namespace wintrail {

// Every value of a template is a string. This one is the Boolean false, which prints as "false" but unlike that text
// fails a condition. It is not UTF-8, so no label equals it.
inline constexpr std::string_view kFalseValue = "\xff";

inline bool is_true_value(std::string_view value) { return !value.empty() && value != kFalseValue; }
inline std::string format_value(std::string value) { return value == kFalseValue ? "false" : std::move(value); }

struct TemplateFunction {
  std::string_view name;
  size_t argument_count = 0;  // The value of a pipe is the last argument.
  std::string (*evaluate)(std::vector<std::string>& arguments, const LogLine& line) = nullptr;
  // Otherwise its arguments pass through format_value.
  bool takes_conditions = false;
};

// Throws Failure(kUnsupported) for an unknown name.
const TemplateFunction& get_template_function(std::string_view name);

}  // namespace wintrail
