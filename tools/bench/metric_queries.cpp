#include <algorithm>
#include <boost/json/value.hpp>
#include <numeric>

#include "bench/metric_query.h"
#include "common/timestamp.h"

namespace wintrail::bench {
namespace {

namespace json = boost::json;

constexpr size_t kTopServiceCount = 10;
// The ledger lists services roughly by traffic. Reading the lower bounds of all would delay the query.
constexpr ServiceIndex kTopCandidateCount = 256;

NameValuePairs make_instant_parameters(std::string query, BucketRange range) {
  return {{"query", std::move(query)}, {"time", format_rfc3339(range.get_bucket_end_ns(range.last))}};
}

uint64_t get_instant_value(const json::value& series) { return series.at("values").at(0).at(1).to_number<uint64_t>(); }

uint64_t sum_counts(const BucketCounts& counts, const CountSelector& select_count) {
  uint64_t total = 0;
  for (const auto& [bucket, bucket_counts] : counts) total += select_count(bucket_counts);
  return total;
}

// The least and the most lines that may have `level`, which is not kOther.
CountSelector select_certain_level(Level level) {
  return [level](const LineCounts& counts) { return counts.get_level_count(level); };
}
CountSelector select_possible_level(Level level) {
  return [level](const LineCounts& counts) {
    return counts.get_level_count(level) + counts.get_level_count(Level::kOther);
  };
}

// The excluded word is in no line, and differs for each `now_ns`.
std::string make_unseen_filters(size_t term_index, int64_t now_ns) {
  Random random(now_ns);
  return fmt::format(R"(|= {} != "{}")", quote_string(kSearchTerms[term_index]), draw_absent_word(random));
}

CountSelector select_search_term(size_t term_index) {
  return [term_index](const LineCounts& counts) { return counts.by_search_term[term_index]; };
}

class LevelCountsQuery final : public MetricQuery {
 public:
  LevelCountsQuery(const Ledger& ledger, ServiceIndex service, int64_t now_ns)
      : MetricQuery(ledger, ledger.get_last_hour()),
        service_(service),
        acknowledged_(ledger.get_acknowledged_counts(service, range_, now_ns)) {
    const std::string selector = make_service_selector(ledger.get_service_name(service));
    parameters_ = make_range_parameters(fmt::format("sum by (level) (count_over_time({}[1m]))", selector), range_);
  }

 private:
  void check_answer(const json::value& answer, CheckResult& result) const override {
    std::map<Level, CountsByBucket> by_level;
    CountsByBucket totals;
    for (const json::value& series : answer.at("series").as_array()) {
      add_series_values(series, by_level[parse_level(get_label(series, "level"))]);
      add_series_values(series, totals);
    }
    const BucketCounts sent = ledger_.get_sent_counts(service_, range_);
    check_series(totals, acknowledged_, &LineCounts::get_total, sent, &LineCounts::get_total, "all levels", result);
    CheckResult level_result;
    for (const std::string_view name : kLevelNames) {
      const Level level = parse_level(name);
      check_series(by_level[level], acknowledged_, select_certain_level(level), sent, select_possible_level(level),
                   name, level_result);
    }
    if (result.is_correct() && !level_result.is_correct()) result = level_result;
  }

  ServiceIndex service_;
  BucketCounts acknowledged_;
};

class SubstringCountQuery final : public MetricQuery {
 public:
  SubstringCountQuery(const Ledger& ledger, ServiceIndex service, size_t term_index, int64_t now_ns)
      : MetricQuery(ledger, ledger.get_last_hour()),
        service_(service),
        select_count_(select_search_term(term_index)),
        acknowledged_(sum_counts(ledger.get_acknowledged_counts(service, range_, now_ns), select_count_)) {
    const std::string selector = make_service_selector(ledger.get_service_name(service));
    parameters_ = make_instant_parameters(
        fmt::format("sum(count_over_time({} {} [1h]))", selector, make_unseen_filters(term_index, now_ns)), range_);
  }

 private:
  void check_answer(const json::value& answer, CheckResult& result) const override {
    Comparison count{.acknowledged = acknowledged_,
                     .sent = sum_counts(ledger_.get_sent_counts(service_, range_), select_count_)};
    for (const json::value& series : answer.at("series").as_array()) count.returned += get_instant_value(series);
    check_count(count, "matching lines", range_.last, result);
  }

  ServiceIndex service_;
  CountSelector select_count_;
  uint64_t acknowledged_;
};

class TopServicesQuery final : public MetricQuery {
 public:
  struct Subject {
    std::string log_query;
    CountSelector select_lower;
    CountSelector select_upper;
    // The counts of other services are 0.
    std::optional<RequestFormat> request_format;
  };

  TopServicesQuery(const Ledger& ledger, BucketRange range, Subject subject, int64_t now_ns)
      : MetricQuery(ledger, range), subject_(std::move(subject)) {
    for (ServiceIndex service = 0; service < std::min(ledger.get_service_count(), kTopCandidateCount); ++service) {
      acknowledged_[service] =
          count_lines(service, ledger.get_acknowledged_counts(service, range_, now_ns), subject_.select_lower);
    }
    parameters_ =
        make_instant_parameters(fmt::format("topk({}, sum by (service) (count_over_time({}[{}m])))", kTopServiceCount,
                                            subject_.log_query, range.last - range.first + 1),
                                range_);
  }

 private:
  void check_answer(const json::value& answer, CheckResult& result) const override {
    const json::array& all_series = answer.at("series").as_array();
    if (all_series.size() > kTopServiceCount) result.add_problem(fmt::format("{} series", all_series.size()));
    std::map<ServiceIndex, uint64_t> omitted = acknowledged_;
    std::set<std::string_view> names;
    uint64_t least_count = all_series.size() < kTopServiceCount ? 0 : UINT64_MAX;
    for (const json::value& series : all_series) {
      const std::string_view name = get_label(series, "service");
      if (!names.insert(name).second) result.add_problem(fmt::format("service {} appears twice", name));
      least_count = std::min(least_count, get_instant_value(series));
      const std::optional<ServiceIndex> service = ledger_.find_service(name);
      if (!service) continue;
      const uint64_t sent = count_lines(*service, ledger_.get_sent_counts(*service, range_), subject_.select_upper);
      check_count({omitted[*service], sent, get_instant_value(series)}, name, range_.last, result);
      omitted.erase(*service);
    }
    for (const auto& [service, count] : omitted) {
      if (count <= least_count) continue;
      result.missing_line_count += count - least_count;
      result.add_problem(fmt::format("service {} has {} acknowledged lines but ranks below a count of {}",
                                     ledger_.get_service_name(service), count, least_count));
    }
  }

  uint64_t count_lines(ServiceIndex service, const BucketCounts& counts, const CountSelector& select_count) const {
    const bool can_match = !subject_.request_format || ledger_.get_request_format(service) == subject_.request_format;
    return can_match ? sum_counts(counts, select_count) : 0;
  }

  Subject subject_;
  std::map<ServiceIndex, uint64_t> acknowledged_;
};

class AuditQuery final : public MetricQuery {
 public:
  AuditQuery(const Ledger& ledger, std::string_view selector, BucketRange range, int64_t now_ns)
      : MetricQuery(ledger, range), acknowledged_(ledger.get_service_count()) {
    for (ServiceIndex service = 0; service < acknowledged_.size(); ++service) {
      acknowledged_[service] = ledger.get_acknowledged_counts(service, range, now_ns);
    }
    parameters_ = make_range_parameters(fmt::format("sum by (service) (count_over_time({}[1m]))", selector), range);
  }

 private:
  void check_answer(const json::value& answer, CheckResult& result) const override {
    std::vector<CountsByBucket> returned(acknowledged_.size());
    for (const json::value& series : answer.at("series").as_array()) {
      const std::optional<ServiceIndex> service = ledger_.find_service(get_label(series, "service"));
      if (service && *service < returned.size()) add_series_values(series, returned[*service]);
    }
    for (ServiceIndex service = 0; service < returned.size(); ++service) {
      check_series(returned[service], acknowledged_[service], &LineCounts::get_total,
                   ledger_.get_sent_counts(service, range_), &LineCounts::get_total, ledger_.get_service_name(service),
                   result);
    }
  }

  std::vector<BucketCounts> acknowledged_;
};

}  // namespace

std::unique_ptr<CheckedQuery> make_level_counts_query(const Ledger& ledger, ServiceIndex service, int64_t now_ns) {
  return std::make_unique<LevelCountsQuery>(ledger, service, now_ns);
}

std::unique_ptr<CheckedQuery> make_substring_count_query(const Ledger& ledger, ServiceIndex service, size_t term_index,
                                                         int64_t now_ns) {
  return std::make_unique<SubstringCountQuery>(ledger, service, term_index, now_ns);
}

std::unique_ptr<CheckedQuery> make_top_errors_query(const Ledger& ledger, int64_t now_ns) {
  TopServicesQuery::Subject subject{R"({level="error"})", select_certain_level(Level::kError),
                                    select_possible_level(Level::kError)};
  return std::make_unique<TopServicesQuery>(ledger, ledger.get_last_hour(), std::move(subject), now_ns);
}

std::unique_ptr<CheckedQuery> make_top_statuses_query(const Ledger& ledger, int64_t now_ns) {
  const auto select_count = [](const LineCounts& counts) {
    return std::reduce(counts.server_errors_by_route.begin(), counts.server_errors_by_route.end());
  };
  TopServicesQuery::Subject subject{"{} | status >= 500 ", select_count, select_count, RequestFormat::kFields};
  const Bucket last = ledger.get_last_hour().last;
  return std::make_unique<TopServicesQuery>(ledger, ledger.make_range(last - 4, last), std::move(subject), now_ns);
}

std::unique_ptr<CheckedQuery> make_full_scan_query(const Ledger& ledger, size_t term_index, int64_t now_ns) {
  TopServicesQuery::Subject subject{fmt::format("{{}} {} ", make_unseen_filters(term_index, now_ns)),
                                    select_search_term(term_index), select_search_term(term_index)};
  return std::make_unique<TopServicesQuery>(ledger, ledger.get_last_hour(), std::move(subject), now_ns);
}

std::unique_ptr<CheckedQuery> make_audit_query(const Ledger& ledger, std::string_view selector, Bucket bucket,
                                               int64_t now_ns) {
  return std::make_unique<AuditQuery>(ledger, selector, ledger.make_range(bucket, bucket), now_ns);
}

}  // namespace wintrail::bench
