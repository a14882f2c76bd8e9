#pragma once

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
  [[gnu::always_inline]] void append(const StringList& other, size_t first_index, size_t count) {
    const uint32_t* source_offsets = &other.offsets[first_index];
    const uint32_t shift = bytes.size() - source_offsets[0];
    const size_t byte_count = source_offsets[count] - source_offsets[0];
    if (count == 0) return;
    copy_padded(bytes.extend(byte_count), other.bytes.data() + source_offsets[0], byte_count);
    uint32_t* new_offsets = offsets.extend(count);
    for (size_t index = 0; index < count; ++index) new_offsets[index] = source_offsets[index + 1] + shift;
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
    if (size() * kSlotsPerEntry >= slots_.size()) [[unlikely]] {
      grow_table();
    }
    const uint32_t hash = compute_hash(text, tag);
    const size_t slot_mask = slots_.size() - 1;
    for (size_t slot_index = hash;; ++slot_index) {
      Slot& slot = slots_[slot_index & slot_mask];
      if (slot.index == kEmptySlot.index) {
        slot = {hash, static_cast<uint32_t>(size())};
        strings_.push_back(text);
        tags_.push_back(tag);
        return size() - 1;
      }
      if (slot.hash == hash && tags_[slot.index] == tag && are_padded_texts_equal(strings_[slot.index], text)) {
        return slot.index;
      }
    }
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

  static const uint64_t* get_process_seeds();
  void grow_table();

  const uint64_t* seeds_ = get_process_seeds();
  StringList strings_;
  Buffer<uint32_t> tags_;
  Buffer<Slot> slots_;
};

}  // namespace wintrail::columnar
