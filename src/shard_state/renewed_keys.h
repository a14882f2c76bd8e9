// The batch keys that clients are still retrying. Each has its own deduplication window, which starts at its renewal,
// so it outlives the merge that drops it from its part. See journal/renewed-keys.md.
#pragma once

#include <map>

#include "common/ids.h"
#include "shard_state/expired_keys.h"

namespace wintrail {

// Keeps a checkpoint under about 3 MB.
inline constexpr size_t kMaxRenewedKeyCount = 1 << 16;
// Keeps an entry under about 6 kB, because restore-log writes over a hundred entries in one request to the store.
inline constexpr size_t kMaxRenewalKeyCount = 256;

// A block is in the deduplication window if it passes either bound.
struct KeyWindow {
  BlockNumber min_block;
  int64_t min_insert_time_ns = 0;
};

struct RenewedKey {
  // The block that holds the key's rows.
  BlockNumber block;
  // The key expires as if it were in this block, and had this insert time.
  BlockNumber renewal_block;
  int64_t renewal_time_ns = 0;
  // The block has expired in a part with deleted rows, which a retry must not store again. Only release 0.4.0 reads it.
  bool guards_deletion = false;

  bool operator==(const RenewedKey&) const = default;
  bool is_in_window(const KeyWindow& window) const {
    return renewal_block >= window.min_block || renewal_time_ns >= window.min_insert_time_ns;
  }
};

using RenewedKeys = std::map<BatchKey, RenewedKey>;

// The payload of a RenewKeys.
struct KeyRenewal {
  // The renewed keys outside it are forgotten.
  KeyWindow window;
  int64_t time_ns = 0;
  std::map<BatchKey, BlockNumber> blocks;
};

inline void apply_renewal(RenewedKeys& keys, const KeyRenewal& renewal, BlockNumber last_block,
                          const ExpiredKeys& expired_keys) {
  for (const auto& [key, block] : renewal.blocks) {
    RenewedKey& renewed = keys[key];
    const auto expired = expired_keys.find(key);
    const bool guards_deletion = (renewed.guards_deletion && renewed.block == block) ||
                                 (expired != expired_keys.end() && expired->second.block == block);
    renewed = {block, last_block, renewal.time_ns, guards_deletion};
  }
  std::erase_if(keys, [&](const auto& pair) { return !pair.second.is_in_window(renewal.window); });
}

}  // namespace wintrail
