#pragma once

#include "query/count_merger.h"
#include "query/metric/series_stream.h"
#include "query/sample_payload.h"

namespace wintrail {

// Evaluates the range aggregation `expression` on `results`, which are all the shards' results for `scan`. Throws
// Failure(kBadRequest) if a window holds a line with an error key.
void aggregate_windows(const logql::MetricExpression& expression, const CountScan& scan, const CountMerger& results,
                       const EvaluationContext& context, SeriesSink sink);

// Returns the result of a range or vector aggregation whose samples are in `summary`.
double get_summary_value(const SampleSummary& summary, logql::Operation operation);

}  // namespace wintrail
