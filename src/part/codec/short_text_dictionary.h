#pragma once

#include <array>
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
    std::memcpy(words_.data(), &words, sizeof words);
  }

  std::string_view get_text() const {
    return {reinterpret_cast<const char*>(words_.data()), words_[kLastWord] % (1U << kSizeBits)};
  }
  uint32_t get_tag() const { return words_[kLastWord] >> kSizeBits; }

  [[gnu::always_inline]] bool operator==(const ShortText& other) const {
    return __builtin_reduce_or(__builtin_bit_cast(Words, words_) ^ __builtin_bit_cast(Words, other.words_)) == 0;
  }

  // The NH hash, as in StringDictionary.
  [[gnu::always_inline]] uint32_t compute_hash(const ShortText& seeds) const {
    using Pairs = uint64_t __attribute__((ext_vector_type(4)));
    const auto pairs =
        __builtin_bit_cast(Pairs, __builtin_bit_cast(Words, words_) + __builtin_bit_cast(Words, seeds.words_));
    return (__builtin_reduce_add((pairs & UINT32_MAX) * (pairs >> 32)) * 0x9e3779b97f4a7c15) >> 32;
  }

 private:
  using Words = uint32_t __attribute__((ext_vector_type(8)));

  // Not a vector, because a Buffer does not align its elements for one.
  std::array<uint32_t, kLastWord + 1> words_;
};

// A StringDictionary for short texts, whose lookup takes a third of the instructions.
class ShortTextDictionary {
 public:
  size_t size() const { return entries_.size(); }
  std::span<const ShortText> get_entries() const { return entries_; }

  [[gnu::always_inline]] uint32_t intern(const ShortText& text) {
    reserve_entries(1);
    uint32_t index = text.compute_hash(seeds_) & (slots_.size() - 1);
    intern_hashed({&text, 1}, &index);
    return index;
  }

  // Sets indexes[i] to the index of get_text(i), which returns a ShortText. Hashing first overlaps the cache misses.
  template <class GetText>
  [[gnu::always_inline]] void intern_all(size_t count, GetText get_text, uint32_t* indexes) {
    std::array<ShortText, kGroupSize> texts;
    for (size_t first = 0; first < count; first += kGroupSize) {
      const size_t group_size = std::min(count - first, kGroupSize);
      reserve_entries(group_size);
      const ShortText seeds = seeds_;
      const std::span<const uint32_t> slots = slots_;
      for (size_t position = 0; position < group_size; ++position) {
        const ShortText text = texts[position] = get_text(first + position);
        indexes[first + position] = text.compute_hash(seeds) & (slots.size() - 1);
        __builtin_prefetch(&slots[indexes[first + position]]);
      }
      intern_hashed({texts.data(), group_size}, indexes + first);
    }
  }

  // Sets `strings` to the texts.
  [[gnu::always_inline]] void copy_texts(StringList& strings) const {
    strings.clear();
    char* const bytes = strings.bytes.reserve_tail(ShortText::kMaxSize * size());
    uint32_t* offset = strings.offsets.extend(size());
    size_t end = 0;
    for (const ShortText& text : entries_) {
      store_unaligned(bytes + end, text);
      *offset++ = end += text.get_text().size();
    }
    strings.bytes.set_end(bytes + end);
  }

  void clear(size_t expected_size) {
    entries_.clear();
    resize_table(expected_size);
  }

 private:
  static constexpr size_t kSlotsPerEntry = 4;
  static constexpr size_t kGroupSize = 64;
  static constexpr uint32_t kEmptySlot = UINT32_MAX;

  // Replaces the first slot of each text, in `indexes`, by its index.
  [[gnu::always_inline]] void intern_hashed(std::span<const ShortText> texts, uint32_t* indexes) {
    uint32_t* const slots = slots_.data();
    ShortText* const entries = entries_.data();
    const size_t slot_mask = slots_.size() - 1;
    uint32_t entry_count = size();
    for (const ShortText& text : texts) {
      for (size_t slot_index = *indexes;; slot_index = (slot_index + 1) & slot_mask) {
        uint32_t index = slots[slot_index];
        if (index == kEmptySlot) {
          index = slots[slot_index] = entry_count++;
          entries[index] = text;
        } else if (entries[index] != text) [[unlikely]] {
          continue;
        }
        *indexes++ = index;
        break;
      }
    }
    entries_.set_end(entries + entry_count);
  }

  [[gnu::always_inline]] void reserve_entries(size_t count) {
    if ((size() + count) * kSlotsPerEntry > slots_.size()) [[unlikely]] {
      resize_table(size() + count);
    }
  }
  void resize_table(size_t entry_count);

  ShortText seeds_ = load_unaligned<ShortText>(get_hash_seeds());
  Buffer<ShortText> entries_;
  // Each is the index of an entry, or kEmptySlot.
  Buffer<uint32_t> slots_;
};

}  // namespace wintrail::columnar
