// The encoding of a SeriesTable, for caches and replies. Each series is its key and then its compact BucketLog, both
// as strings of common/encoding.h. Series ascend by the low 32 bits of the XXH3 hash of their keys, so encodings merge
// in one sequential pass, without a hash table. Readers throw Failure(kCorrupt), and Failure(kCancelled) soon after
// `is_cancelled` is set.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "query/bucket_log.h"

namespace wintrail {

inline constexpr uint64_t kDroppedBucket = UINT64_MAX;

// Appends nothing if `log` is empty.
void append_encoded_series(std::string& output, std::string_view key, std::string_view log);

// Sorts what append_encoded_series has appended in any order.
std::string sort_encoded_series(std::string encoded, const CancellationFlag& is_cancelled);

// Calls visit(key, log) for each series.
template <class Visitor>
void visit_encoded_series(std::string_view encoded, Visitor visit) {
  for (columnar::ByteReader input(encoded); !input.empty();) {
    const std::string_view key = input.read_text();
    visit(key, input.read_text());
  }
}

// Takes the entries of one series, sorted by bucket. Those of one bucket are in the order of their encodings.
using SeriesVisitor = absl::FunctionRef<void(std::string_view key, std::span<const BucketEntry> entries)>;

// Visits each series of `encodings` once, in an order that depends only on the keys.
void visit_merged_series(std::span<const std::string_view> encodings, Accumulation accumulation,
                         const CancellationFlag& is_cancelled, SeriesVisitor visit);
std::string merge_encodings(std::span<const std::string_view> encodings, Accumulation accumulation,
                            const CancellationFlag& is_cancelled);

// Returns `counts` with each bucket i moved to bucket_map[i], plus `added_counts`. Apart from kDroppedBucket, the map
// must not decrease. A payload is decoded only if it must be added to another.
std::string renumber_buckets(std::string_view counts, Accumulation accumulation, std::span<const uint64_t> bucket_map,
                             std::string_view added_counts, const CancellationFlag& is_cancelled);

}  // namespace wintrail
