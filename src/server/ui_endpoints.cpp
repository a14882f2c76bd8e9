#include "server/ui_endpoints.h"

#include <algorithm>

#include "server/responses.h"
#include "server/ui_files.h"

namespace wintrail {
namespace {

constexpr std::string_view kPathPrefix = "/ui/";

// A page can reach only its own node. Without a Trusted Types policy, the browser also refuses to parse any string as
// HTML, so log text cannot become markup even through a bug in the page.
constexpr std::string_view kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

std::string_view get_content_type(std::string_view path) {
  if (path.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (path.ends_with(".css")) return "text/css; charset=utf-8";
  return path.ends_with(".svg") ? "image/svg+xml" : "text/html; charset=utf-8";
}

Task<HttpResponse> serve_file(HttpRequest request) {
  // The pages use relative URLs, which need the trailing slash.
  if (!request.path.starts_with(kPathPrefix)) co_return HttpResponse{.status = 302, .headers = {{"Location", "ui/"}}};
  const std::string_view path =
      request.path == kPathPrefix ? "index.html" : std::string_view(request.path).substr(kPathPrefix.size());
  const std::span<const UiFile> files = get_ui_files();
  const auto file = std::ranges::find(files, path, &UiFile::path);
  if (file == files.end()) throw_failure(ErrorCode::kNotFound, "the web UI has no file {}", path);

  HttpResponse response = request.find_header("if-none-match") == file->entity_tag
                              ? HttpResponse{.status = 304}
                              : make_response(std::string(file->content), get_content_type(path));
  // Revalidation keeps a browser from mixing the modules of two versions after an upgrade.
  response.headers.emplace_back("Cache-Control", "no-cache");
  response.headers.emplace_back("ETag", file->entity_tag);
  response.headers.emplace_back("Content-Security-Policy", kContentSecurityPolicy);
  // The URL of a search contains its query.
  response.headers.emplace_back("Referrer-Policy", "same-origin");
  co_return response;
}

}  // namespace

void add_ui_routes(Routes& routes) {
  for (const char* path_pattern : {"/ui", "/ui/*", "/ui/*/*"}) {
    routes.push_back({{"GET"}, path_pattern, Right::kNone, serve_file});
  }
}

}  // namespace wintrail
