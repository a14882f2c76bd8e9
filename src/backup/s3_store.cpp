// An S3-compatible store, through libcurl and its AWS Signature Version 4.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <boost/property_tree/xml_parser.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <sstream>

#include "backup/object_store.h"
#include "backup/transfer.h"
#include "common/result.h"

namespace wintrail {
namespace {

namespace urls = boost::urls;
using boost::property_tree::ptree;

constexpr long kConnectTimeoutSeconds = 10;
constexpr long kStallTimeoutSeconds = 60;
constexpr long kBufferBytes = 512 << 10;
constexpr size_t kMaxErrorBytes = 16 << 10;
// A request's body is held in memory, because its digest precedes it. A larger object takes a multipart upload.
constexpr uint64_t kMinUploadPartBytes = uint64_t{64} << 20;
constexpr uint64_t kMaxUploadPartCount = 10'000;
// These come with a status below 500, but mean throttling, contention or damage in transit.
constexpr auto kTransientCodes = std::to_array<std::string_view>(
    {"BadDigest", "BandwidthLimitExceeded", "ConditionalRequestConflict", "IncompleteBody", "InternalError",
     "LimitExceededException", "OperationAborted", "PriorRequestNotComplete", "ProvisionedThroughputExceededException",
     "RequestLimitExceeded", "RequestTimeout", "RequestTimeoutException", "ServiceUnavailable", "SlowDown",
     "TooManyRequestsException"});

// Returns the first of the variables that is set, or an empty string.
std::string read_environment(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return "";
}

// Returns an empty tree if `text` is not XML.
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

// True if `text`, which did not parse, may be the start of a document whose root element is `root_name`.
bool is_xml_prefix(std::string_view text, const std::string& root_name) {
  const auto matches_opening = [&](std::string_view opening) {
    return opening.starts_with(text.substr(0, opening.size()));
  };
  return matches_opening("<?xml") || matches_opening("<" + root_name);
}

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

std::string read_chunks(const ChunkSource& source, uint64_t min_byte_count) {
  std::string bytes;
  while (bytes.size() < min_byte_count) bytes += source();
  return bytes;
}

// The caller repeats a whole object after kUnreachable, which would multiply the timeout.
std::string retry_upload_request(Duration retry_timeout, const std::function<std::string()>& send_request) {
  auto result = capture_failure([&] { return run_with_retries(retry_timeout, send_request); });
  if (result) return std::move(*result);
  Error error = result.get_error();
  if (error.code == ErrorCode::kUnreachable) {
    error.code = ErrorCode::kTimeout;
  } else if (error.message.find("NoSuchUpload") != std::string::npos) {
    // The server has ended the upload, perhaps by a completion whose response was lost.
    error.code = ErrorCode::kUnreachable;
  }
  throw Failure(error);
}

// The state of one request's callbacks. An exception must not unwind through libcurl, so it waits in `exception`.
struct Exchange {
  ChunkSink sink;
  // Of the first byte of the object that `sink` gets.
  uint64_t offset = 0;
  // The bytes of the request's body that have yet to be sent.
  std::optional<std::string_view> body;
  // Fails the request with status 412 if the object exists.
  bool is_exclusive = false;
  CURL* handle = nullptr;
  std::string error_body;
  std::exception_ptr exception;
  bool is_header_complete = false;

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
      if (skipped_count < byte_count) self->sink({bytes + skipped_count, byte_count - skipped_count});
    }
    return byte_count;
  } catch (...) {
    self->exception = std::current_exception();
    return 0;
  }

  static size_t send_bytes(char* buffer, size_t item_size, size_t item_count, std::string_view* remaining_bytes) {
    const size_t byte_count = remaining_bytes->copy(buffer, item_size * item_count);
    remaining_bytes->remove_prefix(byte_count);
    return byte_count;
  }
};

class S3Store final : public ObjectStore {
 public:
  S3Store(const std::string& bucket, const std::string& prefix)
      : bucket_(bucket), key_prefix_(prefix.empty() ? "" : prefix + "/") {
    if (access_key_.empty() || secret_key_.empty()) {
      throw_failure(ErrorCode::kBadRequest, "s3://{} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", bucket);
    }
    if (region_.empty()) region_ = "us-east-1";
    std::string endpoint = read_environment({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
    while (endpoint.ends_with('/')) endpoint.pop_back();
    if (!endpoint.empty()) {
      bucket_url_ = fmt::format("{}/{}", endpoint, bucket);
    } else if (bucket.find('.') != std::string::npos) {  // The wildcard certificate does not cover such a host name.
      bucket_url_ = fmt::format("https://s3.{}.amazonaws.com/{}", region_, bucket);
    } else {
      bucket_url_ = fmt::format("https://{}.s3.{}.amazonaws.com", bucket, region_);
    }
    curl_global_init(CURL_GLOBAL_DEFAULT);
  }

  std::string get_location() const override {
    const std::string location = fmt::format("s3://{}/{}", bucket_, key_prefix_);
    return location.substr(0, location.size() - 1);
  }

  ObjectSizes list_objects(const std::string& directory, Duration retry_timeout) override {
    return list_prefix(directory + "/", retry_timeout);
  }

  // A server that omits the Content-Length of a GET may omit that of a HEAD too.
  uint64_t get_object_size(const std::string& name, Duration retry_timeout) override {
    const ObjectSizes objects = list_prefix(name, retry_timeout);
    if (!objects.contains(name)) throw_failure(ErrorCode::kNotFound, "{}/{} is missing", get_location(), name);
    return objects.at(name);
  }

  void write_object(const std::string& name, uint64_t byte_count, const ChunkSource& source,
                    Duration retry_timeout) override {
    if (byte_count > kMinUploadPartBytes)
      return upload_in_parts(make_object_url(name), byte_count, source, retry_timeout);
    const std::string body = read_chunks(source, byte_count);
    retry_upload_request(retry_timeout, [&] { return send_request("PUT", make_object_url(name), {.body = body}); });
  }

  bool create_object(const std::string& name, std::string_view bytes, Duration retry_timeout) override {
    const Status status = capture_failure([&] {
      retry_upload_request(retry_timeout, [&] {
        return send_request("PUT", make_object_url(name), {.body = bytes, .is_exclusive = true});
      });
    });
    if (!status && status.get_error().code != ErrorCode::kConflict) status.throw_if_error();
    return static_cast<bool>(status);
  }

  void read_object(const std::string& name, uint64_t offset, const ChunkSink& sink) override {
    send_request("GET", make_object_url(name), {.sink = sink, .offset = offset});
  }

  void remove_object(const std::string& name) override {
    const Status status = capture_failure([&] { send_request("DELETE", make_object_url(name), {}); });
    if (!status && status.get_error().code != ErrorCode::kNotFound) status.throw_if_error();
  }

 private:
  std::string make_object_url(const std::string& name) const {
    return bucket_url_ + "/" + urls::encode(key_prefix_ + name, urls::unreserved_chars + '/');
  }

  ObjectSizes list_prefix(const std::string& name_prefix, Duration retry_timeout) const {
    ObjectSizes objects;
    // libcurl before 8.3 signs the query as it is, so it must be sorted and encoded already.
    const std::string query = "list-type=2&prefix=" + urls::encode(key_prefix_ + name_prefix, urls::unreserved_chars);
    std::string continuation;
    do {
      const ptree response = run_with_retries(retry_timeout, [&] {
        return request_xml("GET", fmt::format("{}/?{}{}", bucket_url_, continuation, query), "ListBucketResult");
      });
      try {
        const ptree& page = response.get_child("ListBucketResult");
        for (const auto& [tag, object] : page) {
          if (tag != "Contents") continue;
          objects[object.get<std::string>("Key").substr(key_prefix_.size())] = object.get<uint64_t>("Size");
        }
        continuation.clear();
        if (page.get("IsTruncated", false)) {
          const auto token = page.get<std::string>("NextContinuationToken");
          continuation = fmt::format("continuation-token={}&", urls::encode(token, urls::unreserved_chars));
        }
      } catch (const std::exception& error) {
        throw_failure(ErrorCode::kBadRequest, "{} did not answer with an S3 listing: {}", bucket_url_, error.what());
      }
    } while (!continuation.empty());
    return objects;
  }

  void upload_in_parts(const std::string& url, uint64_t byte_count, const ChunkSource& source,
                       Duration retry_timeout) const {
    const std::string upload_id = retry_upload_request(retry_timeout, [&] {
      const ptree response = request_xml("POST", url + "?uploads=", "InitiateMultipartUploadResult", "");
      return urls::encode(response.get("InitiateMultipartUploadResult.UploadId", ""), urls::unreserved_chars);
    });
    if (upload_id.empty()) throw_failure(ErrorCode::kBadRequest, "POST {}?uploads returned no UploadId", url);
    const std::string upload_url = fmt::format("{}?uploadId={}", url, upload_id);
    absl::Cleanup abort_upload = [&] {
      std::ignore = capture_failure([&] { send_request("DELETE", upload_url, {}); });
    };
    const uint64_t part_bytes = std::max(kMinUploadPartBytes, (byte_count / kMaxUploadPartCount) + 1);
    ptree completion;
    for (uint64_t offset = 0, part_number = 1; offset < byte_count; ++part_number) {
      const std::string body = read_chunks(source, std::min(part_bytes, byte_count - offset));
      ptree& part = completion.add_child("CompleteMultipartUpload.Part", {});
      part.put("PartNumber", part_number);
      const std::string part_url = fmt::format("{}?partNumber={}&uploadId={}", url, part_number, upload_id);
      part.put("ETag",
               retry_upload_request(retry_timeout, [&] { return send_request("PUT", part_url, {.body = body}); }));
      offset += body.size();
    }
    std::ostringstream text;
    boost::property_tree::write_xml(text, completion);
    retry_upload_request(retry_timeout, [&] {
      // This request can fail after its status of 200.
      const ptree response = request_xml("POST", upload_url, "CompleteMultipartUploadResult", text.str());
      if (response.count("CompleteMultipartUploadResult") > 0) return std::string();
      throw_failure(ErrorCode::kUnreachable, "POST {} did not complete the upload: {}", upload_url,
                    response.get("Error.Code", ""));
    });
    std::move(abort_upload).Cancel();
  }

  ptree request_xml(const char* method, const std::string& url, const std::string& root_name,
                    std::optional<std::string_view> body = std::nullopt) const {
    std::string response;
    send_request(method, url, {.sink = [&](std::string_view bytes) { response += bytes; }, .body = body});
    ptree tree = parse_xml(response);
    if (tree.empty() && is_xml_prefix(response, root_name)) {
      throw_failure(ErrorCode::kUnreachable, "{} {}: the response ended after {} bytes, before the end of its {}",
                    method, url, response.size(), root_name);
    }
    return tree;
  }

  // Returns the response's ETag, if it has one.
  std::string send_request(const char* method, const std::string& url, Exchange exchange) const {
    // A handle keeps its connection open for the thread's next request.
    thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> owner(curl_easy_init(), curl_easy_cleanup);
    CURL* const handle = exchange.handle = owner.get();
    curl_slist* headers = curl_slist_append(nullptr, "x-amz-content-sha256: UNSIGNED-PAYLOAD");
    if (exchange.body)
      headers = curl_slist_append(headers, ("content-md5: " + compute_content_md5(*exchange.body)).c_str());
    if (exchange.is_exclusive) headers = curl_slist_append(headers, "if-none-match: *");
    if (!session_token_.empty())
      headers = curl_slist_append(headers, ("x-amz-security-token: " + session_token_).c_str());
    std::array<char, CURL_ERROR_SIZE> error_text{};
    const absl::Cleanup reset_handle = [&] {
      curl_easy_reset(handle);
      curl_slist_free_all(headers);
    };
    curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
    curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(handle, CURLOPT_DEFAULT_PROTOCOL, "https");
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, method);
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", region_).c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, access_key_.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, secret_key_.c_str());
    if (!ca_file_.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, ca_file_.c_str());
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
    curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kBufferBytes);
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text.data());
    curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, Exchange::receive_header_line);
    curl_easy_setopt(handle, CURLOPT_HEADERDATA, &exchange);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, Exchange::receive_bytes);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &exchange);
    // CURLOPT_RESUME_FROM would discard the body of an error.
    if (exchange.offset > 0) curl_easy_setopt(handle, CURLOPT_RANGE, fmt::format("{}-", exchange.offset).c_str());
    if (exchange.body) {
      curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
      curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(exchange.body->size()));
      curl_easy_setopt(handle, CURLOPT_READFUNCTION, Exchange::send_bytes);
      curl_easy_setopt(handle, CURLOPT_READDATA, &*exchange.body);
    }
    CURLcode code = curl_easy_perform(handle);
    // libcurl reports success if the connection ends within a header, even that of "100 Continue".
    if (code == CURLE_OK && !exchange.is_header_complete) code = CURLE_PARTIAL_FILE;
    if (exchange.exception) std::rethrow_exception(exchange.exception);
    if (const long status = exchange.get_status(); status >= 300) {
      const ptree body = parse_xml(exchange.error_body);
      const std::string s3_code = body.get("Error.Code", "");
      // Only the code tells a transient error from a final one, and an interrupted body lacks it.
      // Without a Content-Length, only the incomplete XML shows the interruption.
      const bool is_xml_cut =
          body.empty() && is_xml_prefix(exchange.error_body, "Error") && exchange.find_header("Content-Length") != "0";
      const bool is_code_lost = (code != CURLE_OK || is_xml_cut) && s3_code.empty() && status != 401 && status != 403;
      throw_failure(is_code_lost ? ErrorCode::kUnreachable : classify_error(status, s3_code),
                    "{} {}: HTTP status {} {} {}", method, url, status, s3_code, body.get("Error.Message", ""));
    }
    if (code == CURLE_OK) return exchange.find_header("ETag").value_or("");
    const bool is_misconfigured = code == CURLE_URL_MALFORMAT || code == CURLE_UNSUPPORTED_PROTOCOL ||
                                  code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE;
    throw_failure(is_misconfigured ? ErrorCode::kBadRequest : ErrorCode::kUnreachable, "{} {}: {}", method, url,
                  error_text[0] != '\0' ? error_text.data() : curl_easy_strerror(code));
  }

  std::string bucket_;
  std::string key_prefix_;
  std::string bucket_url_;
  std::string region_ = read_environment({"AWS_REGION", "AWS_DEFAULT_REGION"});
  std::string access_key_ = read_environment({"AWS_ACCESS_KEY_ID"});
  std::string secret_key_ = read_environment({"AWS_SECRET_ACCESS_KEY"});
  std::string session_token_ = read_environment({"AWS_SESSION_TOKEN"});
  std::string ca_file_ = read_environment({"AWS_CA_BUNDLE"});
};

}  // namespace

std::unique_ptr<ObjectStore> make_s3_store(const std::string& bucket, const std::string& prefix) {
  return std::make_unique<S3Store>(bucket, prefix);
}

}  // namespace wintrail
