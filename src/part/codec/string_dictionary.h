#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/string_list.h"

namespace wintrail::columnar {

struct TaggedText {
  std::string_view text;
  uint32_t tag = 0;
};

// Assigns indexes to distinct (tag, text) pairs in order of first use. Texts must be padded. The hash function has a
// random seed against flooding; no result depends on it.
class StringDictionary {
 public:
  size_t size() const { return tags_.size(); }
  const StringList& get_strings() const { return strings_; }
  std::span<const uint32_t> get_tags() const { return tags_; }

  // A new pair gets the index size().
  [[gnu::always_inline]] uint32_t intern(std::string_view text, uint32_t tag = 0) {
    reserve_slots(1);
    const uint32_t hash = compute_hash({text, tag});
    const size_t slot_mask = slots_.size() - 1;
    for (size_t slot_index = hash;; ++slot_index) {
      Slot& slot = slots_[slot_index & slot_mask];
      if (slot.index == kEmptySlot.index) {
        const auto index = static_cast<uint32_t>(size());
        slot = {hash, index};
        tags_.push_back(tag);
        strings_.push_back(text);
        return index;
      }
      if (slot.hash == hash && tags_[slot.index] == tag && are_padded_texts_equal(strings_[slot.index], text)) {
        return slot.index;
      }
    }
  }

  // Sets indexes[i] to the index of get_text(i), which returns a TaggedText.
  template <class GetText>
  [[gnu::always_inline]] void intern_all(size_t count, GetText get_text, uint32_t* indexes) {
    for (size_t first = 0; first < count; first += kGroupSize) {
      const size_t group_size = std::min(count - first, kGroupSize);
      const auto get_item = [=](size_t index) { return get_text(first + index); };
      if (group_size >= kMinGroupSize && try_intern_group(group_size, get_item, indexes + first)) continue;
      for (size_t index = 0; index < group_size; ++index) {
        indexes[first + index] = intern(get_item(index).text, get_item(index).tag);
      }
    }
  }

  [[gnu::always_inline]] uint32_t compute_hash(TaggedText item) const {
    return item.text.size() <= sizeof(Words) ? compute_hash<1>(*seeds_, item)
                                             : compute_hash<kBlockWindows>(*seeds_, item);
  }

  // Sizes the table for about as many entries as it has now.
  void clear() { clear(size()); }
  void clear(size_t expected_size);

 private:
  // Texts are handled in windows of 32 bytes. A block of windows takes no branch that depends on the text's size.
  using Words = uint32_t __attribute__((ext_vector_type(8)));
  using Pairs = uint64_t __attribute__((ext_vector_type(4)));
  static constexpr size_t kBlockWindows = 4;
  static constexpr size_t kBlockBytes = kBlockWindows * sizeof(Words);

  struct Seeds {
    std::array<Words, kBlockWindows> keys;
    // What the windows after the first add to a hash if they are empty.
    uint64_t empty_window_sum;
  };
  struct Slot {
    uint32_t hash;
    uint32_t index;
  };
  static constexpr Slot kEmptySlot{UINT32_MAX, UINT32_MAX};
  static constexpr size_t kSlotsPerEntry = 4;
  static constexpr size_t kGroupSize = 128;
  static constexpr size_t kMinGroupSize = 8;
  alignas(64) static constexpr auto kByteMasks = [] {
    std::array<uint8_t, 2 * kBlockBytes> masks{};
    std::fill_n(masks.begin(), kBlockBytes, 0xff);
    return masks;
  }();

  // Calls visit(window index, offset, mask) for the first kWindowCount windows of a padded text of `size` bytes. The
  // mask clears the bytes after the text. A window that would pass the padding gets an earlier offset.
  template <size_t kWindowCount, class Visit>
  [[gnu::always_inline]] static void visit_windows(size_t size, Visit visit) {
    const uint8_t* const masks = &kByteMasks[kBlockBytes] - (kWindowCount == 1 ? size : std::min(size, kBlockBytes));
    const size_t second_half = std::min(size, kPaddingBytes);
#pragma unroll
    for (size_t window = 0; window < kWindowCount; ++window) {
      Words mask;
      std::memcpy(&mask, masks + (window * sizeof mask), sizeof mask);
      visit(window, (window < 2 ? 0 : second_half) + (window % 2 * sizeof mask), mask);
    }
  }

  // The NH hash: a sum of products of 32-bit words. With one window, the text must fit it.
  template <size_t kWindowCount>
  [[gnu::always_inline]] static uint32_t compute_hash(const Seeds& seeds, TaggedText item) {
    Pairs sums = 0;
    const auto add_block = [&](std::string_view text, const auto& keys) __attribute__((always_inline)) {
      visit_windows<kWindowCount>(text.size(),
                                  [&](size_t window, size_t offset, const Words& mask) __attribute__((always_inline)) {
                                    Words words;
                                    std::memcpy(&words, text.data() + offset, sizeof words);
                                    const auto pairs = __builtin_bit_cast(Pairs, (words & mask) + keys[window]);
                                    sums += (pairs & UINT32_MAX) * (pairs >> 32);
                                  });
    };
    add_block(item.text, seeds.keys);
    if (kWindowCount > 1 && item.text.size() > kBlockBytes) [[unlikely]] {
      auto keys = seeds.keys;
      for (size_t offset = kBlockBytes; offset < item.text.size(); offset += kBlockBytes) {
#pragma unroll
        for (Words& key : keys) key = (key ^ (key >> 15)) + 0x9e3779b9;
        add_block({item.text.data() + offset, item.text.end()}, keys);
      }
    }
    const uint64_t sum = __builtin_reduce_add(sums) + (kWindowCount == 1 ? seeds.empty_window_sum : 0);
    return ((sum + (item.text.size() << 32) + item.tag) * 0x9e3779b97f4a7c15) >> 32;
  }

  // Whether an item is new is unpredictable. So the items of a group get their indexes by their hashes alone, without a
  // branch, and separate loops then copy the new ones and compare the others. If two different items have one hash,
  // returns false and leaves the dictionary unchanged.
  template <class GetItem>
  [[gnu::always_inline]] bool try_intern_group(size_t count, GetItem get_item, uint32_t* indexes) {
    size_t byte_count = 0;
    size_t max_size = 0;
#pragma clang loop vectorize(disable) unroll_count(4)
    for (size_t index = 0; index < count; ++index) {
      byte_count += get_item(index).text.size();
      max_size = std::max(max_size, get_item(index).text.size());
    }
    reserve_slots(count);
    strings_.bytes.reserve_tail(byte_count + kBlockBytes);
    return max_size <= sizeof(Words) ? try_intern_group<1>(count, get_item, indexes)
                                     : try_intern_group<kBlockWindows>(count, get_item, indexes);
  }

  // The positions of a group's items.
  struct GroupSplit {
    std::array<uint8_t, kGroupSize> new_items;
    std::array<uint8_t, kGroupSize> known_items;
    size_t new_count;
  };

  template <size_t kWindowCount, class GetItem>
  [[gnu::always_inline]] bool try_intern_group(size_t count, GetItem get_item, uint32_t* indexes) {
    const Seeds seeds = *seeds_;
    const std::span<const Slot> slots = slots_;
    for (size_t index = 0; index < count; ++index) {
      indexes[index] = compute_hash<kWindowCount>(seeds, get_item(index));
      __builtin_prefetch(&slots[indexes[index] & (slots.size() - 1)]);
    }
    const size_t initial_size = size();
    GroupSplit split;
    convert_hashes_to_indexes({indexes, count}, split);
    append_items<kWindowCount>({split.new_items.data(), split.new_count}, get_item);
    if (are_items_stored<kWindowCount>({split.known_items.data(), count - split.new_count}, get_item, indexes)) {
      return true;
    }
    truncate_entries(initial_size);
    return false;
  }

  template <size_t kWindowCount, class GetItem>
  [[gnu::always_inline]] void append_items(std::span<const uint8_t> positions, GetItem get_item) {
    char* const bytes = strings_.bytes.data();
    size_t end = strings_.bytes.size();
    uint32_t* offset = strings_.offsets.extend(positions.size());
    uint32_t* tag = tags_.extend(positions.size());
    for (const uint8_t position : positions) {
      const TaggedText item = get_item(position);
      visit_windows<kWindowCount>(item.text.size(),
                                  [&](size_t, size_t start, const Words&) __attribute__((always_inline)) {
                                    std::memcpy(bytes + end + start, item.text.data() + start, sizeof(Words));
                                  });
      if (kWindowCount > 1 && item.text.size() > kBlockBytes) [[unlikely]] {
        copy_padded(bytes + end + kBlockBytes, item.text.data() + kBlockBytes, item.text.size() - kBlockBytes);
      }
      *offset++ = end += item.text.size();
      *tag++ = item.tag;
    }
    strings_.bytes.set_end(bytes + end);
  }

  template <size_t kWindowCount, class GetItem>
  [[gnu::always_inline]] bool are_items_stored(std::span<const uint8_t> positions, GetItem get_item,
                                               const uint32_t* indexes) const {
    Words byte_differences = 0;
    size_t differences = 0;
    for (const uint8_t position : positions) {
      const TaggedText item = get_item(position);
      const std::string_view stored = strings_[indexes[position]];
      differences |= (stored.size() ^ item.text.size()) | (tags_[indexes[position]] ^ item.tag);
      if (kWindowCount > 1 && item.text.size() > kBlockBytes) [[unlikely]] {
        if (!are_padded_texts_equal(stored, item.text)) return false;
        continue;
      }
      visit_windows<kWindowCount>(item.text.size(),
                                  [&](size_t, size_t offset, const Words& mask) __attribute__((always_inline)) {
                                    Words left;
                                    Words right;
                                    std::memcpy(&left, item.text.data() + offset, sizeof left);
                                    std::memcpy(&right, stored.data() + offset, sizeof right);
                                    byte_differences |= (left ^ right) & mask;
                                  });
    }
    return (differences | __builtin_reduce_or(byte_differences)) == 0;
  }

  [[gnu::always_inline]] void reserve_slots(size_t count) {
    if ((size() + count) * kSlotsPerEntry > slots_.size()) [[unlikely]] {
      grow_table(size() + count);
    }
  }

  static const Seeds* get_process_seeds();
  void grow_table(size_t entry_count);
  // Takes a slot for each new hash.
  void convert_hashes_to_indexes(std::span<uint32_t> values, GroupSplit& split);
  void truncate_entries(size_t entry_count);

  const Seeds* seeds_ = get_process_seeds();
  StringList strings_;
  Buffer<uint32_t> tags_;
  Buffer<Slot> slots_;
};

// Answers for a dictionary when the same few texts of up to 7 bytes recur, without an unpredictable branch.
class ShortTextCache {
 public:
  ShortTextCache() { clear(); }

  // `text` must be padded.
  [[gnu::always_inline]] uint32_t intern(std::string_view text, StringDictionary& dictionary) {
    if (text.size() >= sizeof(uint64_t)) return dictionary.intern(text);
    const uint64_t word =
        (load_unaligned<uint64_t>(text.data()) & make_low_mask(8 * text.size())) | (text.size() << 56);
    const size_t slot = (word * 0x9e3779b97f4a7c15) >> (64 - kSlotBits);
    if (words_[slot] != word) [[unlikely]] {
      words_[slot] = word;
      indexes_[slot] = dictionary.intern(text);
    }
    return indexes_[slot];
  }
  void clear() { words_.fill(UINT64_MAX); }

 private:
  static constexpr unsigned kSlotBits = 6;
  std::array<uint64_t, size_t{1} << kSlotBits> words_;
  std::array<uint32_t, size_t{1} << kSlotBits> indexes_;
};

}  // namespace wintrail::columnar
