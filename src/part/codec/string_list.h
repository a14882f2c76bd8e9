#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "part/codec/byte_stream.h"

namespace wintrail::columnar {

// Strings stored end to end. Each is padded.
struct StringList {
  size_t size() const { return offsets.size() - 1; }
  std::string_view operator[](size_t index) const {
    return {bytes.data() + offsets[index], offsets[index + 1] - offsets[index]};
  }
  // `text` must be padded.
  [[gnu::always_inline]] void push_back(std::string_view text) {
    copy_padded(bytes.extend(text.size()), text.data(), text.size());
    offsets.push_back(bytes.size());
  }
  // `other` must have been filled or decoded.
  [[gnu::always_inline]] void append(const StringList& other, size_t first_index, size_t count) {
    const uint32_t* source_offsets = &other.offsets[first_index];
    const uint32_t shift = bytes.size() - source_offsets[0];
    const size_t byte_count = source_offsets[count] - source_offsets[0];
    // Short lists, empty ones too, take no branch.
    copy_padded(bytes.extend(byte_count), other.bytes.data() + source_offsets[0], byte_count);
    using Offsets = uint32_t __attribute__((ext_vector_type(8)));
    uint32_t* new_offsets = offsets.extend(count);
    size_t index = 0;
    do {
      Offsets group;
      std::memcpy(&group, source_offsets + index + 1, sizeof group);
      group += shift;
      std::memcpy(new_offsets + index, &group, sizeof group);
      index += 8;
    } while (index < count);
  }
  // Prefetches the offsets and some text after those of string `index`, which may be size().
  [[gnu::always_inline]] void prefetch_after(size_t index) const {
    prefetch_next_line(&offsets[index]);
    for (size_t offset = 128; offset < 320; offset += 64) __builtin_prefetch(bytes.data() + offsets[index] + offset);
  }
  void clear() {
    bytes.clear();
    offsets.resize(1);
  }

  ByteBuffer bytes;
  Buffer<uint32_t> offsets{1, 0};
};

// Sets `strings` to those of `source` at `indexes`.
WINTRAIL_KERNEL void gather_strings(const StringList& source, std::span<const uint32_t> indexes, StringList& strings) {
  strings.clear();
  strings.bytes.reserve_tail(source.bytes.size() / std::max<size_t>(1, source.size() / (indexes.size() + 1)));
  strings.offsets.reserve_tail(indexes.size());
  for (const uint32_t index : indexes) strings.push_back(source[index]);
}

struct TaggedText {
  std::string_view text;
  uint32_t tag = 0;
};

// The bytes from kPaddingBytes - size on are a mask for a text of that size.
alignas(64) inline constexpr auto kByteMasks = [] {
  std::array<uint8_t, 2 * kPaddingBytes> masks{};
  std::fill_n(masks.begin(), kPaddingBytes, 0xff);
  return masks;
}();

// Returns 16 random words, which are the same for the lifetime of the process.
const uint32_t* get_hash_seeds();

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
    return intern_hashed({text, tag}, compute_hash({text, tag}));
  }

  // Sets indexes[i] to the index of get_text(i), which returns a TaggedText. Hashing first overlaps the cache misses.
  template <class GetText>
  [[gnu::always_inline]] void intern_all(size_t count, GetText get_text, uint32_t* indexes) {
    constexpr size_t kGroupSize = 128;
    for (size_t first = 0; first < count; first += kGroupSize) {
      const size_t end = std::min(count, first + kGroupSize);
      reserve_slots(end - first);
      for (size_t index = first; index < end; ++index) {
        indexes[index] = compute_hash(get_text(index));
        __builtin_prefetch(&slots_[indexes[index] & (slots_.size() - 1)]);
      }
      for (size_t index = first; index < end; ++index) indexes[index] = intern_hashed(get_text(index), indexes[index]);
    }
  }

  // intern_all for untagged `texts`.
  void intern_strings(const StringList& texts, uint32_t* indexes);

  // The NH hash: a sum of products of 32-bit words, which takes a few vector instructions for each 64 bytes.
  [[gnu::always_inline]] uint32_t compute_hash(TaggedText item) const {
    using Words = uint32_t __attribute__((ext_vector_type(16)));
    using Pairs = uint64_t __attribute__((ext_vector_type(8)));
    Words keys;
    std::memcpy(&keys, seeds_, sizeof keys);
    Pairs sums = 0;
    for (std::string_view text = item.text;; text.remove_prefix(sizeof keys)) {
      Words words;
      Words mask;
      std::memcpy(&words, text.data(), sizeof words);
      std::memcpy(&mask, &kByteMasks[sizeof mask - std::min(text.size(), sizeof mask)], sizeof mask);
      const auto pairs = __builtin_bit_cast(Pairs, (words & mask) + keys);
      sums += (pairs & UINT32_MAX) * (pairs >> 32);
      if (text.size() <= sizeof keys) break;
      keys = (keys ^ (keys >> 15)) + 0x9e3779b9;
    }
    const __uint128_t product =
        static_cast<__uint128_t>(__builtin_reduce_add(sums) + (item.text.size() << 32) + item.tag) * 0x9e3779b97f4a7c15;
    return static_cast<uint32_t>(product >> 32) ^ static_cast<uint32_t>(product >> 64);
  }

  // Sizes the table for about as many entries as it has now.
  void clear() { clear(size()); }
  void clear(size_t expected_size);

 private:
  struct Slot {
    uint32_t hash;
    uint32_t index;
  };
  static constexpr Slot kEmptySlot{UINT32_MAX, UINT32_MAX};
  static constexpr size_t kSlotsPerEntry = 3;

  [[gnu::always_inline]] void reserve_slots(size_t count) {
    if ((size() + count) * kSlotsPerEntry > slots_.size()) [[unlikely]] {
      grow_table(size() + count);
    }
  }

  [[gnu::always_inline]] uint32_t intern_hashed(TaggedText item, uint32_t hash) {
    const size_t slot_mask = slots_.size() - 1;
    for (size_t slot_index = hash;; ++slot_index) {
      Slot& slot = slots_[slot_index & slot_mask];
      if (slot.index == kEmptySlot.index) {
        const auto index = static_cast<uint32_t>(size());
        slot = {hash, index};
        tags_.push_back(item.tag);
        strings_.push_back(item.text);
        return index;
      }
      if (slot.hash == hash && tags_[slot.index] == item.tag &&
          are_padded_texts_equal(strings_[slot.index], item.text)) {
        return slot.index;
      }
    }
  }

  void grow_table(size_t entry_count);

  const uint32_t* seeds_ = get_hash_seeds();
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
