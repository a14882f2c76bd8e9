#include "server/responses.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>

#include "common/utf8.h"

namespace wintrail {
namespace {

namespace json = boost::json;

// Messages quote user input, which may not be UTF-8, and a JSON document must be.
json::object convert_error_to_json(const Error& error) {
  return {{"code", get_error_name(error.code)}, {"message", repair_utf8(error.message)}};
}

HttpResponse make_error_response(ErrorCode code, const json::object& body, uint32_t retry_after_seconds = 1) {
  HttpResponse response = make_json_response(body, get_http_status(code));
  if (response.status == 503 || response.status == 429)
    response.headers.emplace_back("Retry-After", fmt::to_string(retry_after_seconds));
  if (response.status == 401) response.headers.emplace_back("WWW-Authenticate", "Basic realm=\"wintrail\"");
  return response;
}

std::string_view find_string(const json::value& document, std::string_view pointer) {
  json::error_code error;
  const json::value* value = document.find_pointer(pointer, error);
  return value != nullptr && value->is_string() ? std::string_view(value->get_string()) : std::string_view();
}

}  // namespace

HttpResponse make_response(std::string body, std::string_view content_type, int status) {
  return {.status = status, .headers = {{"Content-Type", std::string(content_type)}}, .body = std::move(body)};
}

HttpResponse make_json_text_response(std::string json_text, int status) {
  return make_response(std::move(json_text), "application/json", status);
}

HttpResponse make_json_response(const json::value& value, int status) {
  return make_json_text_response(json::serialize(value) + '\n', status);
}

int get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kBadRequest:
    case ErrorCode::kUnsupported:
    case ErrorCode::kLimitExceeded:
      return 400;
    case ErrorCode::kUnauthorized:
      return 401;
    case ErrorCode::kForbidden:
      return 403;
    case ErrorCode::kNotFound:
    case ErrorCode::kNotReplica:
      return 404;
    case ErrorCode::kConflict:
    case ErrorCode::kRetryTooOld:
    case ErrorCode::kRetryIncomplete:
      return 409;
    case ErrorCode::kTooLarge:
      return 413;
    case ErrorCode::kQuotaExceeded:
      return 429;
    case ErrorCode::kInternal:
      return 500;
    default:
      return 503;
  }
}

HttpResponse make_error_response(const Error& error) {
  return make_error_response(error.code, {{"error", convert_error_to_json(error)}});
}

HttpResponse make_insert_error_response(const Error& error) {
  const std::string_view outcome = error.is_outcome_unknown ? "unknown" : "refused";
  json::object details = convert_error_to_json(error);
  details["outcome"] = outcome;
  // Only an error that every retry would get is permanent for an insert.
  const bool is_transient =
      error.code == ErrorCode::kConflict || error.code == ErrorCode::kInternal || error.code == ErrorCode::kNotReplica;
  return make_error_response(is_transient ? ErrorCode::kOverloaded : error.code,
                             {{"error", std::move(details)}, {"outcome", outcome}},
                             std::max(error.retry_after_seconds, 1U));
}

Error parse_error_response(const HttpResponse& response) {
  json::error_code parse_error;
  const json::value body = json::parse(response.body, parse_error);
  for (uint8_t value = 0; value <= static_cast<uint8_t>(ErrorCode::kQuotaExceeded); ++value) {
    const auto code = static_cast<ErrorCode>(value);
    if (get_error_name(code) != find_string(body, "/error/code")) continue;
    Error error{code, std::string(find_string(body, "/error/message")), find_string(body, "/outcome") == "unknown"};
    const std::string_view retry_after = response.find_header("retry-after").value_or("");
    std::from_chars(retry_after.begin(), retry_after.end(), error.retry_after_seconds);
    return error;
  }
  const bool is_transient = response.status >= 500 || response.status == 429 || response.status == 408;
  const ErrorCode refusal_code = response.status == 413 ? ErrorCode::kTooLarge : ErrorCode::kBadRequest;
  return {is_transient ? ErrorCode::kOverloaded : refusal_code,
          fmt::format("HTTP status {}: {}", response.status, response.body.substr(0, 200)), is_transient};
}

}  // namespace wintrail
