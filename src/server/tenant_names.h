// Tenants as clients name them, and as they are stored.
#pragma once

#include <string>
#include <string_view>

#include "http/http.h"

namespace wintrail {

// HttpRequest::tenant of a request that may see every tenant; see Route::may_list_tenants. No tenant's name has a
// space.
inline constexpr std::string_view kAllTenants = "all tenants";

// Returns the stored name of the parameter `tenant`. Throws Failure(kBadRequest) if it is absent or invalid, or if
// X-Scope-OrgID names another.
std::string parse_tenant_parameter(const HttpRequest& request);
// The reverse.
std::string_view get_tenant_name(std::string_view stored_name);

}  // namespace wintrail
