#include "io/url.h"

#include <boost/url/encode.hpp>
#include <boost/url/grammar/hexdig_chars.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/pchars.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

namespace wintrail {
namespace {

namespace urls = boost::urls;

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

}  // namespace

NameValuePairs parse_query_string(std::string_view query) {
  NameValuePairs parameters;
  while (!query.empty()) {
    std::string_view parameter = take_until(query, '&');
    if (parameter.empty()) continue;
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
  request.parameters = parse_query_string(target);
}

std::string format_request_target(const HttpRequest& request) {
  std::string target = request.path.empty() ? "/" : urls::encode(request.path, urls::pchars + '/');
  if (!request.parameters.empty()) target += '?' + format_query_string(request.parameters);
  return target;
}

BaseUrl parse_base_url(std::string_view text) {
  const auto url = urls::parse_uri(text);
  if (!url || (url->scheme_id() != urls::scheme::http && url->scheme_id() != urls::scheme::https) ||
      url->encoded_host().empty()) {
    throw_failure(ErrorCode::kBadRequest, "URL '{}' is not http://host:port or https://host:port", text);
  }
  const bool is_https = url->scheme_id() == urls::scheme::https;
  const std::string host_header(url->encoded_host_and_port());
  // Boost 1.81's port_number does not detect overflow.
  const std::string address = url->has_port() ? host_header : host_header + (is_https ? ":443" : ":80");
  BaseUrl base{is_https, parse_host_and_port(address), host_header, std::string(url->encoded_path())};
  while (base.path_prefix.ends_with('/')) base.path_prefix.pop_back();
  return base;
}

}  // namespace wintrail
