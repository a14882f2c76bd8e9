// An S3-compatible store.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <boost/property_tree/xml_parser.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <sstream>

#include "object_store/curl_client.h"
#include "object_store/retry.h"

namespace wintrail {
namespace {

namespace urls = boost::urls;
using boost::property_tree::ptree;

// A request's body is held in memory, because its digest precedes it. A larger object takes a multipart upload.
constexpr uint64_t kMinUploadPartBytes = uint64_t{64} << 20;
constexpr uint64_t kMaxUploadPartCount = 10'000;
std::string read_region() {
  const std::string region = read_environment({"AWS_REGION", "AWS_DEFAULT_REGION"});
  return region.empty() ? "us-east-1" : region;
}

bool is_archive_class(std::string_view storage_class) {
  return storage_class == "GLACIER" || storage_class == "DEEP_ARCHIVE";
}

std::string read_chunks(const ChunkSource& source, uint64_t min_byte_count, std::string bytes = "") {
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

class S3Store final : public ObjectStore {
 public:
  S3Store(const std::string& bucket, const std::string& prefix)
      : bucket_(bucket), key_prefix_(prefix.empty() ? "" : prefix + "/") {
    std::string endpoint = read_environment({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
    while (endpoint.ends_with('/')) endpoint.pop_back();
    if (!endpoint.empty()) {
      bucket_url_ = fmt::format("{}/{}", endpoint, bucket);
    } else if (bucket.find('.') != std::string::npos) {  // The wildcard certificate does not cover such a host name.
      bucket_url_ = fmt::format("https://s3.{}.{}/{}", region_, get_aws_domain(region_), bucket);
    } else {
      bucket_url_ = fmt::format("https://{}.s3.{}.{}", bucket, region_, get_aws_domain(region_));
    }
  }

  std::string get_location() const override {
    const std::string location = fmt::format("s3://{}/{}", bucket_, key_prefix_);
    return location.substr(0, location.size() - 1);
  }

  ObjectSizes list_objects(const std::string& directory, Duration retry_timeout) override {
    return list_prefix(directory + "/", retry_timeout);
  }

  ObjectSizes list_unarchived_objects(const std::string& directory, Duration retry_timeout) override {
    return list_prefix(directory + "/", retry_timeout, /*includes_archived=*/false);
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
    retry_upload_request(retry_timeout,
                         [&] { return client_.send_request("PUT", make_object_url(name), {.body = body}); });
  }

  bool create_object(const std::string& name, std::string_view bytes, Duration retry_timeout) override {
    const Status status = capture_failure([&] {
      retry_upload_request(retry_timeout, [&] {
        return client_.send_request("PUT", make_object_url(name), {.body = bytes, .is_exclusive = true});
      });
    });
    if (!status && status.get_error().code != ErrorCode::kConflict) status.throw_if_error();
    return static_cast<bool>(status);
  }

  void read_object(const std::string& name, uint64_t offset, const ChunkSink& sink) override {
    client_.send_request("GET", make_object_url(name), {.sink = sink, .offset = offset});
  }

  std::string read_range(const std::string& name, uint64_t offset, uint64_t byte_count,
                         Duration stall_timeout) override {
    std::string bytes;
    bytes.reserve(byte_count);
    const std::string url = make_object_url(name);
    client_.send_request("GET", url,
                         {.sink = [&](std::string_view chunk) { bytes += chunk; },
                          .offset = offset,
                          .byte_count = byte_count,
                          .stall_timeout = stall_timeout});
    if (bytes.size() == byte_count) return bytes;
    throw_failure(ErrorCode::kUnreachable, "GET {}: the response ended after {} of {} bytes", url, bytes.size(),
                  byte_count);
  }

  void abort_writes(const std::string& name) override {
    const std::string key = key_prefix_ + name;
    const std::string url =
        fmt::format("{}/?prefix={}&uploads=", bucket_url_, urls::encode(key, urls::unreserved_chars));
    const ptree response = request_xml("GET", url, "ListMultipartUploadsResult");
    const ptree no_uploads;
    for (const auto& [tag, upload] : response.get_child("ListMultipartUploadsResult", no_uploads)) {
      const std::string upload_id = urls::encode(upload.get("UploadId", ""), urls::unreserved_chars);
      // Without an id, the request would delete the object.
      if (tag == "Upload" && upload.get("Key", "") == key && !upload_id.empty())
        send_delete(fmt::format("{}?uploadId={}", make_object_url(name), upload_id));
    }
  }

  uint64_t get_failed_write_count() const override { return client_.get_failed_write_count(); }
  void limit_write_rate(uint64_t bytes_per_second) override { client_.limit_send_rate(bytes_per_second); }
  void cancel_requests() override { client_.cancel_requests(); }

  void remove_object(const std::string& name) override { send_delete(make_object_url(name)); }

 private:
  void send_delete(const std::string& url) const {
    const Status status = capture_failure([&] { client_.send_request("DELETE", url, {}); });
    if (!status && status.get_error().code != ErrorCode::kNotFound) status.throw_if_error();
  }

  std::string make_object_url(const std::string& name) const {
    return bucket_url_ + "/" + urls::encode(key_prefix_ + name, urls::unreserved_chars + '/');
  }

  ObjectSizes list_prefix(const std::string& name_prefix, Duration retry_timeout, bool includes_archived = true) const {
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
          if (tag != "Contents" || (!includes_archived && is_archive_class(object.get("StorageClass", "")))) continue;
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
      std::ignore = capture_failure([&] { client_.send_request("DELETE", upload_url, {.stall_timeout = 10s}); });
    };
    const uint64_t part_bytes = std::max(kMinUploadPartBytes, (byte_count / kMaxUploadPartCount) + 1);
    ptree completion;
    std::string buffer;
    for (uint64_t offset = 0, part_number = 1; offset < byte_count; ++part_number) {
      buffer = read_chunks(source, std::min(part_bytes, byte_count - offset), std::move(buffer));
      // Cloudflare R2 requires one size of all parts but the last.
      const std::string_view body = std::string_view(buffer).substr(0, part_bytes);
      ptree& part = completion.add_child("CompleteMultipartUpload.Part", {});
      part.put("PartNumber", part_number);
      const std::string part_url = fmt::format("{}?partNumber={}&uploadId={}", url, part_number, upload_id);
      part.put("ETag", retry_upload_request(retry_timeout,
                                            [&] { return client_.send_request("PUT", part_url, {.body = body}); }));
      offset += body.size();
      buffer.erase(0, body.size());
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
    client_.send_request(method, url, {.sink = [&](std::string_view bytes) { response += bytes; }, .body = body});
    ptree tree = parse_xml(response);
    if (tree.empty() && is_xml_prefix(response, root_name)) {
      throw_failure(ErrorCode::kUnreachable, "{} {}: the response ended after {} bytes, before the end of its {}",
                    method, url, response.size(), root_name);
    }
    return tree;
  }

  std::string bucket_;
  std::string key_prefix_;
  std::string bucket_url_;
  std::string region_ = read_region();
  mutable CurlClient client_{region_};
};

}  // namespace

std::string_view get_aws_domain(std::string_view region) {
  static constexpr std::pair<std::string_view, std::string_view> kDomainsByPrefix[] = {
      {"cn-", "amazonaws.com.cn"},   {"eusc-", "amazonaws.eu"},      {"us-iso-", "c2s.ic.gov"},
      {"us-isob-", "sc2s.sgov.gov"}, {"eu-isoe-", "cloud.adc-e.uk"}, {"us-isof-", "csp.hci.ic.gov"}};
  for (const auto& [prefix, domain] : kDomainsByPrefix) {
    if (region.starts_with(prefix)) return domain;
  }
  return "amazonaws.com";
}

std::unique_ptr<ObjectStore> make_s3_store(const std::string& bucket, const std::string& prefix) {
  return std::make_unique<S3Store>(bucket, prefix);
}

}  // namespace wintrail
