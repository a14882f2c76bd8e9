// Maps requests to endpoints, and states the right that each one needs.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "http/http.h"

namespace wintrail {

enum class Right : uint8_t { kNone, kInsert, kQuery, kAdmin, kMetrics };

// Indexed by Right.
inline constexpr std::array<std::string_view, 5> kRightNames = {"none", "insert", "query", "admin", "metrics"};

struct Route {
  std::vector<std::string> methods;
  // A literal path, in which a segment "*" matches any one segment. The first matching route wins.
  std::string path_pattern;
  Right right = Right::kAdmin;
  HttpHandler handler;
  // The handler reveals and changes only what belongs to HttpRequest::tenant. Inserts always do.
  bool is_tenant_scoped = false;
  // The pattern also matches paths that are no endpoint, so another method gets 404, not 405.
  bool is_catch_all = false;
  // With is_tenant_scoped: HttpRequest::tenant is kAllTenants if the request names none and its token is not bound.
  bool may_list_tenants = false;
};

using Routes = std::vector<Route>;

bool matches_path(std::string_view path_pattern, std::string_view path);
// A GET route also takes HEAD. Returns null if no route matches.
const Route* find_route(const Routes& routes, const HttpRequest& request);

}  // namespace wintrail
