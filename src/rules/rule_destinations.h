// Sends alerts to Alertmanagers, and recorded samples to a Prometheus remote-write URL. It keeps no queue, since the
// rules repeat what has failed. For the event loop thread.
#pragma once

#include <deque>

#include "http/http.h"
#include "rules/rule_state.h"
#include "runtime/async.h"

namespace wintrail {

struct DestinationUrl {
  std::string base_url;  // Without the credentials, so it may be logged.
  std::string path;
  std::string authorization;  // The value of that header, or empty.
};

// Takes http[s]://[user:password@]host[:port][/path]. Throws Failure(kBadRequest), and never quotes `text`.
DestinationUrl parse_destination_url(std::string_view text);

// The bodies of Alertmanager's API version 2. Each is empty if it would have no alert.
struct AlertBodies {
  std::string firing;
  std::string resolved;
};
AlertBodies format_alert_bodies(const Rule& rule, const RuleContext& context, const RuleState& state, int64_t now_ns);
// Remote write 1.0, compressed.
std::string encode_write_request(const InstantVector& samples, int64_t time_ns);

struct DestinationStatistics {
  std::string url;
  uint64_t request_count = 0;
  uint64_t failure_count = 0;
};

class RuleDestinations {
 public:
  static constexpr Duration kRequestTimeout = 10s;

  // `remote_write_url` may be empty. Throws what parse_destination_url throws.
  RuleDestinations(Runtime& runtime, HttpClient& client, const std::vector<std::string>& alertmanager_urls,
                   const std::string& remote_write_url);

  // Posts to every Alertmanager, and returns once one has accepted, so that a frozen one delays nothing. No request
  // starts after `deadline`. These yield kBadRequest if a repetition is useless.
  Task<Status> post_alerts(std::string tenant, std::string body, TimePoint deadline);
  Task<Status> write_samples(std::string tenant, std::string body);

  bool has_remote_write() const { return remote_write_.has_value(); }
  std::vector<DestinationStatistics> get_statistics() const;

 private:
  struct Destination {
    Destination(Runtime& runtime, DestinationUrl destination_url);

    DestinationUrl url;
    Semaphore connections;
    DestinationStatistics statistics;
    bool is_failing = false;
  };
  struct Broadcast {
    Future<Status> outcome;
    size_t pending_count = 0;
  };

  Task<> post_to_alertmanager(Destination& destination, HttpRequest request, TimePoint deadline,
                              std::shared_ptr<Broadcast> broadcast);
  // Yields kBadRequest for a response whose status satisfies `is_final_status`.
  Task<Status> send_request(Destination& destination, HttpRequest request, TimePoint deadline,
                            bool (*is_final_status)(int));

  Runtime& runtime_;
  HttpClient& client_;
  std::deque<Destination> alertmanagers_;
  std::optional<Destination> remote_write_;
  TaskScope requests_;
};

}  // namespace wintrail
