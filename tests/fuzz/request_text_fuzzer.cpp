// The parsers of short texts: units, positions, addresses, paths, credentials and the token file.
#include <boost/json/parse.hpp>

#include "common/go_string.h"
#include "common/units.h"
#include "server/access_control.h"
#include "server/positions.h"
#include "server/responses.h"

namespace wintrail {
namespace {

void check_round_trips(const std::string& text) {
  if (const std::optional<Duration> duration = try_parse_duration(text)) {
    WINTRAIL_CHECK(parse_duration(format_duration(*duration)) == *duration, "duration {} changed", duration->count());
  }
  if (const Result<Positions> positions = capture_failure([&] { return parse_positions(text); })) {
    WINTRAIL_CHECK(parse_positions(format_positions(*positions)) == *positions, "positions changed as text");
    WINTRAIL_CHECK(parse_positions(format_positions_json(*positions)) == *positions, "positions changed as JSON");
  }
  boost::json::parse(make_error_response({ErrorCode::kBadRequest, text}).body);
}

void check_access_control(const std::string& text) {
  static const AccessControl with_tokens({Token{.rights = {Right::kAdmin}}}, "");
  static const AccessControl without_tokens({}, "");
  const HttpRequest request{.headers = {{"authorization", text}, {"host", text}}};
  WINTRAIL_CHECK(!with_tokens.authorize_request(request, Right::kAdmin), "a wrong token was accepted");
  std::ignore = without_tokens.authorize_request(request, Right::kAdmin);
  std::ignore = capture_failure([&] { return parse_token_file(text); });
}

}  // namespace
}  // namespace wintrail

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  wintrail::check_round_trips(text);
  wintrail::check_access_control(text);
  wintrail::try_parse_byte_count(text);
  std::ignore = wintrail::unescape_go_string(text);
  wintrail::matches_path("/api/*/log", text);
  wintrail::parse_error_response({.status = 503, .body = text});
  return 0;
}
