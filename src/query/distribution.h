// The exact distribution of a set of samples, as each distinct value with its count. See
// journal/aggregation-at-scale.md.
//
// Logged numbers are short decimals, so an encoding starts with the least exponent e that makes every value times 10^e
// an integer, and those integers are its codes. If there is none, the codes are the sort keys. Each value in ascending
// order then takes varint(4 * x + form), where the difference of two codes is modulo 2^64:
//
//   form 0   The code is the previous one plus 1, and the count is x.
//   form 1   The code is the previous one plus x, and the count is 1.
//   form 2   The count is x, and a varint with the difference from the previous code follows.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/cancellation.h"

namespace wintrail {

struct ValueCount {
  uint64_t key = 0;  // See sort_key.h.
  uint64_t count = 0;

  bool operator==(const ValueCount&) const = default;
};

// Keys ascend without repeats, and counts are positive.
using Distribution = std::vector<ValueCount>;

Distribution count_values(std::span<const double> values);

// These throw Failure(kCancelled) soon after `is_cancelled` is set.
Distribution merge_distributions(const Distribution& left, const Distribution& right,
                                 const CancellationFlag& is_cancelled);
// `distribution` must not be empty.
std::string encode_distribution(const Distribution& distribution, const CancellationFlag& is_cancelled);
// Returns the encoding of the sum without decoding `encoded`, unless a value of `added` needs another exponent. It
// checks only what it must read.
std::optional<std::string> insert_into_distribution(std::string_view encoded, const Distribution& added,
                                                    const CancellationFlag& is_cancelled);
// The memory that decode_distribution takes.
size_t estimate_distribution_bytes(std::string_view encoded);
// Also throws Failure(kCorrupt).
Distribution decode_distribution(std::string_view encoded, const CancellationFlag& is_cancelled);

}  // namespace wintrail
