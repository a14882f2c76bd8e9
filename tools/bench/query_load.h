#pragma once

#include "bench/load_context.h"

namespace wintrail::bench {

inline constexpr std::array kQuerySeries = {Series::kNewestLines,    Series::kNewestErrors,  Series::kLevelCounts,
                                            Series::kSubstringCount, Series::kTopErrors,     Series::kIdLookup,
                                            Series::kErrorsByHost,   Series::kStatusByRoute, Series::kCustomerLines,
                                            Series::kTopStatuses,    Series::kPercentile};
inline constexpr std::array kBasicWeights = {55, 15, 18, 8, 1, 3};
inline constexpr std::array kIncidentWeights = {33, 10, 11, 5, 3, 5, 9, 10, 6, 2, 6};
// Below the ledger's margin for expiry.
inline constexpr Duration kMaxQueryTimeout = 10s;

struct QueryLoadOptions {
  double queries_per_second = 0;
  // From the start of the run to the first query.
  Duration delay = 2s;
  // When a query is given up and its connection closed.
  Duration timeout = kMaxQueryTimeout;
  // The relative frequency of each of kQuerySeries. Missing ones are 0.
  std::vector<double> weights{kBasicWeights.begin(), kBasicWeights.end()};
  // Between scans of all services, which are sent beside the others; 0 for none.
  Duration full_scan_interval{};
  // No query repeats, and log queries take their terms and ids from sampled lines.
  bool are_queries_new = false;
  // The share of id lookups whose id no line has, as most shards of a large cluster see them.
  double absent_id_fraction = 0;
  // Zero draws one.
  uint64_t seed = 0;
};

// Sends queries at Poisson-distributed times until the schedule ends, and checks each answer.
Task<> run_query_load(LoadContext context, QueryLoadOptions options);

}  // namespace wintrail::bench
