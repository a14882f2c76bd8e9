// Sends the client commands' requests to a list of nodes, with failover and retries. For the event loop thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "http/http.h"
#include "runtime/async.h"
#include "runtime/event_loop.h"

namespace wintrail {

// An empty field falls back to WINTRAIL_URL, WINTRAIL_TOKEN, WINTRAIL_CA_FILE or WINTRAIL_TENANT.
struct ConnectionOptions {
  std::vector<std::string> urls;
  std::string token_file;
  std::string ca_file;
  std::string tenant;
};

struct RetryPolicy {
  // For connecting, and then for each period in which no byte moves.
  Duration attempt_timeout = 60s;
  // No attempt starts later than this after the first, except that every URL is tried once. It counts from the end of
  // the first if its connection broke or stalled, also behind a proxy, or of the first that stalled for half as long.
  Duration retry_timeout = 3s;
  // Limits retry_timeout until a node has answered, because a wrong URL is then more likely than an outage.
  Duration first_contact_timeout = 2s;
  // For an insert: sends kRetryAgeHeader once an attempt may have stored lines.
  bool sends_retry_age = false;
  // Set if another process has made such an attempt, this long ago.
  std::optional<Duration> earlier_attempt_age;
};

class ApiClient {
 public:
  // Throws Failure(kBadRequest).
  ApiClient(EventLoop& loop, const ConnectionOptions& options);

  // `request` must be safe to repeat. Yields the body of a successful response, or throws Failure, whose
  // is_outcome_unknown covers every attempt. If `parse_body` throws, the body counts as truncated on its way, as by a
  // proxy whose node has died, and the request is repeated.
  Task<std::string> send_request(HttpRequest request, RetryPolicy policy,
                                 std::function<void(const std::string&)> parse_body = {});
  bool has_remote_url() const;
  // Empty if none was named.
  const std::string& get_tenant() const { return tenant_; }

 private:
  void print_retry_warning(const Error& error);
  Task<Result<HttpResponse>> send_attempt(std::string url, HttpRequest request, Duration timeout,
                                          Duration probe_timeout);
  Task<Result<HttpResponse>> detect_stall(std::shared_ptr<const HttpProgress> progress, Duration timeout);
  Task<Result<HttpResponse>> detect_frozen_node(std::string url, std::shared_ptr<const HttpProgress> progress,
                                                Duration probe_timeout);

  EventLoop& loop_;
  std::vector<std::string> urls_;
  std::string token_;
  std::string tenant_;
  std::unique_ptr<HttpClient> http_client_;
  // The URL that has not failed most recently.
  size_t url_index_ = 0;
  bool has_reached_node_ = false;
  TimePoint next_warning_time_;
  // While set, attempts take turns, because each must reach a node's minimum rate.
  bool is_link_slow_ = false;
  Semaphore slow_link_permit_{loop_, 1};
};

}  // namespace wintrail
