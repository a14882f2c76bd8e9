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
  void clear() {
    bytes.clear();
    offsets.resize(1);
  }

  ByteBuffer bytes;
  Buffer<uint32_t> offsets{1, 0};
};

// Assigns indexes to distinct (tag, text) pairs in order of first use. The hash function has a random seed against
// flooding; no result depends on it.
class StringDictionary {
 public:
  size_t size() const { return tags_.size(); }
  const StringList& get_strings() const { return strings_; }
  std::span<const uint32_t> get_tags() const { return tags_; }

  // `text` must be padded. A new pair gets the index size().
  [[gnu::always_inline]] uint32_t intern(std::string_view text, uint32_t tag = 0) {
    return intern(text, tag, compute_hash(text, tag));
  }
  [[gnu::always_inline]] uint32_t intern(std::string_view text, uint32_t tag, uint32_t hash) {
    if (size() * kSlotsPerEntry >= slots_.size()) [[unlikely]] {
      grow_table();
    }
    const size_t slot_mask = slots_.size() - 1;
    for (size_t slot_index = hash;; ++slot_index) {
      Slot& slot = slots_[slot_index & slot_mask];
      if (slot.index == kEmptySlot.index) {
        slot = {hash, static_cast<uint32_t>(size())};
        return add_unindexed(text, tag);
      }
      if (slot.hash == hash && tags_[slot.index] == tag && are_padded_texts_equal(strings_[slot.index], text)) {
        return slot.index;
      }
    }
  }

  // Texts of up to 32 bytes take no branch on their length.
  [[gnu::always_inline]] uint32_t compute_hash(std::string_view text, uint32_t tag) const {
    static constexpr uint64_t kByteMasks[8] = {~uint64_t{0}, ~uint64_t{0}, ~uint64_t{0}, ~uint64_t{0}};
    uint64_t hash = seeds_[0] + (text.size() << 32) + tag;
    const auto mix_chunk = [&](const char* chunk, size_t byte_count) {
      const auto load_word = [&](size_t offset) {
        return load_unaligned<uint64_t>(chunk + offset) &
               load_unaligned<uint64_t>(reinterpret_cast<const char*>(kByteMasks) + 32 - byte_count + offset);
      };
      hash = multiply_and_fold(load_word(0) ^ seeds_[1], load_word(8) ^ hash) +
             multiply_and_fold(load_word(16) ^ seeds_[2], load_word(24) ^ seeds_[3]);
    };
    for (; text.size() > 32; text.remove_prefix(32)) mix_chunk(text.data(), 32);
    mix_chunk(text.data(), text.size());
    return multiply_and_fold(hash, 0x9e3779b97f4a7c15);
  }

  // Adds a pair that intern will not find.
  [[gnu::always_inline]] uint32_t add_unindexed(std::string_view text, uint32_t tag) {
    strings_.push_back(text);
    tags_.push_back(tag);
    return size() - 1;
  }

  void prefetch_slot(uint32_t hash) const {
    if (!slots_.empty()) __builtin_prefetch(&slots_[hash & (slots_.size() - 1)]);
  }

  void clear();

 private:
  struct Slot {
    uint32_t hash;
    uint32_t index;
  };
  static constexpr Slot kEmptySlot{UINT32_MAX, UINT32_MAX};
  static constexpr size_t kSlotsPerEntry = 3;

  static uint64_t multiply_and_fold(uint64_t left, uint64_t right) {
    const __uint128_t product = static_cast<__uint128_t>(left) * right;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }

  static const uint64_t* get_process_seeds();
  void grow_table();

  const uint64_t* seeds_ = get_process_seeds();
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
