// Works on results of SeriesTable::encode_counts. A cell is decoded only if it must be added to another.
#pragma once

#include <span>
#include <string>

#include "query/messages.h"

namespace wintrail {

inline constexpr uint64_t kDroppedBucket = UINT64_MAX;

// Returns `counts` with each bucket i moved to bucket_map[i], plus `added_counts`. Apart from kDroppedBucket, the map
// must not decrease.
std::string renumber_buckets(std::string_view counts, Accumulation accumulation, std::span<const uint64_t> bucket_map,
                             std::string_view added_counts = {});

}  // namespace wintrail
