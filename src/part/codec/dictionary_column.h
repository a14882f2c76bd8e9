#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "part/codec/string_list.h"

namespace wintrail::columnar {

inline constexpr uint32_t kUnmappedIndex = UINT32_MAX;

// A sequence of (tag, text) pairs, as a dictionary and an index for each.
//
// Whether a text is new is unpredictable, and is known only after hashing and a cache miss. So texts are queued and
// interned in groups, which overlaps those latencies. A text must be padded, and stay valid until resolve_queue.
class DictionaryColumn {
 public:
  [[gnu::always_inline]] void add_text(std::string_view text, uint32_t tag) {
    enqueue_text(text, tag, kUnmappedIndex, &ignored_index_);
  }

  // `cached_index` is the text's index, or kUnmappedIndex until resolve_queue sets it.
  [[gnu::always_inline]] void add_cached_text(std::string_view text, uint32_t tag, uint32_t& cached_index) {
    enqueue_text(text, tag, cached_index, &cached_index);
  }

  void resolve_queue();

  size_t size() const { return indexes_.size(); }
  // Counts queued texts as new.
  size_t get_weight() const { return weight_; }
  // The queue must be empty.
  const StringDictionary& get_dictionary() const { return dictionary_; }
  std::span<const uint32_t> get_indexes() const { return indexes_; }
  void clear();

 private:
  static constexpr size_t kQueueCapacity = 128;
  static constexpr size_t kEntryWeight = 24;

  struct QueuedText {
    const char* data;
    uint32_t* cached_index;
    uint32_t size;
    uint32_t tag;
    uint32_t position;
    uint32_t hash;
  };

  // Writes the queue's next element in any case, and keeps it only if `index` is unmapped.
  [[gnu::always_inline]] void enqueue_text(std::string_view text, uint32_t tag, uint32_t index,
                                           uint32_t* cached_index) {
    if (queue_size_ == kQueueCapacity) [[unlikely]] {
      resolve_queue();
    }
    const auto is_unmapped = static_cast<size_t>(index == kUnmappedIndex);
    queue_[queue_size_] = {text.data(), cached_index, static_cast<uint32_t>(text.size()), tag,
                           static_cast<uint32_t>(indexes_.size())};
    queue_size_ += is_unmapped;
    weight_ += sizeof(uint64_t) + (is_unmapped * (text.size() + kEntryWeight));
    indexes_.push_back(index);
  }

  WINTRAIL_KERNEL void intern_queue();

  StringDictionary dictionary_;
  Buffer<uint32_t> indexes_;
  size_t weight_ = 0;
  size_t queue_size_ = 0;
  uint32_t ignored_index_ = kUnmappedIndex;
  std::array<QueuedText, kQueueCapacity> queue_;
};

}  // namespace wintrail::columnar
