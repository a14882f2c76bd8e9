#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/string_list.h"

namespace wintrail::columnar {

// A text of at most kMaxSize bytes, its size and a tag, in one vector.
class ShortText {
  static constexpr size_t kLastWord = 7;
  static constexpr unsigned kSizeBits = 5;

 public:
  static constexpr size_t kMaxSize = kLastWord * sizeof(uint32_t);
  static constexpr uint32_t kMaxTag = UINT32_MAX >> kSizeBits;

  ShortText() = default;
  // `text` must be padded.
  [[gnu::always_inline]] explicit ShortText(std::string_view text, uint32_t tag = 0) {
    Words words;
    Words mask;
    std::memcpy(&words, text.data(), sizeof words);
    std::memcpy(&mask, &kByteMasks[kPaddingBytes] - text.size(), sizeof mask);
    words &= mask;
    words[kLastWord] = (tag << kSizeBits) | text.size();
    words_ = words;
  }

  std::string_view get_text() const {
    return {reinterpret_cast<const char*>(&words_), words_[kLastWord] % (1U << kSizeBits)};
  }
  uint32_t get_tag() const { return words_[kLastWord] >> kSizeBits; }

  [[gnu::always_inline]] bool operator==(const ShortText& other) const {
    return __builtin_reduce_or(words_ ^ other.words_) == 0;
  }

  // The NH hash, as in StringDictionary.
  [[gnu::always_inline]] uint32_t compute_hash(const ShortText& seeds) const {
    using Pairs = uint64_t __attribute__((ext_vector_type(4)));
    const auto pairs = __builtin_bit_cast(Pairs, words_ + seeds.words_);
    return (__builtin_reduce_add((pairs & UINT32_MAX) * (pairs >> 32)) * 0x9e3779b97f4a7c15) >> 32;
  }

 private:
  using Words = uint32_t __attribute__((ext_vector_type(8), aligned(16)));

  Words words_;
};

// A StringDictionary for short texts, whose lookup takes a third of the instructions.
class ShortTextDictionary {
 public:
  size_t size() const { return entries_.size(); }
  std::span<const ShortText> get_entries() const { return entries_; }

  [[gnu::always_inline]] uint32_t intern(const ShortText& text) {
    reserve_entries(1);
    return intern_hashed(text, text.compute_hash(seeds_));
  }

  // Sets indexes[i] to the index of texts[i].
  [[gnu::always_inline]] void intern_all(std::span<const ShortText> texts, uint32_t* indexes) {
    reserve_entries(texts.size());
    const ShortText seeds = seeds_;
    uint32_t* const slots = slots_.data();
    ShortText* const entries = entries_.data();
    const size_t slot_mask = slots_.size() - 1;
    for (size_t position = 0; position < texts.size(); ++position) {
      indexes[position] = texts[position].compute_hash(seeds) & slot_mask;
      __builtin_prefetch(&slots[indexes[position]]);
    }
    uint32_t entry_count = size();
    for (size_t position = 0; position < texts.size(); ++position) {
      for (size_t slot_index = indexes[position];; slot_index = (slot_index + 1) & slot_mask) {
        uint32_t index = slots[slot_index];
        if (index == kEmptySlot) {
          entries[index = slots[slot_index] = entry_count++] = texts[position];
        } else if (entries[index] != texts[position]) [[unlikely]] {
          continue;
        }
        indexes[position] = index;
        break;
      }
    }
    entries_.set_end(entries + entry_count);
  }

  void clear() {
    entries_.clear();
    slots_.clear();
  }

 private:
  static constexpr size_t kSlotsPerEntry = 4;
  static constexpr uint32_t kEmptySlot = UINT32_MAX;

  [[gnu::always_inline]] uint32_t intern_hashed(const ShortText& text, uint32_t hash) {
    for (size_t slot_index = hash;; ++slot_index) {
      uint32_t& slot = slots_[slot_index & (slots_.size() - 1)];
      if (slot == kEmptySlot) {
        entries_.push_back(text);
        return slot = size() - 1;
      }
      if (entries_[slot] == text) return slot;
    }
  }

  [[gnu::always_inline]] void reserve_entries(size_t count) {
    if ((size() + count) * kSlotsPerEntry >= slots_.size()) [[unlikely]] {
      grow_table(size() + count);
    }
  }
  void grow_table(size_t entry_count);

  ShortText seeds_ = load_unaligned<ShortText>(get_hash_seeds());
  Buffer<ShortText> entries_;
  // Each is the index of an entry, or kEmptySlot.
  Buffer<uint32_t> slots_;
};

}  // namespace wintrail::columnar
