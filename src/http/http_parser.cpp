#include "http/http_parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <span>

namespace wintrail {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

constexpr size_t kUsualHeaderCount = 8;
constexpr size_t kMaxHeaderCount = 1000;

template <bool kIsRequest>
class BeastParser final : public HttpParser, private http::basic_parser<kIsRequest> {
 public:
  BeastParser(HttpParserOptions options, bool skips_body) : HttpParser(std::move(options)) {
    // Beast's limits are replaced: its header limit restarts with each call, and chunk headers have none.
    this->header_limit(UINT32_MAX);
    this->body_limit(UINT64_MAX);
    this->skip(skips_body);
    get_message().headers.reserve(kUsualHeaderCount);
  }

  size_t parse_bytes(std::string_view bytes) override {
    HttpMessage& message = get_message();
    if (bytes.empty() || message.is_done) return 0;
    return message.is_header_done ? parse_body(bytes) : parse_header(bytes);
  }

  void parse_end_of_input() override {
    if (get_message().is_header_done && this->need_eof()) {
      get_message().is_done = !this->chunked() && !this->content_length();
    }
  }

 private:
  size_t put_bytes(std::string_view bytes) {
    beast::error_code error;
    const size_t count = this->put(boost::asio::const_buffer(bytes.data(), bytes.size()), error);
    if (error && error != http::error::need_more) {
      throw_failure(ErrorCode::kBadRequest, "malformed HTTP message: {}", error.message());
    }
    get_message().is_done = this->is_done();
    return count;
  }

  // Beast receives the header in one piece, which makes the result independent of how the input was split.
  size_t parse_header(std::string_view bytes) {
    const size_t limit = get_options().max_header_bytes;
    const size_t terminator = bytes.substr(0, limit).find("\r\n\r\n", searched_bytes_);
    if (terminator == std::string_view::npos) {
      // Refuses other protocols, such as TLS, without waiting for a timeout.
      if (!absl::ascii_isalpha(bytes[0])) throw_failure(ErrorCode::kBadRequest, "the message is not plain HTTP");
      if (bytes.size() >= limit)
        throw_failure(ErrorCode::kTooLarge, "HTTP headers exceed the limit of {} bytes", limit);
      if (get_options().on_header_growth) get_options().on_header_growth(bytes.size());
      searched_bytes_ = bytes.size() - std::min<size_t>(bytes.size(), 3);
      return 0;
    }
    const size_t count = put_bytes(bytes.substr(0, terminator + 4));
    // Ignoring another coding would parse the body as the next message.
    if (!this->is_header_done() || has_other_coding_ || (has_transfer_encoding_ && !this->chunked())) {
      throw_failure(ErrorCode::kBadRequest, "malformed HTTP headers, or a Transfer-Encoding other than chunked");
    }
    HttpMessage& message = get_message();
    if (const auto length = this->content_length()) message.content_length = *length;
    message.keeps_alive = this->keep_alive();
    message.is_header_done = true;
    this->eager(true);
    return count;
  }

  size_t parse_body(std::string_view bytes) {
    const size_t count = put_bytes(bytes);
    if (!get_message().is_done && bytes.size() - count > get_options().max_header_bytes) {
      throw_failure(ErrorCode::kTooLarge, "an HTTP chunk header or trailer exceeds the limit of {} bytes",
                    get_options().max_header_bytes);
    }
    return count;
  }

  size_t append_body(beast::string_view bytes) {
    reserve_body(get_message().body.size() + bytes.size());
    allocate_body();
    get_message().body.append(bytes.data(), bytes.size());
    return bytes.size();
  }

  void on_request_impl(http::verb, beast::string_view method, beast::string_view target, int version,
                       beast::error_code&) override {
    get_message().method = method;
    get_message().target = target;
    get_message().is_http_1_0 = version == 10;
  }
  void on_response_impl(int status, beast::string_view, int, beast::error_code&) override {
    get_message().status = status;
  }
  void on_field_impl(http::field field, beast::string_view name, beast::string_view value,
                     beast::error_code&) override {
    if (get_message().is_header_done) return;
    if (get_message().headers.size() == kMaxHeaderCount) {
      throw_failure(ErrorCode::kTooLarge, "HTTP headers exceed the limit of {} fields", kMaxHeaderCount);
    }
    if (field == http::field::transfer_encoding) {
      // Beast checks only the last coding of a list.
      has_other_coding_ |= has_transfer_encoding_ || !beast::iequals(value, "chunked");
      has_transfer_encoding_ = true;
    }
    absl::AsciiStrToLower(&get_message().headers.emplace_back(name, value).first);
  }
  size_t on_body_impl(beast::string_view bytes, beast::error_code&) override { return append_body(bytes); }
  size_t on_chunk_body_impl(uint64_t, beast::string_view bytes, beast::error_code&) override {
    return append_body(bytes);
  }
  void on_header_impl(beast::error_code&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, beast::error_code&) override {}
  void on_chunk_header_impl(uint64_t, beast::string_view, beast::error_code&) override {}
  void on_finish_impl(beast::error_code&) override {}

  size_t searched_bytes_ = 0;
  bool has_transfer_encoding_ = false;
  bool has_other_coding_ = false;
};

}  // namespace

void HttpParser::check_body_size(size_t byte_count) const {
  if (byte_count > options_.max_body_bytes) {
    throw_failure(ErrorCode::kTooLarge, "the HTTP body has at least {} bytes, but the limit is {}", byte_count,
                  options_.max_body_bytes);
  }
}

void HttpParser::reserve_body(size_t byte_count) {
  check_body_size(byte_count);
  if (byte_count > reserved_bytes_) {
    reserved_bytes_ = std::clamp(2 * reserved_bytes_, byte_count, options_.max_body_bytes);
    if (options_.on_body_growth) options_.on_body_growth(reserved_bytes_);
  }
  if (byte_count == 0) allocate_body();
}

std::unique_ptr<HttpParser> make_request_parser(HttpParserOptions options) {
  return std::make_unique<BeastParser<true>>(std::move(options), false);
}

std::unique_ptr<HttpParser> make_response_parser(HttpParserOptions options, bool is_head_request) {
  return std::make_unique<BeastParser<false>>(std::move(options), is_head_request);
}

void append_header(std::string& output, std::string_view name, std::string_view value) {
  const size_t start = output.size();
  output.append(name).append(": ").append(value);
  for (char& character : std::span(output).subspan(start)) {
    character = static_cast<uint8_t>(character) < ' ' || character == '\x7f' ? ' ' : character;
  }
  output.append("\r\n");
}

void append_end_to_end_headers(std::string& output, const NameValuePairs& headers) {
  for (const auto& [name, value] : headers) {
    if (is_equal_ignoring_case(name, "content-length") || is_equal_ignoring_case(name, "transfer-encoding") ||
        is_equal_ignoring_case(name, "connection")) {
      continue;
    }
    append_header(output, name, value);
  }
}

bool is_equal_ignoring_case(std::string_view left, std::string_view right) { return beast::iequals(left, right); }

std::string_view get_reason_phrase(int status) { return http::obsolete_reason(http::int_to_status(status)); }

}  // namespace wintrail
