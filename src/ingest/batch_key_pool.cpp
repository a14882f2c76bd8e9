#include "ingest/batch_key_pool.h"

namespace wintrail {

BatchKey BatchKeyPool::acquire_key(BatchKey content_hash) {
  expire_keys();
  for (Generation* const generation : {&previous_, &current_}) {
    if (const auto entry = generation->keys.extract(content_hash)) return entry.mapped();
  }
  const uint64_t bits = runtime_.draw_random();
  return {static_cast<uint32_t>(bits >> 32), static_cast<uint32_t>(bits),
          static_cast<uint32_t>(runtime_.draw_random())};
}

void BatchKeyPool::release_key(BatchKey content_hash, BatchKey key, uint64_t upload_digest) {
  expire_keys();
  current_.keys.emplace(content_hash, key);
  current_.content_hashes.emplace(upload_digest, content_hash);
  if (tasks_.get_task_count() == 0) tasks_.spawn_task(count_running_time());
}

void BatchKeyPool::renew_keys(uint64_t upload_digest) {
  auto entry = previous_.content_hashes.lower_bound({upload_digest, BatchKey()});
  while (entry != previous_.content_hashes.end() && entry->first == upload_digest && !current_.is_full()) {
    while (!current_.is_full() && previous_.keys.contains(entry->second))
      current_.keys.insert(previous_.keys.extract(entry->second));
    current_.content_hashes.insert(previous_.content_hashes.extract(entry++));
  }
}

void BatchKeyPool::expire_keys() {
  if (generation_age_ < generation_duration_ && !current_.is_full()) return;
  previous_ = std::exchange(current_, {});
  generation_age_ = 0s;
}

Task<> BatchKeyPool::count_running_time() {
  while (!current_.content_hashes.empty() || !previous_.content_hashes.empty()) {
    co_await sleep_for(runtime_, 1s);
    generation_age_ += 1s;
    expire_keys();
  }
}

}  // namespace wintrail
