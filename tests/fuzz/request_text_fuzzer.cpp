// The parsers of short texts: units, positions, addresses, paths, locations, credentials, resume keys and the token
// file.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <boost/json/parse.hpp>

#include "cli/resume_key.h"
#include "common/encoding.h"
#include "common/go_string.h"
#include "common/units.h"
#include "recovery/block_quarantine.h"
#include "rules/rule_destinations.h"
#include "server/access_control.h"
#include "server/positions.h"
#include "server/responses.h"
#include "tier/location.h"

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
  if (const Result<std::string> location = capture_failure([&] { return parse_tier_location(text); })) {
    WINTRAIL_CHECK(parse_tier_location(*location) == *location, "location {} changed", *location);
  }
  boost::json::parse(make_error_response({ErrorCode::kBadRequest, text}).body);
}

void check_resume_key(const std::string& text) {
  // No file can be read or written below this path.
  const std::filesystem::path directory = "/dev/null";
  for (const std::string& candidate :
       {text, "key__resume2_" + text, "key__resume2_0000" + absl::BytesToHexString(text)})
    std::ignore = capture_failure([&] { return parse_resume_key(candidate, directory); });
  ResumeKey key{.base = "key"};
  if (!capture_failure([&] { key.points = decode_value<decltype(key.points)>(std::string_view(text)); })) return;
  WINTRAIL_CHECK(parse_resume_key(format_resume_key(key, directory), directory).points == key.points,
                 "a resume key changed");
}

// Both parts go into the head of a request.
void check_destination_url(const std::string& text) {
  for (const std::string& url : {text, "http://" + text}) {
    const auto destination = capture_failure([&] { return parse_destination_url(url); });
    WINTRAIL_CHECK(
        !destination || std::ranges::none_of(destination->base_url + destination->authorization, absl::ascii_iscntrl),
        "a destination has a control character");
  }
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
  wintrail::check_resume_key(text);
  wintrail::check_destination_url(text);
  wintrail::parse_quarantined_shard(text);
  wintrail::try_parse_byte_count(text);
  std::ignore = wintrail::unescape_go_string(text);
  wintrail::matches_path("/api/*/log", text);
  wintrail::parse_error_response({.status = 503, .body = text});
  return 0;
}
