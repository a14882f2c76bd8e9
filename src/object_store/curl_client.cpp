#include "object_store/curl_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

#include "common/result.h"
#include "common/units.h"

namespace wintrail {
namespace {

using boost::property_tree::ptree;
using Clock = std::chrono::steady_clock;

constexpr long kConnectTimeoutSeconds = 10;
constexpr long kBufferBytes = 512 << 10;
// Hundreds of ranges may be in flight.
constexpr long kRangeBufferBytes = 64 << 10;
constexpr size_t kMaxErrorBytes = 16 << 10;
// These come with a status below 500, but mean throttling, contention or damage in transit.
constexpr auto kTransientCodes = std::to_array<std::string_view>(
    {"BadDigest", "BandwidthLimitExceeded", "ConditionalRequestConflict", "IDPCommunicationError", "IncompleteBody",
     "InternalError", "LimitExceededException", "OperationAborted", "PriorRequestNotComplete",
     "ProvisionedThroughputExceededException", "RequestLimitExceeded", "RequestTimeout", "RequestTimeoutException",
     "ServiceUnavailable", "SlowDown", "TooManyRequestsException"});

ErrorCode classify_error(long status, const std::string& s3_code) {
  if (status == 501) return ErrorCode::kUnsupported;
  if (status == 412) return ErrorCode::kConflict;
  if (status >= 500 || status == 408 || status == 429 || s3_code.find("Throttl") != std::string::npos ||
      std::ranges::count(kTransientCodes, s3_code) > 0) {
    return ErrorCode::kUnreachable;
  }
  if (status == 401 || status == 403) return ErrorCode::kForbidden;
  // The object ends before the offset of a resumed download.
  if (status == 416) return ErrorCode::kCorrupt;
  return status == 404 && s3_code != "NoSuchBucket" ? ErrorCode::kNotFound : ErrorCode::kBadRequest;
}

std::string compute_content_md5(std::string_view body) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned int byte_count = 0;
  if (EVP_Digest(body.data(), body.size(), digest.data(), &byte_count, EVP_md5(), nullptr) != 1) {
    throw_failure(ErrorCode::kUnsupported, "OpenSSL offers no MD5, which an upload's Content-MD5 header needs");
  }
  return absl::Base64Escape({reinterpret_cast<const char*>(digest.data()), byte_count});
}

// The state of one request's callbacks. An exception must not unwind through libcurl, so it waits in `exception`.
// The range and the body are those that remain.
struct Exchange : CurlRequest {
  const std::atomic<bool>* is_cancelled = nullptr;
  CURL* handle = nullptr;
  std::string error_body;
  std::exception_ptr exception;
  bool is_header_complete = false;
  curl_off_t moved_byte_count = 0;
  Clock::time_point progress_time = Clock::now();

  long get_status() const {
    long status = 0;
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
    return status;
  }

  std::optional<std::string> find_header(const char* name) const {
    curl_header* header = nullptr;
    if (curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &header) != CURLHE_OK) return std::nullopt;
    return header->value;
  }

  static size_t receive_header_line(char* bytes, size_t /*item_size*/, size_t byte_count, Exchange* self) {
    const std::string_view line(bytes, byte_count);
    // An interim response, or that of a proxy to CONNECT, may precede the final one.
    if (line.starts_with("HTTP/")) self->is_header_complete = false;
    if (line == "\r\n" || line == "\n") self->is_header_complete = self->get_status() >= 200;
    return byte_count;
  }

  static size_t receive_bytes(char* bytes, size_t /*item_size*/, size_t byte_count, Exchange* self) try {
    if (self->get_status() / 100 != 2) {
      if (self->error_body.size() < kMaxErrorBytes) self->error_body.append(bytes, byte_count);
    } else if (self->sink) {
      // HTTP lets a server answer a range with the whole object.
      const uint64_t skipped_count = self->get_status() == 206 ? 0 : std::min<uint64_t>(self->offset, byte_count);
      self->offset -= skipped_count;
      const uint64_t passed_count = std::min(byte_count - skipped_count, self->byte_count.value_or(UINT64_MAX));
      if (passed_count > 0) self->sink({bytes + skipped_count, passed_count});
      if (self->byte_count) *self->byte_count -= passed_count;
      if (skipped_count + passed_count < byte_count) return 0;
    }
    return byte_count;
  } catch (...) {
    self->exception = std::current_exception();
    return 0;
  }

  static int check_progress(Exchange* self, curl_off_t /*expected_count*/, curl_off_t received_count,
                            curl_off_t /*body_count*/, curl_off_t sent_count) {
    if (std::exchange(self->moved_byte_count, received_count + sent_count) != received_count + sent_count)
      self->progress_time = Clock::now();
    return *self->is_cancelled || Clock::now() >= self->progress_time + self->stall_timeout ? 1 : 0;
  }

  static size_t send_bytes(char* buffer, size_t item_size, size_t item_count, std::string_view* remaining_bytes) {
    const size_t byte_count = remaining_bytes->copy(buffer, item_size * item_count);
    remaining_bytes->remove_prefix(byte_count);
    return byte_count;
  }
};

}  // namespace

ptree parse_xml(const std::string& text) {
  ptree tree;
  try {
    std::istringstream stream(text);
    boost::property_tree::read_xml(stream, tree);
  } catch (const boost::property_tree::ptree_error&) {
    tree.clear();
  }
  return tree;
}

bool is_xml_prefix(std::string_view text, const std::string& root_name) {
  const auto matches_opening = [&](std::string_view opening) {
    return opening.starts_with(text.substr(0, opening.size()));
  };
  return matches_opening("<?xml") || matches_opening("<" + root_name);
}

CurlClient::CurlClient(std::string region) : region_(std::move(region)) { curl_global_init(CURL_GLOBAL_DEFAULT); }

CurlClient::~CurlClient() {
  for (CURL* const handle : idle_handles_) curl_easy_cleanup(handle);
}

std::string CurlClient::send_request(const char* method, const std::string& url, CurlRequest request) {
  const S3Credentials credentials = credentials_.get_credentials();
  absl::Cleanup count_failure = [this, is_write = request.body.has_value()] {
    failed_write_count_ += is_write ? 1 : 0;
  };
  std::string tag = perform_request(method, url, std::move(request), &credentials);
  std::move(count_failure).Cancel();
  return tag;
}

std::string CurlClient::send_form(const std::string& url, const std::string& form) {
  std::string response;
  const Status status = capture_failure([&] {
    perform_request("POST", url,
                    {.sink = [&](std::string_view bytes) { response += bytes; }, .body = form, .stall_timeout = 4s},
                    nullptr);
  });
  if (status) return response;
  // Its kNotFound must not be taken for a missing object.
  const ErrorCode code = status.get_error().code;
  throw_failure(code == ErrorCode::kUnreachable || code == ErrorCode::kCancelled ? code : ErrorCode::kForbidden,
                "cannot obtain credentials: {}", status.get_error().message);
}

void* CurlClient::acquire_handle() {
  const std::scoped_lock lock(mutex_);
  CURL* const handle = idle_handles_.empty() ? curl_easy_init() : idle_handles_.back();
  if (handle == nullptr) throw_failure(ErrorCode::kUnreachable, "libcurl cannot create a handle");
  if (!idle_handles_.empty()) idle_handles_.pop_back();
  return handle;
}

std::string CurlClient::perform_request(const char* method, const std::string& url, CurlRequest request,
                                        const S3Credentials* credentials) {
  CURL* const handle = acquire_handle();
  Exchange exchange{std::move(request), &is_cancelled_, handle};
  curl_slist* headers =
      curl_slist_append(nullptr, credentials != nullptr ? "x-amz-content-sha256: UNSIGNED-PAYLOAD"
                                                        : "content-type: application/x-www-form-urlencoded");
  if (exchange.body)
    headers = curl_slist_append(headers, ("content-md5: " + compute_content_md5(*exchange.body)).c_str());
  if (exchange.is_exclusive) headers = curl_slist_append(headers, "if-none-match: *");
  if (credentials != nullptr && !credentials->session_token.empty())
    headers = curl_slist_append(headers, ("x-amz-security-token: " + credentials->session_token).c_str());
  std::array<char, CURL_ERROR_SIZE> error_text{};
  const absl::Cleanup release_handle = [&] {
    curl_easy_reset(handle);
    curl_slist_free_all(headers);
    const std::scoped_lock lock(mutex_);
    idle_handles_.push_back(handle);
  };
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_DEFAULT_PROTOCOL, "https");
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, method);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  if (credentials != nullptr) {
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", region_).c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, credentials->access_key.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, credentials->secret_key.c_str());
  }
  if (!ca_file_.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, ca_file_.c_str());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, Exchange::check_progress);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, exchange.byte_count ? kRangeBufferBytes : kBufferBytes);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text.data());
  curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, Exchange::receive_header_line);
  curl_easy_setopt(handle, CURLOPT_HEADERDATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, Exchange::receive_bytes);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &exchange);
  // CURLOPT_RESUME_FROM would discard the body of an error.
  if (exchange.offset > 0 || exchange.byte_count) {
    const std::string last = exchange.byte_count ? fmt::to_string(exchange.offset + *exchange.byte_count - 1) : "";
    curl_easy_setopt(handle, CURLOPT_RANGE, fmt::format("{}-{}", exchange.offset, last).c_str());
  }
  if (exchange.body) {
    curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
    curl_easy_setopt(handle, CURLOPT_MAX_SEND_SPEED_LARGE, static_cast<curl_off_t>(send_bytes_per_second_));
    curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(exchange.body->size()));
    curl_easy_setopt(handle, CURLOPT_READFUNCTION, Exchange::send_bytes);
    curl_easy_setopt(handle, CURLOPT_READDATA, &*exchange.body);
  }
  CURLcode code = curl_easy_perform(handle);
  // libcurl reports success if the connection ends within a header, even that of "100 Continue".
  if (code == CURLE_OK && !exchange.is_header_complete) code = CURLE_PARTIAL_FILE;
  if (exchange.exception) std::rethrow_exception(exchange.exception);
  // receive_bytes has ended a response that went on after the range.
  if (code == CURLE_WRITE_ERROR && exchange.byte_count == 0) code = CURLE_OK;
  if (code == CURLE_ABORTED_BY_CALLBACK) {
    if (is_cancelled_) throw_failure(ErrorCode::kCancelled, "{} {} was cancelled", method, url);
    throw_failure(ErrorCode::kUnreachable, "{} {}: no byte has moved for {}", method, url,
                  format_duration(exchange.stall_timeout));
  }
  if (const long status = exchange.get_status(); status >= 300) {
    const ptree body = parse_xml(exchange.error_body);
    // The token service wraps its errors in another element than S3.
    const std::string error_path = body.count("ErrorResponse") > 0 ? "ErrorResponse.Error" : "Error";
    const std::string s3_code = body.get(error_path + ".Code", "");
    // Only the code tells a transient error from a final one, and an interrupted body lacks it.
    // Without a Content-Length, only the incomplete XML shows the interruption.
    const bool is_xml_cut =
        body.empty() && is_xml_prefix(exchange.error_body, "Error") && exchange.find_header("Content-Length") != "0";
    const bool is_code_lost = (code != CURLE_OK || is_xml_cut) && s3_code.empty() && status != 401 && status != 403;
    throw_failure(is_code_lost ? ErrorCode::kUnreachable : classify_error(status, s3_code),
                  "{} {}: HTTP status {} {} {}", method, url, status, s3_code, body.get(error_path + ".Message", ""));
  }
  if (code == CURLE_OK) return exchange.find_header("ETag").value_or("");
  const bool is_misconfigured = code == CURLE_URL_MALFORMAT || code == CURLE_UNSUPPORTED_PROTOCOL ||
                                code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE;
  throw_failure(is_misconfigured ? ErrorCode::kBadRequest : ErrorCode::kUnreachable, "{} {}: {}", method, url,
                error_text[0] != '\0' ? error_text.data() : curl_easy_strerror(code));
}

}  // namespace wintrail
