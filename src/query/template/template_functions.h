// The functions of Go templates and those that Loki adds. Failure(kBadRequest) from one sets __error__ on the line.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "query/pipeline/log_line.h"
#include "query/template/template_value.h"

namespace wintrail {

struct TemplateCall {
  std::span<TemplateValue> arguments;  // The value of a pipe is the last.
  const LogLine& line;

  // These throw for an argument of another type, except that the native dialect converts between text and numbers.
  std::string& get_text(size_t index) const;
  int64_t get_integer(size_t index) const;

  // For a result that may be much larger than the arguments. Throws Failure past a limit.
  void check_result_size(size_t byte_count) const;
};

struct TemplateFunction {
  static constexpr size_t kUnlimited = SIZE_MAX;

  std::string_view name;
  size_t min_argument_count = 0;
  size_t max_argument_count = 0;
  TemplateValue (*evaluate)(const TemplateCall& call) = nullptr;
};

// Throws Failure(kUnsupported) for an unknown name.
const TemplateFunction& get_template_function(std::string_view name);

std::span<const TemplateFunction> list_text_functions();
std::span<const TemplateFunction> list_regex_functions();
std::span<const TemplateFunction> list_number_functions();
std::span<const TemplateFunction> list_time_functions();
// Go's fmt.Sprintf.
TemplateValue evaluate_printf(const TemplateCall& call);

}  // namespace wintrail
