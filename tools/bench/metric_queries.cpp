#include <algorithm>
#include <boost/json/value.hpp>
#include <cmath>
#include <functional>

#include "bench/checked_query.h"
#include "common/timestamp.h"

namespace wintrail::bench {
namespace {

namespace json = boost::json;

constexpr size_t kTopServiceCount = 10;
// The ledger lists services roughly by traffic. Reading the lower bounds of all would delay the query.
constexpr ServiceIndex kTopCandidateCount = 256;

using CountSelector = std::function<uint64_t(const LineCounts&)>;
using CountsByBucket = std::map<Bucket, uint64_t>;

NameValuePairs make_range_parameters(std::string query, BucketRange range) {
  return {{"query", std::move(query)},
          {"start", format_rfc3339(range.first * kBucketNs)},
          {"end", format_rfc3339((range.last * kBucketNs) + kSecondNs)},
          {"step", "60s"}};
}

NameValuePairs make_instant_parameters(std::string query, BucketRange range) {
  return {{"query", std::move(query)}, {"time", format_rfc3339(range.last * kBucketNs)}};
}

std::string_view get_label(const json::value& series, std::string_view name) {
  const json::value* value = series.at("labels").as_object().if_contains(name);
  return value != nullptr ? std::string_view(value->as_string()) : std::string_view();
}

void add_series_values(const json::value& series, CountsByBucket& counts) {
  for (const json::value& point : series.at("values").as_array()) {
    const int64_t time_ns = std::llround(point.at(0).to_number<double>()) * kSecondNs;
    if (time_ns % kBucketNs != 0) throw std::runtime_error("a point is not on a step");
    counts[get_bucket(time_ns)] += point.at(1).to_number<uint64_t>();
  }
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

class MetricQuery : public CheckedQuery {
 protected:
  MetricQuery(const Ledger& ledger, BucketRange range) : ledger_(ledger), range_(range) {}

  struct Comparison {
    uint64_t acknowledged = 0;
    uint64_t sent = 0;
    uint64_t returned = 0;
  };

  void check_count(const Comparison& count, std::string_view subject, Bucket bucket, CheckResult& result) const {
    result.required_line_count += count.acknowledged;
    if (count.returned < count.acknowledged) {
      result.missing_line_count += count.acknowledged - count.returned;
    } else if (count.returned > count.sent && ledger_.knows_all_lines()) {
      result.excess_line_count += count.returned - count.sent;
    } else {
      return;
    }
    if (!result.is_correct()) return;
    result.add_problem(fmt::format("the count of {} at {} is {}, with {} acknowledged and {} sent", subject,
                                   format_rfc3339(bucket * kBucketNs), count.returned, count.acknowledged, count.sent));
  }

  void check_series(const CountsByBucket& returned, const BucketCounts& acknowledged, const CountSelector& select_lower,
                    const BucketCounts& sent, const CountSelector& select_upper, std::string_view subject,
                    CheckResult& result) const {
    std::map<Bucket, Comparison> comparisons;
    for (const auto& [bucket, count] : returned) comparisons[bucket].returned = count;
    for (const auto& [bucket, counts] : acknowledged) comparisons[bucket].acknowledged = select_lower(counts);
    for (const auto& [bucket, counts] : sent) comparisons[bucket].sent = select_upper(counts);
    for (const auto& [bucket, comparison] : comparisons) check_count(comparison, subject, bucket, result);
  }

  const Ledger& ledger_;
  const BucketRange range_;
};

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
        select_count_([term_index](const LineCounts& counts) { return counts.by_search_term[term_index]; }),
        acknowledged_(sum_counts(ledger.get_acknowledged_counts(service, range_, now_ns), select_count_)) {
    const std::string selector = make_service_selector(ledger.get_service_name(service));
    parameters_ = make_instant_parameters(fmt::format("sum(count_over_time({} # {}\n|= {} [1h]))", selector, now_ns,
                                                      quote_string(kSearchTerms[term_index])),
                                          range_);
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

class TopErrorsQuery final : public MetricQuery {
 public:
  TopErrorsQuery(const Ledger& ledger, int64_t now_ns) : MetricQuery(ledger, ledger.get_last_hour()) {
    for (ServiceIndex service = 0; service < std::min(ledger.get_service_count(), kTopCandidateCount); ++service) {
      acknowledged_[service] =
          sum_counts(ledger.get_acknowledged_counts(service, range_, now_ns), select_certain_level(Level::kError));
    }
    parameters_ = make_instant_parameters(
        fmt::format(R"(topk({}, sum by (service) (count_over_time({{level="error"}}[1h]))))", kTopServiceCount),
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
      const uint64_t sent = sum_counts(ledger_.get_sent_counts(*service, range_), select_possible_level(Level::kError));
      check_count({omitted[*service], sent, get_instant_value(series)}, name, range_.last, result);
      omitted.erase(*service);
    }
    for (const auto& [service, count] : omitted) {
      if (count <= least_count) continue;
      result.missing_line_count += count - least_count;
      result.add_problem(fmt::format("service {} has {} acknowledged errors but ranks below a count of {}",
                                     ledger_.get_service_name(service), count, least_count));
    }
  }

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
  return std::make_unique<TopErrorsQuery>(ledger, now_ns);
}

std::unique_ptr<CheckedQuery> make_audit_query(const Ledger& ledger, std::string_view selector, Bucket bucket,
                                               int64_t now_ns) {
  return std::make_unique<AuditQuery>(ledger, selector, BucketRange{bucket, bucket}, now_ns);
}

}  // namespace wintrail::bench
