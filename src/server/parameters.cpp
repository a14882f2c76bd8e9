#include "server/parameters.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <set>

namespace wintrail {

void check_parameters(const HttpRequest& request, const std::vector<std::string_view>& names,
                      const std::vector<std::string_view>& repeatable_names) {
  std::set<std::string_view> seen_names;
  for (const auto& [name, value] : request.parameters) {
    // The name is not quoted: it may be a piece of a deletion's filter, which the audit log must not hold.
    if (std::ranges::count(names, name) == 0) {
      throw_failure(ErrorCode::kBadRequest, "unknown parameter; {} takes {}", request.path,
                    names.empty() ? "none" : fmt::to_string(fmt::join(names, ", ")));
    }
    if (!seen_names.insert(name).second && std::ranges::count(repeatable_names, name) == 0)
      throw_failure(ErrorCode::kBadRequest, "the parameter {} is repeated", name);
    // For these two, the empty value is the safe one.
    if (value.empty() && name != "dry_run" && name != "announcements")
      throw_failure(ErrorCode::kBadRequest, "the parameter {} is empty", name);
  }
}

Route make_command_route(std::string_view name, HttpHandler handler, std::vector<std::string_view> parameter_names,
                         std::vector<std::string_view> repeatable_names) {
  auto serve_command = [handler = std::move(handler), names = std::move(parameter_names),
                        repeatable = std::move(repeatable_names)](HttpRequest request) {
    if (!request.body.empty())
      throw_failure(ErrorCode::kBadRequest, "{} takes no body; pass its parameters in the URL", request.path);
    check_parameters(request, names, repeatable);
    return handler(std::move(request));
  };
  return {{"POST"}, fmt::format("/api/v1/admin/{}", name), Right::kAdmin, std::move(serve_command)};
}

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
