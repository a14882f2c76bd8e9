// Metric operators pass series to each other one at a time, so a query holds its groups and its result, but never all
// the series of an operand at all their points.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>

#include "query/cancellation.h"
#include "query/query_memory.h"
#include "query/requests.h"

namespace wintrail {

// Takes a series key and its samples, which are sorted, not empty, and may be overwritten. A key may come again.
using SeriesSink = absl::FunctionRef<void(std::string_view key, std::span<Sample> samples)>;
// Passes each series of an operand to a sink. To be called once.
using SeriesSource = absl::FunctionRef<void(SeriesSink sink)>;

struct EvaluationContext {
  uint32_t point_count = 0;
  logql::Dialect dialect = logql::Dialect::kNative;
  QueryMemory& memory;
  const CancellationFlag& is_cancelled;

  void check_cancellation() const { wintrail::check_cancellation(is_cancelled); }
};

}  // namespace wintrail
