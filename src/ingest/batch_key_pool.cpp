#include "ingest/batch_key_pool.h"

namespace wintrail {

BatchKey BatchKeyPool::acquire_key(BatchKey content_hash) {
  expire_keys();
  for (auto* keys : {&previous_.keys, &current_.keys}) {
    if (const auto entry = keys->extract(content_hash)) return entry.mapped();
  }
  const uint64_t bits = runtime_.draw_random();
  return {static_cast<uint32_t>(bits >> 32), static_cast<uint32_t>(bits),
          static_cast<uint32_t>(runtime_.draw_random())};
}

void BatchKeyPool::release_key(BatchKey content_hash, BatchKey key, BodyDigest body_digest) {
  expire_keys();
  current_.keys.emplace(content_hash, key);
  current_.content_hashes.emplace(body_digest, content_hash);
  if (tasks_.get_task_count() == 0) tasks_.spawn_task(count_running_time());
}

void BatchKeyPool::renew_keys(BodyDigest body_digest) {
  expire_keys();
  const auto is_match = [&](const BodyDigest& other) {
    return other.credentials_hash == body_digest.credentials_hash &&
           (!body_digest.byte_count || other.byte_count == body_digest.byte_count) &&
           (!body_digest.checksum || other.checksum == body_digest.checksum);
  };
  auto entry = previous_.content_hashes.lower_bound({body_digest, {}});
  while (entry != previous_.content_hashes.end() && is_match(entry->first)) {
    while (auto key = previous_.keys.extract(entry->second)) current_.keys.insert(std::move(key));
    current_.content_hashes.insert(previous_.content_hashes.extract(entry++));
  }
}

void BatchKeyPool::expire_keys() {
  const size_t entry_count = std::max(current_.keys.size(), current_.content_hashes.size());
  if (generation_age_ < kGenerationDuration && entry_count < kMaxGenerationKeyCount) return;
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
