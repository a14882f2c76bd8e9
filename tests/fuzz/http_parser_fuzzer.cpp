// An HTTP message must parse the same whole and in small pieces, and a request target must survive a round trip.
#include "http/http_parser.h"
#include "http/url.h"

namespace wintrail {
namespace {

// Returns std::nullopt for an invalid or incomplete message.
std::optional<HttpMessage> parse_message(std::string_view input, size_t piece_size) {
  const HttpParserOptions options{.max_header_bytes = 8192, .max_body_bytes = 1000};
  const auto parser = input.starts_with("HTTP") ? make_response_parser(options, false) : make_request_parser(options);
  const Status status = capture_failure([&] {
    std::string unparsed;
    for (size_t offset = 0; offset < input.size(); offset += piece_size) {
      unparsed += input.substr(offset, piece_size);
      while (const size_t count = parser->parse_bytes(unparsed)) unparsed.erase(0, count);
    }
    parser->parse_end_of_input();
  });
  if (!status || !parser->get_message().is_done) return std::nullopt;
  return parser->get_message();
}

void check_input(std::string_view input) {
  const std::optional<HttpMessage> whole = parse_message(input, input.size());
  const std::optional<HttpMessage> split = parse_message(input, 1 + input.size() % 5);
  if (whole && split) {
    WINTRAIL_CHECK(whole->headers == split->headers && whole->body == split->body, "the split changed the message");
  }
  // Only the header's first byte may be judged differently: a method may start with any token character.
  WINTRAIL_CHECK(whole.has_value() == split.has_value() || std::isalpha(static_cast<uint8_t>(input[0])) == 0,
                 "the split changed the validity");

  HttpRequest request;
  parse_request_target("/" + std::string(input), request);
  HttpRequest reparsed;
  parse_request_target(format_request_target(request), reparsed);
  WINTRAIL_CHECK(reparsed.path == request.path && reparsed.parameters == request.parameters, "the target changed");
  std::ignore = capture_failure([&] { parse_base_url(input); });
}

}  // namespace
}  // namespace wintrail

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  wintrail::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
