// Joins signatures that differ only in words that the rules of signature.h cannot tell from constants, such as names.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "query/cancellation.h"
#include "query/memory_charge.h"

namespace wintrail {

struct SignatureCount {
  std::string_view signature;
  uint64_t line_count = 0;
  uint64_t baseline_count = 0;  // Of the earlier period of a comparison.
};

struct PatternSet {
  // Signatures with kAnyWordMark for some words. No signature, of the input or not, matches two of them.
  std::vector<std::string> patterns;
  std::vector<uint32_t> pattern_indexes;  // For each signature.
};

// The signatures must be distinct. Their order affects only that of the patterns.
PatternSet cluster_signatures(std::span<const SignatureCount> signatures, MemoryCharge& charge,
                              const CancellationFlag& is_cancelled);

// Returns the text that users see, which is also an argument for Loki's filter `|>`.
std::string format_pattern(std::string_view pattern);

}  // namespace wintrail
