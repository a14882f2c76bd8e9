#pragma once

#include "common/result.h"

namespace wintrail {

// Logs can have a signature for each line, so a count of signatures ends long before it exhausts the query's memory.
inline constexpr uint64_t kMaxSignatureSeriesCount = 250'000;

inline void check_signature_series_count(uint64_t series_count) {
  if (series_count <= kMaxSignatureSeriesCount) return;
  throw_failure(ErrorCode::kLimitExceeded, "a query with signatures has more than {} series", kMaxSignatureSeriesCount);
}

}  // namespace wintrail
