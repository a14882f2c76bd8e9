#include "ingest/batch_key_pool.h"

namespace wintrail {

BatchKey BatchKeyPool::acquire_key(BatchKey content_hash) {
  expire_keys();
  for (auto* keys : {&previous_keys_, &current_keys_}) {
    if (const auto entry = keys->extract(content_hash)) return entry.mapped();
  }
  const uint64_t bits = runtime_.draw_random();
  return {static_cast<uint32_t>(bits >> 32), static_cast<uint32_t>(bits),
          static_cast<uint32_t>(runtime_.draw_random())};
}

void BatchKeyPool::release_key(BatchKey content_hash, BatchKey key) {
  expire_keys();
  current_keys_.emplace(content_hash, key);
}

void BatchKeyPool::expire_keys() {
  const TimePoint now = runtime_.get_time();
  const int64_t generation_count = (now - generation_start_) / kGenerationDuration;
  if (generation_count == 0 && current_keys_.size() < kMaxGenerationKeyCount) return;
  if (generation_count > 1) current_keys_.clear();
  previous_keys_ = std::exchange(current_keys_, {});
  generation_start_ += generation_count * kGenerationDuration;
}

}  // namespace wintrail
