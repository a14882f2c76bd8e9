// What the checked metric queries share: their parameters, the reading of series and the comparison of counts.
#pragma once

#include <functional>

#include "bench/checked_query.h"

namespace wintrail::bench {

using CountSelector = std::function<uint64_t(const LineCounts&)>;
using CountsByBucket = std::map<Bucket, uint64_t>;

// Evaluates `query` at the end of each bucket.
NameValuePairs make_range_parameters(std::string query, BucketRange range);
std::string_view get_label(const boost::json::value& series, std::string_view name);

class MetricQuery : public CheckedQuery {
 protected:
  MetricQuery(const Ledger& ledger, BucketRange range) : ledger_(ledger), range_(range) {}

  struct Comparison {
    uint64_t acknowledged = 0;
    uint64_t sent = 0;
    uint64_t returned = 0;
  };

  Bucket get_point_bucket(const boost::json::value& point) const;
  void add_series_values(const boost::json::value& series, CountsByBucket& counts) const;
  void check_count(const Comparison& count, std::string_view subject, Bucket bucket, CheckResult& result) const;
  void check_series(const CountsByBucket& returned, const BucketCounts& acknowledged, const CountSelector& select_lower,
                    const BucketCounts& sent, const CountSelector& select_upper, std::string_view subject,
                    CheckResult& result) const;

  const Ledger& ledger_;
  const BucketRange range_;
};

}  // namespace wintrail::bench
