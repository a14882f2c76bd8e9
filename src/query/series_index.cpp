#include "query/series_index.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace wintrail {
namespace {

constexpr size_t kMinSlotCount = 16;

uint32_t hash_key(std::string_view key) { return absl::Hash<std::string_view>()(key); }

}  // namespace

size_t SeriesIndex::find_slot(std::string_view key, uint32_t hash) const {
  const size_t mask = slots_.size() - 1;
  size_t index = hash & mask;
  while (!slots_[index].is_empty() && (slots_[index].hash != hash || get_key(slots_[index].number) != key)) {
    index = (index + 1) & mask;
  }
  return index;
}

void SeriesIndex::grow_slots() {
  std::vector<Slot> slots(std::max(kMinSlotCount, 2 * slots_.size()));
  const size_t mask = slots.size() - 1;
  for (const Slot slot : slots_) {
    if (slot.is_empty()) continue;
    size_t index = slot.hash & mask;
    while (!slots[index].is_empty()) index = (index + 1) & mask;
    slots[index] = slot;
  }
  slots_ = std::move(slots);
}

uint32_t SeriesIndex::insert_key(std::string_view key) {
  if (3 * key_ends_.size() >= 2 * slots_.size()) grow_slots();
  const uint32_t hash = hash_key(key);
  Slot& slot = slots_[find_slot(key, hash)];
  if (slot.is_empty()) {
    slot = {hash, size()};
    key_ends_.push_back(text_.append(key).size());
  }
  return slot.number;
}

std::optional<uint32_t> SeriesIndex::find_key(std::string_view key) const {
  const Slot slot = slots_.empty() ? Slot() : slots_[find_slot(key, hash_key(key))];
  return slot.is_empty() ? std::nullopt : std::optional(slot.number);
}

}  // namespace wintrail
