// The batch keys of parts that expired within the deduplication window. Without them, a retry would store expired or
// deleted lines again.
#pragma once

#include <map>

#include "common/ids.h"

namespace wintrail {

// Keeps an entry under about 130 kB.
inline constexpr size_t kMaxExpiredKeyCount = 4096;
// Of the state, which every checkpoint carries. The keys of parts with deleted rows may exceed it by one entry.
inline constexpr size_t kMaxKeptKeyCount = 4 * kMaxExpiredKeyCount;

struct ExpiredKey {
  BlockNumber block;
  int64_t insert_time_ns = 0;

  bool operator==(const ExpiredKey&) const = default;
};

using ExpiredKeys = std::map<BatchKey, ExpiredKey>;

// The payload of a DropRange.
struct ExpiredKeyChange {
  // The keys with an earlier or equal insert time are forgotten.
  int64_t window_start_ns = 0;
  ExpiredKeys added_keys;
};

inline void apply_key_change(ExpiredKeys& keys, const ExpiredKeyChange& change) {
  std::erase_if(keys, [&](const auto& pair) { return pair.second.insert_time_ns <= change.window_start_ns; });
  for (const auto& [key, expired] : change.added_keys) keys[key] = expired;
}

}  // namespace wintrail
