#include "http/http.h"

namespace wintrail {
namespace {

std::optional<std::string_view> find_value(const NameValuePairs& pairs, std::string_view name) {
  for (const auto& [pair_name, value] : pairs) {
    if (pair_name == name) return value;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string_view> HttpRequest::find_parameter(std::string_view name) const {
  return find_value(parameters, name);
}

std::optional<std::string_view> HttpRequest::find_header(std::string_view lower_case_name) const {
  return find_value(headers, lower_case_name);
}

std::optional<std::string_view> HttpResponse::find_header(std::string_view lower_case_name) const {
  return find_value(headers, lower_case_name);
}

}  // namespace wintrail
