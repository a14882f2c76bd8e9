#include "shard_state/key_index.h"

#include <algorithm>
#include <utility>

namespace wintrail {

// Balances the scan of a lookup against the copy of a compaction.
size_t KeyIndex::get_max_unsorted_count(size_t sorted_count) { return 8 + (sorted_count / 64); }

void KeyIndex::add_keys(BlockNumber block, std::span<const BatchKey> keys) {
  static_assert(sizeof(Entry) == 14, "docs/limits.md states the memory of a key");
  lowest_block_ = std::min(lowest_block_, block);
  highest_block_ = std::max(highest_block_, block);
  constexpr size_t kPrefetchDistance = 8;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index + kPrefetchDistance < keys.size())
      __builtin_prefetch(std::to_address(tables_[keys[index + kPrefetchDistance].low % kTableCount].entries.end()), 1);
    const BatchKey& key = keys[index];
    auto& [entries, sorted_count] = tables_[key.low % kTableCount];
    if (entries.size() == entries.capacity()) entries.reserve(entries.size() + (entries.size() / 4) + 2);
    entries.push_back({key.high, key.middle, key.low / kTableCount, block.value % (1U << kBlockBits)});
    if (entries.size() - sorted_count == get_max_unsorted_count(sorted_count)) {
      full_table_indexes_.push_back(key.low % kTableCount);
    }
  }
}

void KeyIndex::compact_tables() {
  // The sweep frees expired keys even if few new ones arrive.
  full_table_indexes_.push_back(next_swept_table_index_++ % kTableCount);
  for (const size_t index : std::exchange(full_table_indexes_, {})) compact_table(tables_[index]);
}

void KeyIndex::compact_table(Table& table) const {
  std::vector<Entry>& entries = table.entries;
  const auto is_less = [](const Entry& left, const Entry& right) { return left.high < right.high; };
  const auto first_unsorted = entries.begin() + static_cast<ptrdiff_t>(table.sorted_count);
  std::sort(first_unsorted, entries.end(), is_less);
  std::vector<Entry> merged_entries;
  merged_entries.reserve(entries.size() + get_max_unsorted_count(entries.size()));
  // The new entries are few, so the old ones between them are copied in runs.
  auto next_sorted = entries.begin();
  for (auto unsorted = first_unsorted; unsorted != entries.end(); ++unsorted) {
    const auto run_end =
        std::find_if(next_sorted, first_unsorted, [&](const Entry& entry) { return is_less(*unsorted, entry); });
    merged_entries.insert(merged_entries.end(), std::exchange(next_sorted, run_end), run_end);
    merged_entries.push_back(*unsorted);
  }
  merged_entries.insert(merged_entries.end(), next_sorted, first_unsorted);
  if (lowest_block_ < first_kept_block_)
    std::erase_if(merged_entries, [this](const Entry& entry) { return get_block(entry) < first_kept_block_; });
  table.sorted_count = merged_entries.size();
  entries = std::move(merged_entries);
}

std::optional<BlockNumber> KeyIndex::find_block(const BatchKey& key) const {
  const auto& [entries, sorted_count] = tables_[key.low % kTableCount];
  BlockNumber block;
  const auto compare_entry = [&](const Entry& entry) {
    if (entry.high == key.high && entry.middle == key.middle && entry.low_quotient == key.low / kTableCount) {
      block = std::max(block, get_block(entry));
    }
  };
  size_t index = (uint64_t{key.high} * sorted_count) >> 32;
  while (index > 0 && entries[index - 1].high >= key.high) --index;
  for (; index < sorted_count && entries[index].high <= key.high; ++index) compare_entry(entries[index]);
  for (index = sorted_count; index < entries.size(); ++index) compare_entry(entries[index]);
  return block >= std::max(first_kept_block_, BlockNumber(1)) ? std::optional(block) : std::nullopt;
}

void KeyIndex::prefetch_key(const BatchKey& key) const {
  const auto& [entries, sorted_count] = tables_[key.low % kTableCount];
  __builtin_prefetch(entries.data() + ((uint64_t{key.high} * sorted_count) >> 32));
  __builtin_prefetch(entries.data() + sorted_count);
}

KeyFilter KeyIndex::build_filter(size_t max_key_count) const {
  const uint64_t key_count = count_keys();
  if (key_count > max_key_count) return {};
  KeyFilter filter = KeyFilter::make_empty_filter(key_count);
  for (const Table& table : tables_) {
    for (const Entry& entry : table.entries) filter.add_key({entry.high, entry.middle});
  }
  return filter;
}

uint64_t KeyIndex::count_keys() const {
  uint64_t key_count = 0;
  for (const Table& table : tables_) key_count += table.entries.size();
  return key_count;
}

uint64_t KeyIndex::count_bytes() const {
  uint64_t byte_count = sizeof *this;
  for (const Table& table : tables_) byte_count += table.entries.capacity() * sizeof(Entry);
  return byte_count;
}

}  // namespace wintrail
