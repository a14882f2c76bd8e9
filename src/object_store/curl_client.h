// HTTP requests to an S3-compatible server, through libcurl and its AWS Signature Version 4. Thread-safe and blocking.
#pragma once

#include <atomic>
#include <boost/property_tree/ptree.hpp>
#include <mutex>
#include <optional>
#include <vector>

#include "object_store/credentials.h"
#include "object_store/object_store.h"

namespace wintrail {

// Returns an empty tree if `text` is not XML.
boost::property_tree::ptree parse_xml(const std::string& text);
// True if `text`, which did not parse, may be the start of a document whose root element is `root_name`.
bool is_xml_prefix(std::string_view text, const std::string& root_name);

struct CurlRequest {
  ChunkSink sink;
  // The range of the object that `sink` gets.
  uint64_t offset = 0;
  std::optional<uint64_t> byte_count;
  std::optional<std::string_view> body;
  // Fails the request with status 412 if the object exists.
  bool is_exclusive = false;
  // The request fails once no byte has moved for this long. It is checked about once a second.
  Duration stall_timeout = 60s;
};

class CurlClient {
 public:
  explicit CurlClient(std::string region);
  ~CurlClient();

  // Returns the response's ETag, if it has one. Throws Failure as an ObjectStore does.
  std::string send_request(const char* method, const std::string& url, CurlRequest request);
  void limit_send_rate(uint64_t bytes_per_second) { send_bytes_per_second_ = bytes_per_second; }
  // Of the calls of send_request with a body.
  uint64_t get_failed_write_count() const { return failed_write_count_; }
  void cancel_requests() { is_cancelled_ = true; }

 private:
  // Without `credentials`, the body is an unsigned form.
  std::string perform_request(const char* method, const std::string& url, CurlRequest request,
                              const S3Credentials* credentials);
  std::string send_form(const std::string& url, const std::string& form);
  void* acquire_handle();

  std::string region_;
  std::string ca_file_ = read_environment({"AWS_CA_BUNDLE"});
  CredentialSource credentials_{std::bind_front(&CurlClient::send_form, this)};
  // Of each request; 0 for no limit.
  uint64_t send_bytes_per_second_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<uint64_t> failed_write_count_ = 0;
  std::mutex mutex_;
  // Each keeps its connection open. The last is used first, so that its connection is the likeliest to be alive.
  std::vector<void*> idle_handles_;
};

}  // namespace wintrail
