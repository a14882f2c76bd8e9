#include "server/router.h"

#include <algorithm>

namespace wintrail {
namespace {

// Removes the first segment of `path` with the slash before it, and returns both.
std::string_view consume_segment(std::string_view& path) {
  const std::string_view segment = path.substr(0, path.find('/', 1));
  path.remove_prefix(segment.size());
  return segment;
}

}  // namespace

bool matches_path(std::string_view path_pattern, std::string_view path) {
  if (path.size() > 1 && path.ends_with('/') && !path_pattern.ends_with('/')) path.remove_suffix(1);
  while (!path_pattern.empty() && !path.empty()) {
    const std::string_view expected = consume_segment(path_pattern);
    const std::string_view actual = consume_segment(path);
    if (expected == "/*" ? actual.size() < 2 : expected != actual) return false;
  }
  return path_pattern.empty() && path.empty();
}

const Route* find_route(const Routes& routes, const HttpRequest& request) {
  const auto matches_method = [&](const std::string& method) {
    return method == request.method || (method == "GET" && request.method == "HEAD");
  };
  const std::string& path = request.escaped_path.empty() ? request.path : request.escaped_path;
  for (const Route& route : routes) {
    if (std::ranges::any_of(route.methods, matches_method) && matches_path(route.path_pattern, path)) {
      return &route;
    }
  }
  return nullptr;
}

}  // namespace wintrail
