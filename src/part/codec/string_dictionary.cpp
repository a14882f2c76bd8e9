#include "part/codec/string_dictionary.h"

#include <array>
#include <bit>
#include <random>

namespace wintrail::columnar {
namespace {

constexpr size_t kMinSlotCount = 32;

}  // namespace

const StringDictionary::Seeds* StringDictionary::get_process_seeds() {
  static const Seeds seeds = [] {
    std::random_device device;
    Seeds values{};
    for (size_t window = 0; window < kBlockWindows; ++window) {
      for (size_t lane = 0; lane < sizeof(Words) / sizeof(uint32_t); lane += 2) {
        const uint64_t low = values.keys[window][lane] = device();
        const uint64_t high = values.keys[window][lane + 1] = device();
        values.empty_window_sum += window == 0 ? 0 : low * high;
      }
    }
    return values;
  }();
  return &seeds;
}

void StringDictionary::convert_hashes_to_indexes(std::span<uint32_t> values, GroupSplit& split) {
  Slot* const slots = slots_.data();
  const size_t slot_mask = slots_.size() - 1;
  const size_t initial_size = size();
  size_t new_count = 0;
  for (size_t position = 0; position < values.size(); ++position) {
    const uint32_t hash = values[position];
    size_t slot_index = hash & slot_mask;
    // One branch: the product is 0 if the slot has this hash or is empty.
    while (uint64_t{slots[slot_index].hash ^ hash} * ~slots[slot_index].index != 0) [[unlikely]] {
      slot_index = (slot_index + 1) & slot_mask;
    }
    const uint32_t stored_index = slots[slot_index].index;
    values[position] = std::min<uint32_t>(stored_index, initial_size + new_count);
    slots[slot_index] = {hash, values[position]};
    split.new_items[new_count] = position;
    split.known_items[position - new_count] = position;
    new_count += static_cast<size_t>(stored_index == kEmptySlot.index);
  }
  split.new_count = new_count;
}

// No older entry's probe sequence passes the slot of a newer one, unless the table has grown between them.
void StringDictionary::truncate_entries(size_t entry_count) {
  for (size_t index = size(); index-- > entry_count;) {
    size_t slot_index = compute_hash({strings_[index], tags_[index]});
    while (slots_[slot_index & (slots_.size() - 1)].index != index) ++slot_index;
    slots_[slot_index & (slots_.size() - 1)] = kEmptySlot;
  }
  tags_.resize(entry_count);
  strings_.offsets.resize(entry_count + 1);
  strings_.bytes.resize(strings_.offsets.back());
}

void StringDictionary::clear(size_t expected_size) {
  slots_.resize(std::max(kMinSlotCount, std::bit_ceil(kSlotsPerEntry * expected_size)));
  std::memset(slots_.data(), 0xff, slots_.size() * sizeof(Slot));
  strings_.clear();
  tags_.clear();
}

void StringDictionary::grow_table(size_t entry_count) {
  const size_t slot_count = std::bit_ceil(kSlotsPerEntry * entry_count);
  Buffer<Slot> slots(std::max(kMinSlotCount, slot_count < 16384 ? 2 * slot_count : slot_count), kEmptySlot);
  for (const Slot& slot : slots_) {
    if (slot.index == kEmptySlot.index) continue;
    size_t slot_index = slot.hash;
    while (slots[slot_index & (slots.size() - 1)].index != kEmptySlot.index) ++slot_index;
    slots[slot_index & (slots.size() - 1)] = slot;
  }
  slots_.swap(slots);
}

}  // namespace wintrail::columnar
