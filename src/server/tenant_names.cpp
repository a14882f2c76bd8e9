#include "server/tenant_names.h"

#include "server/access_control.h"

namespace wintrail {

std::string parse_tenant_parameter(const HttpRequest& request) {
  const std::string_view name = request.find_parameter("tenant").value_or("");
  if (!is_valid_tenant(name)) throw_failure(ErrorCode::kBadRequest, "tenant must be {}", kTenantSyntax);
  if (request.find_header("x-scope-orgid").value_or(name) != name)
    throw_failure(ErrorCode::kBadRequest, "the parameter tenant is \"{}\", but X-Scope-OrgID names another", name);
  return std::string(name == kDefaultTenantName ? "" : name);
}

std::string_view get_tenant_name(std::string_view stored_name) {
  return stored_name.empty() ? kDefaultTenantName : stored_name;
}

}  // namespace wintrail
