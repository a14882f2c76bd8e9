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
//
// Each queued text gets a handle, by which a caller can add it again without hashing. Handles keep increasing across
// clear, so the handles that callers have stored expire without being visited.
class DictionaryColumn {
 public:
  [[gnu::always_inline]] void add_text(std::string_view text, uint32_t tag) {
    if (queue_size_ == kQueueCapacity) [[unlikely]] {
      resolve_queue();
    }
    queue_[queue_size_++] = {text.data(), static_cast<uint32_t>(text.size()), tag};
    weight_ += kIndexWeight + text.size() + kEntryWeight;
    indexes_.push_back(handle_count_++);
  }

  // `handle` belongs to this text, and holds kUnmappedIndex at first.
  [[gnu::always_inline]] void add_cached_text(std::string_view text, uint32_t tag, uint32_t& handle) {
    if (queue_size_ == kQueueCapacity) [[unlikely]] {
      resolve_queue();
    }
    // The queue's next element is written in any case, and kept only if the handle has expired.
    const uint32_t offset = std::min(handle - first_handle_, handle_count_);
    const auto is_expired = static_cast<uint32_t>(offset == handle_count_);
    handle = first_handle_ + offset;
    queue_[queue_size_] = {text.data(), static_cast<uint32_t>(text.size()), tag};
    queue_size_ += is_expired;
    handle_count_ += is_expired;
    weight_ += kIndexWeight + (is_expired * (text.size() + kEntryWeight));
    indexes_.push_back(offset);
  }

  // Takes no handles, and keeps no reference to `texts`.
  void add_texts(const StringList& texts);

  void resolve_queue();

  size_t size() const { return indexes_.size(); }
  // Counts queued texts as new.
  size_t get_weight() const { return weight_; }
  // These follow resolve_queue.
  const StringDictionary& get_dictionary() const { return dictionary_; }
  std::span<const uint32_t> get_indexes() const { return indexes_; }
  void clear();

  // If so, callers must discard their handles and call restart_handles while the column is empty.
  bool are_handles_exhausted() const { return first_handle_ > INT32_MAX; }
  void restart_handles() { first_handle_ = 0; }

 private:
  static constexpr size_t kQueueCapacity = 128;
  static constexpr size_t kIndexWeight = 8;
  static constexpr size_t kEntryWeight = 24;

  struct QueuedText {
    const char* data;
    uint32_t size;
    uint32_t tag;
  };

  WINTRAIL_KERNEL void intern_queue();
  void mark_resolved();

  StringDictionary dictionary_;
  // Dictionary indexes up to resolved_count_, and then handles minus first_handle_.
  Buffer<uint32_t> indexes_;
  size_t resolved_count_ = 0;
  // The dictionary index of each handle from first_handle_ on.
  Buffer<uint32_t> handle_indexes_;
  uint32_t first_handle_ = 0;
  uint32_t handle_count_ = 0;
  size_t weight_ = 0;
  size_t queue_size_ = 0;
  std::array<QueuedText, kQueueCapacity> queue_;
};

}  // namespace wintrail::columnar
