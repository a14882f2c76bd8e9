// Sends alerts to Alertmanagers, and recorded samples to a Prometheus remote-write URL. It keeps no queue, since the
// rules repeat what has failed. For the event loop thread.
#pragma once

#include <deque>
#include <set>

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
struct AlertFilter {
  // Those that ended before any delivery.
  bool includes_missed_alerts = true;
  // If set, only the alerts with these outgoing labels.
  const std::set<LabelSet>* label_sets = nullptr;
};
AlertBodies format_alert_bodies(const Rule& rule, const RuleContext& context, const RuleState& state, int64_t now_ns,
                                const AlertFilter& filter = {});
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

  // Returns a body with those firing alerts that are in `label_sets`, or with all if that is null.
  using FormatBody = std::function<std::string(const std::set<LabelSet>* label_sets)>;

  // What the last successful extension has learned about one Alertmanager.
  struct Observation {
    // Of its process, by its own clock. A change means that it has lost its alerts.
    std::optional<int64_t> start_ns;
    // The alerts that it has listed or accepted, and those that are not shown to be resolved. Absent for all alerts.
    std::optional<std::set<LabelSet>> listed_label_sets;
    std::optional<std::set<LabelSet>> expected_label_sets;
  };
  // By the Alertmanager's URL.
  using Observations = std::map<std::string, Observation>;
  struct Extension {
    std::string tenant;
    std::string alert_name;
    // The last evaluation time at which the alerts are known to have been delivered.
    int64_t delivered_ns = 0;
    // A listed alert that ends later is not extended.
    int64_t max_end_ns = 0;
    // Failed requests may be the reason that an alert is not listed.
    bool may_be_undelivered = false;
    FormatBody format_body;
    // Shared by the extensions of one state.
    std::shared_ptr<Observations> observations;
  };

  // `remote_write_url` may be empty. Throws what parse_destination_url throws.
  RuleDestinations(Runtime& runtime, HttpClient& client, const std::vector<std::string>& alertmanager_urls,
                   const std::string& remote_write_url);

  // Posts to every Alertmanager, and returns once one has accepted, so that a frozen one delays nothing. No request
  // starts after `deadline`. These yield kBadRequest if a repetition is useless.
  Task<Status> post_alerts(std::string tenant, std::string body, TimePoint deadline);
  // Like post_alerts, but gives each Alertmanager only the alerts that it lists as firing, so that none that another
  // node has resolved starts again. One that may have lost alerts also gets those that it had before, and one that
  // cannot list them gets all.
  Task<Status> extend_alerts(Extension extension, TimePoint deadline);
  Task<Status> write_samples(std::string tenant, std::string body);

  bool has_alertmanager() const { return !alertmanagers_.empty(); }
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
    std::optional<Error> error;  // A transient one if there is any.
  };

  // Yields the first success, or an error once every Alertmanager has failed.
  Task<Status> call_alertmanagers(std::function<Task<Status>(Destination&)> make_call);
  static Task<> report_outcome(Task<Status> call, std::shared_ptr<Broadcast> broadcast);
  Task<Status> post_to_alertmanager(Destination& destination, const std::string& tenant, std::string body,
                                    TimePoint deadline);
  Task<Status> extend_at_alertmanager(Destination& destination, Extension extension, TimePoint deadline);
  // Yields an empty body if the Alertmanager accepts alerts, but not `request`.
  Task<Result<std::string>> read_resource(Destination& destination, std::string tenant, HttpRequest request,
                                          TimePoint deadline);
  // Yields kBadRequest for a response whose status satisfies `is_final_status`.
  Task<Status> send_request(Destination& destination, HttpRequest request, TimePoint deadline,
                            bool (*is_final_status)(int), std::string* response_body = nullptr);

  Runtime& runtime_;
  HttpClient& client_;
  std::deque<Destination> alertmanagers_;
  std::optional<Destination> remote_write_;
  TaskScope requests_;
};

}  // namespace wintrail
