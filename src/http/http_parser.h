// Incremental parsing of one HTTP/1 message, on Beast, and the formatting of headers. No I/O.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "http/http.h"

namespace wintrail {

struct HttpMessage {
  std::string method;  // Request only.
  std::string target;  // Request only.
  int status = 0;      // Response only.
  bool is_http_1_0 = false;
  NameValuePairs headers;  // Names are in lower case. Trailers are discarded.
  std::optional<uint64_t> content_length;
  bool keeps_alive = false;
  std::string body;

  bool is_header_done = false;
  bool is_done = false;
};

struct HttpParserOptions {
  size_t max_header_bytes = 0;
  size_t max_body_bytes = 0;
  // Optional. Called before the body's buffer grows to `byte_count`; throws Failure to refuse.
  std::function<void(size_t byte_count)> on_body_growth;
  // The same, for the bytes of a header that has not ended yet.
  std::function<void(size_t byte_count)> on_header_growth;
};

// Methods throw Failure with kBadRequest or kTooLarge.
class HttpParser {
 public:
  explicit HttpParser(HttpParserOptions options) : options_(std::move(options)) {}
  virtual ~HttpParser() = default;

  // Returns the number of bytes consumed; the rest must be passed again. Stops at the end of the header, and at the end
  // of the message.
  virtual size_t parse_bytes(std::string_view bytes) = 0;
  // Completes a response that is delimited by the end of the connection; does nothing for other messages.
  virtual void parse_end_of_input() = 0;
  void check_body_size(size_t byte_count) const;
  // Accounts for a body of `byte_count` bytes. Unless that is 0, allocate_body must precede the first write.
  void reserve_body(size_t byte_count);
  // Makes the body's capacity at least the reserved size plus kBodyPadding. It may run on a worker, and should if the
  // event loop is busy: the first write to a huge page can take milliseconds.
  void allocate_body() { message_.body.reserve(reserved_bytes_ + kBodyPadding); }

  HttpMessage& get_message() { return message_; }

 protected:
  const HttpParserOptions& get_options() const { return options_; }

 private:
  HttpParserOptions options_;
  HttpMessage message_;
  size_t reserved_bytes_ = 0;
};

std::unique_ptr<HttpParser> make_request_parser(HttpParserOptions options);
std::unique_ptr<HttpParser> make_response_parser(HttpParserOptions options, bool is_head_request);

// Control characters become spaces, so that a value cannot add a header.
void append_header(std::string& output, std::string_view name, std::string_view value);
// Omits Content-Length, Transfer-Encoding and Connection, which belong to the connection.
void append_end_to_end_headers(std::string& output, const NameValuePairs& headers);
bool is_equal_ignoring_case(std::string_view left, std::string_view right);
std::string_view get_reason_phrase(int status);

}  // namespace wintrail
