#include "part/codec/dictionary_column.h"

namespace wintrail::columnar {

WINTRAIL_KERNEL void DictionaryColumn::intern_queue() {
  const std::span<const QueuedText> queue(queue_.data(), queue_size_);
  for (const QueuedText& text : queue) {
    __builtin_prefetch(text.data);
    __builtin_prefetch(text.data + kPaddingBytes - 1);
  }
  dictionary_.intern_all(
      queue.size(), [&](size_t index) { return TaggedText{{queue[index].data, queue[index].size}, queue[index].tag}; },
      handle_indexes_.extend(queue.size()));
  const uint32_t* handle_indexes = handle_indexes_.data();
#pragma clang loop vectorize(disable) unroll_count(4)
  for (uint32_t& index : indexes_.get_span(resolved_count_, size() - resolved_count_)) index = handle_indexes[index];
}

void DictionaryColumn::resolve_queue() {
  if (resolved_count_ == size()) return;
  run_kernel<&DictionaryColumn::intern_queue>(this);
  mark_resolved();
}

void DictionaryColumn::add_texts(const StringList& texts) {
  resolve_queue();
  dictionary_.intern_strings(texts, indexes_.extend(texts.size()));
  mark_resolved();
}

void DictionaryColumn::mark_resolved() {
  queue_size_ = 0;
  resolved_count_ = size();
  weight_ = dictionary_.get_strings().bytes.size() + (kEntryWeight * dictionary_.size()) + (kIndexWeight * size());
}

void DictionaryColumn::clear() {
  // Consecutive granules differ widely, and growing a small table costs more than clearing this one.
  constexpr size_t kMinExpectedSize = 4 * kQueueCapacity;
  dictionary_.clear(std::max(dictionary_.size(), kMinExpectedSize));
  indexes_.clear();
  handle_indexes_.clear();
  first_handle_ += std::exchange(handle_count_, 0);
  resolved_count_ = 0;
  weight_ = 0;
}

}  // namespace wintrail::columnar
