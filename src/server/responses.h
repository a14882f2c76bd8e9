// The response bodies and headers that all endpoints share, and their inverses for clients.
#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <string_view>

#include "common/result.h"
#include "http/http.h"

namespace wintrail {

HttpResponse make_response(std::string body, std::string_view content_type, int status = 200);
// `json_text` is already serialised.
HttpResponse make_json_text_response(std::string json_text, int status = 200);
HttpResponse make_json_response(const boost::json::value& value, int status = 200);

// Every transient failure is 503, because shippers drop data on other statuses.
int get_http_status(ErrorCode code);
// {"error": {"code": ..., "message": ...}}, with Retry-After on a 429 or 503, and WWW-Authenticate on a 401.
HttpResponse make_error_response(const Error& error);
// Adds "outcome", from Error::is_outcome_unknown, both inside "error" and beside it.
HttpResponse make_insert_error_response(const Error& error);
// The inverse of the two functions above. A body in another format, such as a proxy's, is judged by its status.
Error parse_error_response(const HttpResponse& response);

}  // namespace wintrail
