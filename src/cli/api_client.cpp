#include "cli/api_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <fstream>

#include "cli/terminal.h"
#include "http/http_client.h"
#include "ingest/insert_request.h"
#include "server/addresses.h"
#include "server/responses.h"

namespace wintrail {
namespace {

constexpr std::string_view kDefaultUrl = "http://127.0.0.1:3100";
// Above the 20 s for which an overloaded node of an earlier release pauses an upload, and below the 30 s after which a
// node refuses a slow one.
constexpr Duration kMinSlowSendTime = 25s;
constexpr Duration kMaxFastSendTime = 2s;

Duration get_send_time(const HttpProgress& progress) { return progress.last_send_time - progress.start_time; }

// Returns when a request has been silent for `timeout`. A tunnel can still hold what it took slowly to accept, so the
// silence may also last as long as the sending did.
TimePoint get_stall_time(const HttpProgress& progress, Duration timeout) {
  if (progress.start_time == kNoDeadline) return kNoDeadline;
  return std::max(progress.last_send_time + get_send_time(progress), progress.last_receive_time) + timeout;
}

// Tells a node how long ago the first attempt started that may have stored lines.
class RetryAge {
 public:
  explicit RetryAge(const RetryPolicy& policy) : is_sent_(policy.sends_retry_age) {
    if (policy.earlier_attempt_age) first_attempt_time_ = get_boot_time() - *policy.earlier_attempt_age;
  }

  HttpRequest start_attempt(HttpRequest request) {
    attempt_time_ = get_boot_time();
    if (!is_sent_ || !first_attempt_time_) return request;
    const auto age = std::chrono::ceil<std::chrono::seconds>(attempt_time_ - *first_attempt_time_);
    request.headers.emplace_back(absl::AsciiStrToLower(std::string(kRetryAgeHeader)), fmt::to_string(age.count()));
    return request;
  }
  void record_failure(const Error& error) {
    if (error.is_outcome_unknown && !first_attempt_time_) first_attempt_time_ = attempt_time_;
  }

 private:
  // Unlike the event loop's clock, it runs while the machine is suspended.
  static Duration get_boot_time() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  bool is_sent_;
  Duration attempt_time_{};
  std::optional<Duration> first_attempt_time_;
};

std::string get_environment_variable(const char* name, std::string_view default_value = "") {
  const char* value = std::getenv(name);
  return std::string(value != nullptr && *value != '\0' ? value : default_value);
}

std::string load_token(const std::string& token_file) {
  std::string token = get_environment_variable("WINTRAIL_TOKEN");
  if (!token_file.empty() && !std::getline(std::ifstream(token_file) >> std::ws, token, '\0')) {
    throw_failure(ErrorCode::kBadRequest, "cannot read a token from {}", token_file);
  }
  absl::StripAsciiWhitespace(&token);
  if (std::ranges::any_of(token, absl::ascii_iscntrl)) {
    throw_failure(ErrorCode::kBadRequest, "the token must be one line that holds only the secret");
  }
  return token;
}

std::string normalize_url(std::string url, bool prefers_tls, bool has_token) {
  if (url.find('@') != std::string::npos) {
    throw_failure(ErrorCode::kBadRequest, "a URL must not contain credentials; use WINTRAIL_TOKEN or --token-file");
  }
  if (url.find("://") == std::string::npos) url.insert(0, prefers_tls ? "https://" : "http://");
  while (url.ends_with('/')) url.pop_back();
  const BaseUrl base = parse_base_url(url);
  if (has_token && !base.is_https && !is_loopback_host(base.address.host)) {
    throw_failure(ErrorCode::kBadRequest, "refusing to send a token unencrypted to {}; use https://", url);
  }
  return url;
}

}  // namespace

ApiClient::ApiClient(EventLoop& loop, const ConnectionOptions& options)
    : loop_(loop),
      token_(load_token(options.token_file)),
      tenant_(options.tenant.empty() ? get_environment_variable("WINTRAIL_TENANT") : options.tenant) {
  if (tenant_.empty() && std::getenv("WINTRAIL_TENANT") != nullptr)
    throw_failure(ErrorCode::kBadRequest, "WINTRAIL_TENANT is empty; the default tenant is named default");
  if (std::ranges::any_of(tenant_, absl::ascii_iscntrl))
    throw_failure(ErrorCode::kBadRequest, "the tenant must not hold a control character");
  const std::string ca_file = options.ca_file.empty() ? get_environment_variable("WINTRAIL_CA_FILE") : options.ca_file;
  const std::string default_urls = get_environment_variable("WINTRAIL_URL", kDefaultUrl);
  for (const std::string& list : options.urls.empty() ? std::vector{default_urls} : options.urls) {
    for (const absl::string_view url : absl::StrSplit(list, absl::ByAnyChar(", \t\r\n"), absl::SkipEmpty())) {
      urls_.push_back(normalize_url(std::string(url), !ca_file.empty(), !token_.empty()));
    }
  }
  if (urls_.empty()) throw_failure(ErrorCode::kBadRequest, "the list of URLs is empty");
  http_client_ =
      make_http_client(loop, {.tls = ca_file.empty() ? nullptr : make_client_tls_context({.ca_file = ca_file})});
}

bool ApiClient::has_remote_url() const { return !std::ranges::all_of(urls_, is_loopback_host, extract_host); }

Task<std::string> ApiClient::send_request(HttpRequest request, RetryPolicy policy,
                                          std::function<void(const std::string&)> parse_body) {
  if (!token_.empty()) request.headers.emplace_back("authorization", "Bearer " + token_);
  if (!tenant_.empty()) request.headers.emplace_back("x-scope-orgid", tenant_);
  TimePoint start_time = loop_.get_time();
  bool is_outcome_unknown = false;
  bool has_stalled = false;
  // A node's refusal names the cause, so another URL's connection error in the same round must not replace it.
  std::optional<Error> refusal;
  RetryAge retry_age(policy);
  for (size_t attempt = 0;; ++attempt) {
    Semaphore::Permit permit;
    if (is_link_slow_) {
      const TimePoint wait_start_time = loop_.get_time();
      permit = co_await slow_link_permit_.acquire_permit();
      start_time += loop_.get_time() - wait_start_time;
      if (!is_link_slow_) permit.reset();
    }
    const size_t url_index = url_index_;
    const std::string& url = urls_[url_index];
    const auto round = static_cast<int64_t>(attempt / urls_.size());
    request.progress = std::make_shared<HttpProgress>();
    const TimePoint attempt_start_time = loop_.get_time();
    Result<HttpResponse> response =
        co_await send_attempt(url, retry_age.start_attempt(request), policy.attempt_timeout, (round + 1) * 1s);
    permit.reset();
    has_reached_node_ |= static_cast<bool>(response);
    const Duration send_time = get_send_time(*request.progress);
    if (response && response->status / 100 == 2) {
      is_link_slow_ &= send_time > kMaxFastSendTime;
      try {
        if (parse_body) parse_body(response->body);
        co_return std::move(response->body);
      } catch (const std::exception& exception) {
        response = Error{ErrorCode::kTimeout, fmt::format("incomplete response: {}", exception.what()),
                         /*is_outcome_unknown=*/true};
      }
    }

    Error error = response ? parse_error_response(*response) : response.get_error();
    retry_age.record_failure(error);
    is_link_slow_ |= send_time >= kMinSlowSendTime;
    // A proxy turns a stalled or broken connection into a late 502 or 504.
    const bool is_broken = response ? response->status == 502 || response->status == 504 : error.is_outcome_unknown;
    if ((is_broken || send_time >= kMinSlowSendTime) && !has_stalled) {
      has_stalled = loop_.get_time() - attempt_start_time >= policy.retry_timeout / 2;
      if (attempt == 0 || has_stalled) start_time = loop_.get_time();
    }
    error.is_outcome_unknown = is_outcome_unknown |= error.is_outcome_unknown;
    // Every node would answer the same, and the quota ends each refusal, so the wait does not count as an outage.
    if (error.code == ErrorCode::kQuotaExceeded && policy.retry_timeout > 0s) {
      print_retry_warning(error);
      co_await sleep_for(
          loop_, std::chrono::seconds(std::max(error.retry_after_seconds, 1U)) + (loop_.draw_random() % 100) * 1ms);
      start_time = loop_.get_time();
      continue;
    }
    if (get_http_status(error.code) != 503) throw Failure(error);
    error.message = fmt::format("{}: {} ({})", url, error.message, get_error_name(error.code));
    if (url_index_ == url_index) url_index_ = (url_index + 1) % urls_.size();
    if (response) refusal = error;
    if ((attempt + 1) % urls_.size() != 0) continue;

    error = std::exchange(refusal, std::nullopt).value_or(error);
    error.is_outcome_unknown = is_outcome_unknown;
    const Duration elapsed = loop_.get_time() - start_time;
    if (!has_reached_node_ && elapsed >= std::min(policy.first_contact_timeout, policy.retry_timeout)) {
      error.message += "\nNo node answered. Check --url or WINTRAIL_URL, and that the cluster is running.";
      throw Failure(error);
    }
    if (elapsed >= policy.retry_timeout) throw Failure(error);
    if (elapsed >= 3s) print_retry_warning(error);
    co_await sleep_for(loop_, std::min<Duration>((round + 1) * 100ms, 1s) + (loop_.draw_random() % 100) * 1ms);
  }
}

void ApiClient::print_retry_warning(const Error& error) {
  if (loop_.get_time() < next_warning_time_) return;
  print_diagnostic("retrying: " + error.message);
  next_warning_time_ = loop_.get_time() + 10s;
}

Task<Result<HttpResponse>> ApiClient::send_attempt(std::string url, HttpRequest request, Duration timeout,
                                                   Duration probe_timeout) {
  const std::shared_ptr<const HttpProgress> progress = request.progress;
  TaskGroup<Result<HttpResponse>> race(loop_);
  race.spawn_task(http_client_->send_request(url, std::move(request), timeout));
  race.spawn_task(detect_stall(progress, timeout));
  if (urls_.size() > 1) race.spawn_task(detect_frozen_node(url, progress, probe_timeout));
  co_return *co_await race.wait_for_result();
}

Task<Result<HttpResponse>> ApiClient::detect_stall(std::shared_ptr<const HttpProgress> progress, Duration timeout) {
  while (loop_.get_time() < get_stall_time(*progress, timeout)) {
    co_await sleep_until(loop_, std::min(get_stall_time(*progress, timeout), loop_.get_time() + timeout));
  }
  co_return Error{ErrorCode::kTimeout, fmt::format("no response for {:.0f} s", convert_to_seconds(timeout)),
                  /*is_outcome_unknown=*/true};
}

// Tells a frozen node from a slow request, so that failover need not wait for the attempt's timeout. A refused
// connection does not count, because a node that is shutting down still finishes its requests. Nor does a probe that
// the request's own bytes have kept off a slow link.
Task<Result<HttpResponse>> ApiClient::detect_frozen_node(std::string url, std::shared_ptr<const HttpProgress> progress,
                                                         Duration probe_timeout) {
  for (;;) {
    co_await sleep_for(loop_, 1500ms);
    const TimePoint deadline = loop_.get_time() + probe_timeout;
    const auto response = co_await http_client_->send_request(url, {.method = "GET", .path = "/ready"}, probe_timeout);
    const bool is_stalled =
        progress->start_time == kNoDeadline || loop_.get_time() >= get_stall_time(*progress, probe_timeout);
    if (!response && loop_.get_time() >= deadline && is_stalled) {
      co_return Error{ErrorCode::kTimeout, "the node stopped answering", /*is_outcome_unknown=*/true};
    }
  }
}

}  // namespace wintrail
