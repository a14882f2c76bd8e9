#include "part/codec/string_list.h"

#include <array>
#include <bit>
#include <random>

namespace wintrail::columnar {
namespace {

constexpr size_t kMinSlotCount = 32;

WINTRAIL_KERNEL void intern_list(StringDictionary& dictionary, const StringList& texts, uint32_t* indexes) {
  const auto get_text = [bytes = texts.bytes.data(), offsets = texts.offsets.data()](size_t index) {
    return TaggedText{{bytes + offsets[index], offsets[index + 1] - offsets[index]}};
  };
  dictionary.intern_all(texts.size(), get_text, indexes);
}

}  // namespace

const uint32_t* get_hash_seeds() {
  alignas(64) static const auto seeds = [] {
    std::random_device device;
    std::array<uint32_t, 16> values{};
    for (uint32_t& value : values) value = device();
    return values;
  }();
  return seeds.data();
}

void StringDictionary::intern_strings(const StringList& texts, uint32_t* indexes) {
  run_kernel<intern_list>(*this, texts, indexes);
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
