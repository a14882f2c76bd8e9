// The parameters that the native and the Loki query endpoints share. The parsers throw
// Failure(kBadRequest) with the parameter's name. An empty parameter counts as absent.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "query/gateway/query_gateway.h"
#include "server/router.h"

namespace wintrail {

using QueryHandler = std::function<Task<HttpResponse>(QueryGateway&, HttpRequest)>;

// Adds the fields of a form in the body to the parameters.
void add_form_parameters(HttpRequest& request);

// Adds a GET route that also takes its parameters as a POST form, for queries that are too long for a URL.
void add_query_route(Routes& routes, std::string path_pattern, QueryGateway& gateway, QueryHandler handler);

// How long after a multiple of `step`, which is positive, `time_ns` is.
Duration get_step_offset(int64_t time_ns, Duration step);

class QueryParameters {
 public:
  // `request` must outlive this.
  QueryParameters(const HttpRequest& request, QueryGateway& gateway)
      : request_(request),
        now_ns_(gateway.get_runtime().get_unix_time_ns()),
        dialect_(request.path.starts_with("/loki/") ? logql::Dialect::kLoki : logql::Dialect::kNative) {}

  std::optional<std::string_view> find_text(std::string_view name) const;
  std::optional<int64_t> find_time_ns(std::string_view name) const;
  // A duration such as 1m, or a number of seconds.
  std::optional<Duration> find_duration(std::string_view name) const;
  uint32_t get_limit(std::string_view name, uint32_t default_value) const;

  std::string get_query() const;
  // `query`, which defaults to {}.
  std::string get_optional_query() const;
  // The segment of the path before its last one, as in /fields/<name>/values.
  std::string get_path_label_name() const;
  int64_t get_now_ns() const { return now_ns_; }
  // `end` defaults to now, and `start` to `since` or one hour before `end`. Under /loki, that is before now if
  // `end` is later.
  int64_t get_end_ns() const;
  int64_t get_start_ns() const;
  // From `start` up to, but not including, `end`.
  TimeRange get_time_range() const;
  // The same, for lists of labels and streams. Under /loki it includes the whole milliseconds of `start` and `end`,
  // since Grafana asks for the labels of a line with its millisecond as both.
  TimeRange get_label_time_range() const;
  // See MetricRequest::lookahead. Without `end` or `time`, it is as far as a log query reads.
  Duration get_lookahead() const;
  std::optional<bool> find_is_forward() const;
  ReadOptions get_read_options() const;
  logql::Dialect get_dialect() const { return dialect_; }

 private:
  const HttpRequest& request_;
  int64_t now_ns_;
  logql::Dialect dialect_;
};

}  // namespace wintrail
