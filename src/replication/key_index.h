// The batch keys of a shard's deduplication window, and the block that holds each. For one thread at a time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <span>

#include "common/ids.h"

namespace wintrail {

class KeyIndex {
 public:
  void add_keys(BlockNumber block, std::span<const BatchKey> keys);
  std::optional<BlockNumber> find_block(const BatchKey& key) const;
  // Removes the keys of blocks before `first_kept_block` from the next table in turn.
  void expire_some_keys(BlockNumber first_kept_block);

 private:
  // Millions of keys are split over many tables, so that no rehash or sweep stalls the event loop.
  static constexpr size_t kTableCount = 256;
  // Holds the low 32 bits of the block number, which makes a slot 16 bytes. A window is far shorter than 2^32 blocks.
  using Table = absl::flat_hash_map<BatchKey, uint32_t>;

  BlockNumber expand_block(uint32_t low_bits) const;

  std::array<Table, kTableCount> tables_;
  BlockNumber highest_block_;
  size_t next_expired_table_ = 0;
};

}  // namespace wintrail
