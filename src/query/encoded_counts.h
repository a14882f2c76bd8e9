// The encoding of a SeriesTable, for caches and replies. Each series is its key and then its compact BucketLog, both
// as strings of common/encoding.h. Readers throw Failure(kCorrupt).
#pragma once

#include <span>
#include <string>

#include "query/bucket_log.h"

namespace wintrail {

inline constexpr uint64_t kDroppedBucket = UINT64_MAX;

// Appends nothing if `log` is empty.
void append_encoded_series(std::string& output, std::string_view key, std::string_view log);

// Calls visit(key, log) for each series.
template <class Visitor>
void visit_encoded_series(std::string_view encoded, Visitor visit) {
  for (columnar::ByteReader input(encoded); !input.empty();) {
    const std::string_view key = input.read_text();
    visit(key, input.read_text());
  }
}

// Returns `counts` with each bucket i moved to bucket_map[i], plus `added_counts`. Apart from kDroppedBucket, the map
// must not decrease. A payload is decoded only if it must be added to another.
std::string renumber_buckets(std::string_view counts, Accumulation accumulation, std::span<const uint64_t> bucket_map,
                             std::string_view added_counts, const CancellationFlag& is_cancelled);

// Nodes of format version 1 know only kCount. They encode a series as its key, the number of its buckets, and each
// bucket with its count.
std::string convert_counts_to_version_1(std::string_view counts);
std::string convert_counts_from_version_1(std::string_view counts);

}  // namespace wintrail
