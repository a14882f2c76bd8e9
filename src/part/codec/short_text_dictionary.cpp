#include "part/codec/short_text_dictionary.h"

#include <bit>

namespace wintrail::columnar {

void ShortTextDictionary::resize_table(size_t entry_count) {
  slots_.resize(std::bit_ceil(kSlotsPerEntry * entry_count));
  std::memset(slots_.data(), 0xff, slots_.size() * sizeof(uint32_t));
  entries_.reserve_tail((slots_.size() / kSlotsPerEntry) - size());
  for (uint32_t index = 0; index < size(); ++index) {
    size_t slot_index = entries_[index].compute_hash(seeds_);
    while (slots_[slot_index & (slots_.size() - 1)] != kEmptySlot) ++slot_index;
    slots_[slot_index & (slots_.size() - 1)] = index;
  }
}

}  // namespace wintrail::columnar
