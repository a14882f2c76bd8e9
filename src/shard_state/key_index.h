// The newest batch keys of a shard, and the block that holds each. For one thread at a time.
//
// Keys are uniform hashes, so a sorted array finds one in a few cache lines, and needs half the memory of a hash table.
// See journal/standby-writer.md.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "shard_state/key_filter.h"

namespace wintrail {

class KeyIndex {
 public:
  // Call compact_tables afterwards, or after a series of these.
  void add_keys(BlockNumber block, std::span<const BatchKey> keys);
  // Keeps lookups fast and the memory small. Its time is proportional to the keys added since the last call.
  void compact_tables();
  // Forgets the keys of earlier blocks. compact_tables frees their memory gradually.
  void expire_keys(BlockNumber first_kept_block) { first_kept_block_ = first_kept_block; }
  // Returns the latest block with this key: a key is stored again after its first block has been dropped.
  std::optional<BlockNumber> find_block(const BatchKey& key) const;
  // Call this several lookups before the one of `key`.
  void prefetch_key(const BatchKey& key) const;
  // Returns a filter without bits if the index holds more than `max_key_count` keys.
  KeyFilter build_filter(size_t max_key_count) const;
  // Includes the expired keys that compact_tables has not freed yet.
  uint64_t count_keys() const;
  uint64_t count_bytes() const;
  // Calls visit(key, block) for each key that has not expired.
  template <class Visit>
  void visit_keys(Visit visit) const {
    for (uint32_t index = 0; index < kTableCount; ++index) {
      for (const Entry& entry : tables_[index].entries) {
        const auto low = static_cast<uint32_t>((entry.low_quotient * kTableCount) + index);
        if (const BlockNumber block = get_block(entry); block >= first_kept_block_)
          visit({entry.high, entry.middle, low}, block);
      }
    }
  }

 private:
  // Millions of keys are split over many tables, so that no compaction stalls the event loop.
  static constexpr size_t kTableCount = 1024;
  // A window is far shorter than 2^26 blocks.
  static constexpr int kBlockBits = 26;

  struct [[gnu::packed]] Entry {
    uint32_t high;
    uint32_t middle;
    uint64_t low_quotient : 22;  // The remainder selects the table.
    uint64_t block_bits : kBlockBits;
  };
  struct Table {
    // The first sorted_count are sorted by `high`.
    std::vector<Entry> entries;
    size_t sorted_count = 0;
  };

  static size_t get_max_unsorted_count(size_t sorted_count);
  BlockNumber get_block(const Entry& entry) const {
    return highest_block_ - ((highest_block_.value - entry.block_bits) % (1U << kBlockBits));
  }
  void compact_table(Table& table) const;

  std::array<Table, kTableCount> tables_;
  std::vector<size_t> full_table_indexes_;
  size_t next_swept_table_index_ = 0;
  BlockNumber first_kept_block_;
  BlockNumber lowest_block_{UINT64_MAX};
  BlockNumber highest_block_;
};

}  // namespace wintrail
