#include "part/codec/dictionary_column.h"

namespace wintrail::columnar {

WINTRAIL_KERNEL void DictionaryColumn::intern_queue() {
  const std::span<QueuedText> queue(queue_.data(), queue_size_);
  for (const QueuedText& text : queue) {
    __builtin_prefetch(text.data);
    __builtin_prefetch(text.data + kPaddingBytes - 1);
  }
  for (QueuedText& text : queue) {
    text.hash = dictionary_.compute_hash({text.data, text.size}, text.tag);
    dictionary_.prefetch_slot(text.hash);
  }
  for (const QueuedText& text : queue) {
    indexes_[text.position] = *text.cached_index = dictionary_.intern({text.data, text.size}, text.tag, text.hash);
  }
}

void DictionaryColumn::resolve_queue() {
  if (queue_size_ == 0) return;
  run_kernel<&DictionaryColumn::intern_queue>(this);
  queue_size_ = 0;
  weight_ = dictionary_.get_strings().bytes.size() + (kEntryWeight * dictionary_.size()) + (sizeof(uint64_t) * size());
}

void DictionaryColumn::clear() {
  dictionary_.clear();
  indexes_.clear();
  weight_ = 0;
}

}  // namespace wintrail::columnar
