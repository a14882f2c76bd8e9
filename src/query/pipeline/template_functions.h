#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "query/pipeline/log_line.h"

namespace wintrail {

struct TemplateFunction {
  std::string_view name;
  size_t argument_count = 0;  // The value of a pipe is the last argument.
  std::string (*evaluate)(std::vector<std::string>& arguments, const LogLine& line) = nullptr;
};

// Throws Failure(kUnsupported) for an unknown name.
const TemplateFunction& get_template_function(std::string_view name);

}  // namespace wintrail
