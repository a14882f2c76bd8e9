// Parsers and checks of request parameters.
#pragma once

#include <string_view>

#include "server/router.h"

namespace wintrail {

// Throws Failure(kBadRequest) if a parameter is not among `names`, or is empty or repeated. A misspelt `dry_run` would
// otherwise run a command, and an unset variable would pass for true. `repeatable_names` may be repeated.
void check_parameters(const HttpRequest& request, const std::vector<std::string_view>& names,
                      const std::vector<std::string_view>& repeatable_names = {});
// The POST route /api/v1/admin/NAME. It applies check_parameters, and refuses a body, which may be a form.
Route make_command_route(std::string_view name, HttpHandler handler, std::vector<std::string_view> parameter_names = {},
                         std::vector<std::string_view> repeatable_names = {});
// False if absent; true for an empty value. Throws Failure(kBadRequest).
bool get_boolean_parameter(const HttpRequest& request, std::string_view name);
// Throws Failure(kBadRequest) with a message that contains `name`.
uint64_t parse_unsigned(std::string_view name, std::string_view text, uint64_t max_value = UINT64_MAX);

}  // namespace wintrail
