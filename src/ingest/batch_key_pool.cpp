#include "ingest/batch_key_pool.h"

namespace wintrail {

BatchKey BatchKeyPool::acquire_key(BatchKey content_hash) {
  expire_keys();
  for (Generation* const keys : {&previous_, &current_}) {
    if (const auto entry = keys->extract(content_hash)) return entry.mapped();
  }
  const uint64_t bits = runtime_.draw_random();
  return {static_cast<uint32_t>(bits >> 32), static_cast<uint32_t>(bits),
          static_cast<uint32_t>(runtime_.draw_random())};
}

void BatchKeyPool::release_key(BatchKey content_hash, BatchKey key) {
  expire_keys();
  current_.emplace(content_hash, key);
  if (tasks_.get_task_count() == 0) tasks_.spawn_task(count_running_time());
}

void BatchKeyPool::expire_keys() {
  if (generation_age_ < generation_duration_ && current_.size() < kMaxGenerationKeyCount) return;
  previous_ = std::exchange(current_, {});
  generation_age_ = 0s;
}

Task<> BatchKeyPool::count_running_time() {
  while (!current_.empty() || !previous_.empty()) {
    co_await sleep_for(runtime_, 1s);
    generation_age_ += 1s;
    expire_keys();
  }
}

}  // namespace wintrail
