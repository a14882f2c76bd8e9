// Metric queries on ordinary fields and parsed labels.
#include <cmath>
#include <numeric>

#include "bench/metric_query.h"
#include "bench/requests.h"
#include "common/timestamp.h"

namespace wintrail::bench {
namespace {

namespace json = boost::json;

constexpr double kQuantile = 0.99;

// Counts by a label, whose values the ledger counts in a few classes.
class GroupedCountsQuery final : public MetricQuery {
 public:
  struct Grouping {
    std::string_view label;
    size_t (*find_class)(std::string_view value);
    std::array<uint32_t, kRouteCount> LineCounts::* class_counts;
  };

  GroupedCountsQuery(const Ledger& ledger, ServiceIndex service, std::string_view log_query, Grouping grouping,
                     int64_t now_ns)
      : MetricQuery(ledger, ledger.get_last_hour()),
        service_(service),
        grouping_(grouping),
        acknowledged_(ledger.get_acknowledged_counts(service, range_, now_ns)) {
    parameters_ =
        make_range_parameters(fmt::format("sum by ({}) (count_over_time({} [1m]))", grouping.label, log_query), range_);
  }

 private:
  void check_answer(const json::value& answer, CheckResult& result) const override {
    std::array<CountsByBucket, kRouteCount> returned;
    for (const json::value& series : answer.at("series").as_array()) {
      add_series_values(series, returned.at(grouping_.find_class(get_label(series, grouping_.label))));
    }
    const BucketCounts sent = ledger_.get_sent_counts(service_, range_);
    for (size_t index = 0; index < returned.size(); ++index) {
      const auto select_count = [&](const LineCounts& counts) { return (counts.*grouping_.class_counts)[index]; };
      check_series(returned[index], acknowledged_, select_count, sent, select_count,
                   fmt::format("{} class {}", grouping_.label, index), result);
    }
  }

  ServiceIndex service_;
  Grouping grouping_;
  BucketCounts acknowledged_;
};

class PercentileQuery final : public MetricQuery {
 public:
  PercentileQuery(const Ledger& ledger, ServiceIndex service, int64_t now_ns)
      : MetricQuery(ledger, ledger.get_last_hour()), service_(service) {
    for (const auto& entry : ledger.get_acknowledged_counts(service, range_, now_ns)) acknowledged_.insert(entry);
    parameters_ = make_range_parameters(fmt::format("quantile_over_time({}, {} | unwrap duration_ms [1m]) by (service)",
                                                    kQuantile, make_request_pipeline(ledger, service)),
                                        range_);
  }

 private:
  struct Split {
    uint64_t below_count;
    uint64_t above_count;
  };

  // At the first duration of `duration_class`.
  static Split split_durations(const LineCounts& counts, size_t duration_class) {
    const auto* const middle = counts.by_duration_class.begin() + duration_class;
    return {std::reduce(counts.by_duration_class.begin(), middle), std::reduce(middle, counts.by_duration_class.end())};
  }

  static double get_rank(uint64_t value_count) { return kQuantile * (static_cast<double>(value_count) - 1); }

  // The percentile lies between the values at the two indexes around its rank. So it can be below a bound only if the
  // first of them is, with every sent line below the bound and no more than the acknowledged ones above it.
  static bool is_possible(double percentile, const LineCounts& acknowledged, const LineCounts& sent) {
    for (size_t index = 0; index < kDurationBoundsMs.size(); ++index) {
      const Split least = split_durations(acknowledged, index + 1);
      const Split most = split_durations(sent, index + 1);
      if (percentile < kDurationBoundsMs[index]
              ? most.below_count == 0 || most.below_count <= std::floor(get_rank(most.below_count + least.above_count))
              : most.above_count == 0 ||
                    least.below_count > std::ceil(get_rank(least.below_count + most.above_count))) {
        return false;
      }
    }
    return true;
  }

  void check_answer(const json::value& answer, CheckResult& result) const override {
    std::map<Bucket, LineCounts> unanswered = acknowledged_;
    const BucketCounts sent_counts = ledger_.get_sent_counts(service_, range_);
    std::map<Bucket, LineCounts> sent(sent_counts.begin(), sent_counts.end());
    for (const json::value& series : answer.at("series").as_array()) {
      for (const json::value& point : series.at("values").as_array()) {
        const Bucket bucket = get_point_bucket(point);
        const auto percentile = point.at(1).to_number<double>();
        if (ledger_.knows_all_lines() && !is_possible(percentile, unanswered[bucket], sent[bucket])) {
          result.add_problem(fmt::format("the sent lines cannot have the percentile {} at {}", percentile,
                                         format_rfc3339(range_.get_bucket_end_ns(bucket))));
        }
        unanswered.erase(bucket);
        sent.erase(bucket);
      }
    }
    for (const auto& [bucket, counts] : unanswered) {
      check_count({.acknowledged = split_durations(counts, 0).above_count}, "durations", bucket, result);
    }
  }

  ServiceIndex service_;
  std::map<Bucket, LineCounts> acknowledged_;
};

size_t find_host_class(std::string_view host) {
  return std::stoul(std::string(host.substr(host.size() - 1)), nullptr, 16) % kHostClassCount;
}

}  // namespace

std::unique_ptr<CheckedQuery> make_errors_by_host_query(const Ledger& ledger, ServiceIndex service, int64_t now_ns) {
  const std::string selector =
      fmt::format(R"({{service={}, level="error"}})", quote_string(ledger.get_service_name(service)));
  const GroupedCountsQuery::Grouping grouping{"host", find_host_class, &LineCounts::errors_by_host_class};
  return std::make_unique<GroupedCountsQuery>(ledger, service, selector, grouping, now_ns);
}

std::unique_ptr<CheckedQuery> make_status_by_route_query(const Ledger& ledger, ServiceIndex service, int64_t now_ns) {
  const GroupedCountsQuery::Grouping grouping{"route", find_route_index, &LineCounts::server_errors_by_route};
  return std::make_unique<GroupedCountsQuery>(
      ledger, service, make_request_pipeline(ledger, service) + " | status >= 500", grouping, now_ns);
}

std::unique_ptr<CheckedQuery> make_percentile_query(const Ledger& ledger, ServiceIndex service, int64_t now_ns) {
  return std::make_unique<PercentileQuery>(ledger, service, now_ns);
}

}  // namespace wintrail::bench
