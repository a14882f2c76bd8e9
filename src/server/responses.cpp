#include "server/responses.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include "common/utf8.h"

namespace wintrail {
namespace {

namespace json = boost::json;

// Messages quote user input, which may not be UTF-8, and a JSON document must be.
json::object convert_error_to_json(const Error& error) {
  return {{"code", get_error_name(error.code)}, {"message", repair_utf8(error.message)}};
}

HttpResponse make_error_response(ErrorCode code, const json::object& body) {
  HttpResponse response = make_json_response(body, get_http_status(code));
  if (response.status == 503) response.headers.emplace_back("Retry-After", "1");
  if (response.status == 401) response.headers.emplace_back("WWW-Authenticate", "Basic realm=\"wintrail\"");
  return response;
}

std::string_view find_string(const json::value& document, std::string_view pointer) {
  json::error_code error;
  const json::value* value = document.find_pointer(pointer, error);
  return value != nullptr && value->is_string() ? std::string_view(value->get_string()) : std::string_view();
}

void add_position(Positions& positions, std::string_view shard, std::string_view position) {
  Position& highest = positions[ShardId(static_cast<uint32_t>(parse_unsigned("shard", shard, UINT32_MAX)))];
  highest = std::max(highest, Position(parse_unsigned("position", position)));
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
      return 409;
    case ErrorCode::kTooLarge:
      return 413;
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
  // Only a fault of the request itself is permanent for an insert.
  const int status = get_http_status(error.code);
  const bool is_transient = status == 409 || status == 500 || error.code == ErrorCode::kNotReplica;
  return make_error_response(is_transient ? ErrorCode::kOverloaded : error.code,
                             {{"error", std::move(details)}, {"outcome", outcome}});
}

Error parse_error_response(const HttpResponse& response) {
  json::error_code parse_error;
  const json::value body = json::parse(response.body, parse_error);
  for (uint8_t value = 0; value <= static_cast<uint8_t>(ErrorCode::kConflict); ++value) {
    const auto code = static_cast<ErrorCode>(value);
    if (get_error_name(code) != find_string(body, "/error/code")) continue;
    return {code, std::string(find_string(body, "/error/message")), find_string(body, "/outcome") == "unknown"};
  }
  const bool is_transient = response.status >= 500 || response.status == 429 || response.status == 408;
  return {is_transient ? ErrorCode::kOverloaded : ErrorCode::kBadRequest,
          fmt::format("HTTP status {}: {}", response.status, response.body.substr(0, 200)), is_transient};
}

std::string format_positions(const Positions& positions) {
  std::string text;
  for (const auto& [shard, position] : positions) {
    fmt::format_to(std::back_inserter(text), "{}{}:{}", text.empty() ? "" : ",", shard, position);
  }
  return text;
}

json::value convert_positions_to_json(const Positions& positions) {
  json::object object(positions.size());
  for (const auto& [shard, position] : positions) object[fmt::to_string(shard.value)] = position.value;
  return object;
}

std::string format_positions_json(const Positions& positions) {
  return json::serialize(convert_positions_to_json(positions));
}

void add_positions_header(HttpResponse& response, const Positions& positions) {
  response.headers.emplace_back("Wintrail-Positions", format_positions(positions));
}

Positions parse_positions(std::string_view text) {
  json::error_code error;
  if (text.find('{') != std::string_view::npos) return convert_json_to_positions(json::parse(text, error));
  Positions positions;
  for (const absl::string_view item :
       absl::StrSplit(absl::string_view(text.data(), text.size()), ',', absl::SkipWhitespace())) {
    const std::string_view pair(item.data(), item.size());
    const size_t colon = pair.find(':');
    if (colon == std::string_view::npos) {
      throw_failure(ErrorCode::kBadRequest, "invalid position \"{}\": expected SHARD:POSITION, such as 7:1042", pair);
    }
    add_position(positions, pair.substr(0, colon), pair.substr(colon + 1));
  }
  return positions;
}

Positions convert_json_to_positions(const json::value& value) {
  if (!value.is_object()) throw_failure(ErrorCode::kBadRequest, "invalid positions: expected {{\"7\": 1042}}");
  Positions positions;
  for (const auto& member : value.get_object()) add_position(positions, member.key(), json::serialize(member.value()));
  return positions;
}

bool get_boolean_parameter(const HttpRequest& request, std::string_view name) {
  const std::optional<std::string_view> text = request.find_parameter(name);
  bool value = text.has_value();
  if (text && !text->empty() && !absl::SimpleAtob({text->data(), text->size()}, &value)) {
    throw_failure(ErrorCode::kBadRequest, "invalid {} \"{}\": expected true or false", name, *text);
  }
  return value;
}

uint64_t parse_unsigned(std::string_view name, std::string_view text, uint64_t max_value) {
  uint64_t value = 0;
  if (!absl::SimpleAtoi({text.data(), text.size()}, &value) || value > max_value) {
    throw_failure(ErrorCode::kBadRequest, "invalid {} \"{}\": expected an integer from 0 to {}", name, text, max_value);
  }
  return value;
}

}  // namespace wintrail
