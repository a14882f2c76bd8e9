// Evaluates label filters and unwrap on the open granule, once for each distinct value. The result stays at the scope
// of the columns, so a filter on recurring records or on templates touches no row.
#pragma once

#include "query/shard/open_granule.h"

namespace wintrail {

// The lesser of two is their conjunction.
enum class Verdict : uint8_t { kRejected, kUndecided, kAccepted };

// Has no scope if all rows have one verdict.
using Verdicts = EntryValues<Verdict>;

Verdicts make_uniform_verdicts(Verdict verdict);
inline bool is_uniformly(Verdicts verdicts, Verdict verdict) {
  return !verdicts.scope && verdicts.values[0] == verdict;
}

// Returns the verdicts after `filter`, given those before it.
Verdicts apply_column_filter(OpenGranule& granule, const ColumnFilter& filter, Verdicts previous);

// Returns the sample of each row that the filter `unwrap` accepts.
EntryValues<double> read_samples(OpenGranule& granule, const ColumnFilter& unwrap);

}  // namespace wintrail
