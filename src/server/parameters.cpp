#include "server/parameters.h"

#include <absl/strings/numbers.h>

namespace wintrail {

bool get_boolean_parameter(const HttpRequest& request, std::string_view name) {
  const std::optional<std::string_view> text = request.find_parameter(name);
  bool value = text.has_value();
  if (text && !text->empty() && !absl::SimpleAtob({text->data(), text->size()}, &value)) {
    throw_failure(ErrorCode::kBadRequest, "invalid {} \"{}\": expected true or false", name, *text);
  }
  return value;
}

uint64_t parse_unsigned(std::string_view name, std::string_view text, uint64_t max_value) {
  uint64_t value = 0;
  if (!absl::SimpleAtoi({text.data(), text.size()}, &value) || value > max_value) {
    throw_failure(ErrorCode::kBadRequest, "invalid {} \"{}\": expected an integer from 0 to {}", name, text, max_value);
  }
  return value;
}

}  // namespace wintrail
