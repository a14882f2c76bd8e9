#include "bench/metric_query.h"

#include <cmath>

#include "common/timestamp.h"

namespace wintrail::bench {

namespace json = boost::json;

NameValuePairs make_range_parameters(std::string query, BucketRange range) {
  return {{"query", std::move(query)},
          {"start", format_rfc3339(range.get_bucket_end_ns(range.first))},
          {"end", format_rfc3339(range.get_bucket_end_ns(range.last) + kSecondNs)},
          {"step", "60s"}};
}

std::string_view get_label(const json::value& series, std::string_view name) {
  const json::value* value = series.at("labels").as_object().if_contains(name);
  return value != nullptr ? std::string_view(value->as_string()) : std::string_view();
}

Bucket MetricQuery::get_point_bucket(const json::value& point) const {
  const int64_t time_ns =
      (std::llround(point.at(0).to_number<double>() * 1000) * (kSecondNs / 1000)) - range_.offset_ns;
  if (time_ns % kBucketNs != 0) throw std::runtime_error("a point is not on a step");
  return get_bucket(time_ns);
}

void MetricQuery::add_series_values(const json::value& series, CountsByBucket& counts) const {
  for (const json::value& point : series.at("values").as_array()) {
    counts[get_point_bucket(point)] += point.at(1).to_number<uint64_t>();
  }
}

void MetricQuery::check_count(const Comparison& count, std::string_view subject, Bucket bucket,
                              CheckResult& result) const {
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
                                 format_rfc3339(range_.get_bucket_end_ns(bucket)), count.returned, count.acknowledged,
                                 count.sent));
}

void MetricQuery::check_series(const CountsByBucket& returned, const BucketCounts& acknowledged,
                               const CountSelector& select_lower, const BucketCounts& sent,
                               const CountSelector& select_upper, std::string_view subject, CheckResult& result) const {
  std::map<Bucket, Comparison> comparisons;
  for (const auto& [bucket, count] : returned) comparisons[bucket].returned = count;
  for (const auto& [bucket, counts] : acknowledged) comparisons[bucket].acknowledged = select_lower(counts);
  for (const auto& [bucket, counts] : sent) comparisons[bucket].sent = select_upper(counts);
  for (const auto& [bucket, comparison] : comparisons) check_count(comparison, subject, bucket, result);
}

}  // namespace wintrail::bench
