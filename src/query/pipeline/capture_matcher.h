#pragma once

#include <absl/container/flat_hash_map.h>
#include <re2/re2.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace wintrail {

// Finds the groups of a regular expression. Most log lines differ from an earlier one only in their digits, so unless
// the expression tells digits apart, it reuses the offsets that it found in that line. For one thread.
class CaptureMatcher {
 public:
  // `group_count` includes the whole match.
  CaptureMatcher(std::shared_ptr<const RE2> regex, size_t group_count);

  // Returns no groups if `text` has no match. Valid until the next call.
  std::span<const re2::StringPiece> find_groups(std::string_view text);

 private:
  struct Extent {
    uint16_t offset = 0;
    uint16_t size = 0;
  };

  std::span<const re2::StringPiece> run_regex(std::string_view text);

  std::shared_ptr<const RE2> regex_;
  std::vector<re2::StringPiece> groups_;
  bool uses_cache_;
  std::string key_;
  absl::flat_hash_map<std::string, std::vector<Extent>> cache_;  // By a text whose digits are all 0.
  size_t cache_byte_count_ = 0;
  size_t hit_count_ = 0;  // Since the cache was emptied.
};

}  // namespace wintrail
