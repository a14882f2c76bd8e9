#include "part/codec/string_list.h"

#include <array>
#include <bit>
#include <random>

namespace wintrail::columnar {
namespace {

constexpr size_t kMinSlotCount = 32;

}  // namespace

const uint64_t* StringDictionary::get_process_seeds() {
  static const auto seeds = [] {
    std::random_device device;
    std::array<uint64_t, 4> values{};
    for (uint64_t& value : values) value = (uint64_t{device()} << 32) | device();
    return values;
  }();
  return seeds.data();
}

void StringDictionary::clear() {
  // The next contents are likely to be about as many.
  slots_.assign(std::max(kMinSlotCount, std::min(slots_.size(), std::bit_ceil(2 * kSlotsPerEntry * size()))),
                kEmptySlot);
  strings_.clear();
  tags_.clear();
}

void StringDictionary::grow_table() {
  Buffer<Slot> slots(std::max(kMinSlotCount, (slots_.size() < 8192 ? 4 : 2) * slots_.size()), kEmptySlot);
  for (const Slot& slot : slots_) {
    if (slot.index == kEmptySlot.index) continue;
    size_t slot_index = slot.hash;
    while (slots[slot_index & (slots.size() - 1)].index != kEmptySlot.index) ++slot_index;
    slots[slot_index & (slots.size() - 1)] = slot;
  }
  slots_.swap(slots);
}

}  // namespace wintrail::columnar
