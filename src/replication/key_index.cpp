#include "replication/key_index.h"

#include <algorithm>

namespace wintrail {

void KeyIndex::add_keys(BlockNumber block, std::span<const BatchKey> keys) {
  highest_block_ = std::max(highest_block_, block);
  for (const BatchKey& key : keys) {
    const auto [slot, is_new] = tables_[key.low % kTableCount].try_emplace(key, static_cast<uint32_t>(block.value));
    // A key is stored again after its first block expired; the later block is the one that counts.
    if (!is_new && expand_block(slot->second) < block) slot->second = static_cast<uint32_t>(block.value);
  }
}

std::optional<BlockNumber> KeyIndex::find_block(const BatchKey& key) const {
  const Table& table = tables_[key.low % kTableCount];
  const auto slot = table.find(key);
  return slot == table.end() ? std::nullopt : std::optional(expand_block(slot->second));
}

void KeyIndex::expire_some_keys(BlockNumber first_kept_block) {
  absl::erase_if(tables_[next_expired_table_++ % kTableCount],
                 [&](const auto& slot) { return expand_block(slot.second) < first_kept_block; });
}

BlockNumber KeyIndex::expand_block(uint32_t low_bits) const {
  return highest_block_ - (static_cast<uint32_t>(highest_block_.value) - low_bits);
}

}  // namespace wintrail
