#include "http/url.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <boost/url/encode.hpp>
#include <boost/url/grammar/hexdig_chars.hpp>
#include <boost/url/rfc/pchars.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

namespace wintrail {
namespace {

namespace urls = boost::urls;

// Each takes 64 bytes however short it is.
constexpr size_t kMaxParameterCount = 1000;

// Boost.URL's decoder rejects the whole input for one invalid escape.
std::string decode_percent_escapes(std::string_view text, char plus_replacement) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    const bool may_be_escape = text[index] == '%' && index + 2 < text.size();
    const int high = may_be_escape ? urls::grammar::hexdig_value(text[index + 1]) : -1;
    const int low = high >= 0 ? urls::grammar::hexdig_value(text[index + 2]) : -1;
    if (low >= 0) {
      decoded.push_back(static_cast<char>(high * 16 + low));
      index += 2;
    } else {
      decoded.push_back(text[index] == '+' ? plus_replacement : text[index]);
    }
  }
  return decoded;
}

// Removes and returns the text before the first `separator`, and removes the separator.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view head = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), head.size() + 1));
  return head;
}

struct UrlParts {
  std::string scheme;  // In lower case.
  std::string host;    // In lower case. An IPv6 address keeps its brackets.
  std::string port;
  std::string path;
};

// Every part is optional. Boost.URL 1.81 is unsuitable: it reads the host of 127.0.0.1.example.com as 127.0.0.1.
std::optional<UrlParts> split_url(std::string_view text) {
  static const RE2 pattern(R"((?:([A-Za-z]+)://)?(\[[0-9A-Fa-f:.]+\]|[A-Za-z0-9._-]*)(?::([0-9]*))?(/[!-~]*)?)");
  UrlParts parts;
  if (!RE2::FullMatch({text.data(), text.size()}, pattern, &parts.scheme, &parts.host, &parts.port, &parts.path)) {
    return std::nullopt;
  }
  absl::AsciiStrToLower(&parts.scheme);
  absl::AsciiStrToLower(&parts.host);
  return parts;
}

}  // namespace

NameValuePairs parse_query_string(std::string_view query) {
  NameValuePairs parameters;
  while (!query.empty()) {
    std::string_view parameter = take_until(query, '&');
    if (parameter.empty()) continue;
    if (parameters.size() == kMaxParameterCount) {
      throw_failure(ErrorCode::kTooLarge, "the request exceeds the limit of {} parameters", kMaxParameterCount);
    }
    const std::string_view name = take_until(parameter, '=');
    parameters.emplace_back(decode_percent_escapes(name, ' '), decode_percent_escapes(parameter, ' '));
  }
  return parameters;
}

std::string format_query_string(const NameValuePairs& parameters) {
  std::string query;
  for (const auto& [name, value] : parameters) {
    if (!query.empty()) query += '&';
    query += urls::encode(name, urls::unreserved_chars) + '=' + urls::encode(value, urls::unreserved_chars);
  }
  return query;
}

void parse_request_target(std::string_view target, HttpRequest& request) {
  std::string_view path = take_until(target, '?');
  // Proxies may send the absolute form.
  if (path.starts_with("http://") || path.starts_with("https://")) {
    const size_t slash = path.find('/', path.find("//") + 2);
    path = slash == std::string_view::npos ? "/" : path.substr(slash);
  }
  request.path = decode_percent_escapes(path, '+');
  const bool has_escaped_slash =
      path.find("%2F") != std::string_view::npos || path.find("%2f") != std::string_view::npos;
  if (has_escaped_slash) request.escaped_path = path;
  request.parameters = parse_query_string(target);
}

std::vector<std::string> split_request_path(const HttpRequest& request) {
  const bool is_escaped = !request.escaped_path.empty();
  std::vector<std::string> segments;
  for (std::string_view path = is_escaped ? request.escaped_path : request.path; !path.empty();) {
    const std::string_view segment = take_until(path, '/');
    segments.push_back(is_escaped ? decode_percent_escapes(segment, '+') : std::string(segment));
  }
  return segments;
}

std::string format_request_target(const HttpRequest& request) {
  std::string target = request.path.empty() ? "/" : urls::encode(request.path, urls::pchars + '/');
  if (!request.parameters.empty()) target += '?' + format_query_string(request.parameters);
  return target;
}

std::string extract_host(std::string_view address) {
  const std::string host = split_url(address).value_or(UrlParts{}).host;
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

BaseUrl parse_base_url(std::string_view text) {
  const UrlParts url = split_url(text).value_or(UrlParts{});
  if ((url.scheme != "http" && url.scheme != "https") || url.host.empty() ||
      url.path.find_first_of("?#") != std::string::npos) {
    throw_failure(ErrorCode::kBadRequest, "URL '{}' is not http://host:port or https://host:port", text);
  }
  const bool is_https = url.scheme == "https";
  const std::string host_header = url.port.empty() ? url.host : url.host + ':' + url.port;
  const std::string address = url.port.empty() ? url.host + (is_https ? ":443" : ":80") : host_header;
  BaseUrl base{is_https, parse_host_and_port(address), host_header, url.path};
  while (base.path_prefix.ends_with('/')) base.path_prefix.pop_back();
  return base;
}

}  // namespace wintrail
