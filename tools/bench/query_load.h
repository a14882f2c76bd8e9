#pragma once

#include "bench/load_context.h"

namespace wintrail::bench {

inline constexpr std::array kQuerySeries = {Series::kNewestLines,    Series::kNewestErrors, Series::kLevelCounts,
                                            Series::kSubstringCount, Series::kTopErrors,    Series::kIdLookup};

struct QueryLoadOptions {
  double queries_per_second = 0;
  // From the start of the run to the first query.
  Duration delay = 2s;
  // The relative frequency of each of kQuerySeries.
  std::vector<double> weights = {55, 15, 18, 8, 1, 3};
};

// Sends queries at Poisson-distributed times until the schedule ends, and checks each answer.
Task<> run_query_load(LoadContext context, QueryLoadOptions options);

}  // namespace wintrail::bench
