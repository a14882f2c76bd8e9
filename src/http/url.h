// Request targets and base URLs.
#pragma once

#include <string>
#include <string_view>

#include "http/http.h"
#include "net/socket.h"

namespace wintrail {

// Parses a query string or a form body. Lenient, because users type queries unescaped: every character is accepted,
// and a % that does not start an escape stands for itself.
NameValuePairs parse_query_string(std::string_view query);
std::string format_query_string(const NameValuePairs& parameters);

// Sets the path and the parameters of `request`.
void parse_request_target(std::string_view target, HttpRequest& request);
// Returns the decoded segments of the path. The first is empty.
std::vector<std::string> split_request_path(const HttpRequest& request);
std::string format_request_target(const HttpRequest& request);

// Takes host, host:port or a URL. The result is in lower case, without brackets, and empty if `address` is malformed.
std::string extract_host(std::string_view address);

struct BaseUrl {
  bool is_https = false;
  HostAndPort address;
  std::string host_header;
  std::string path_prefix;  // Percent-encoded, without a trailing slash.
};

// Throws Failure(kBadRequest).
BaseUrl parse_base_url(std::string_view text);

}  // namespace wintrail
