// Random keys for batches whose body does not identify a retry. For the event loop thread.
//
// The key of a request that ends without an acknowledgement goes to the next request with the same content, so that the
// shards that stored their pieces do not store them again for each retry. That request may be a distinct event and not
// the retry. No line is lost even then: a key serves one request at a time and is acknowledged once, so each
// acknowledged request has its own stored copy.
#pragma once

#include <map>
#include <set>

#include "common/ids.h"
#include "runtime/async.h"

namespace wintrail {

class BatchKeyPool {
 public:
  static constexpr size_t kMaxGenerationKeyCount = 50'000;

  // A key is kept for one to two `generation_duration`.
  BatchKeyPool(Runtime& runtime, Duration generation_duration)
      : runtime_(runtime), generation_duration_(generation_duration) {}

  BatchKey acquire_key(BatchKey content_hash);
  // `upload_digest` identifies the request and its tenant without decoding it.
  void release_key(BatchKey content_hash, BatchKey key, uint64_t upload_digest);
  // For a request that may have been refused before it could acquire a key.
  void renew_keys(uint64_t upload_digest);

 private:
  struct Generation {
    bool is_full() const { return std::max(keys.size(), content_hashes.size()) >= kMaxGenerationKeyCount; }

    std::multimap<BatchKey, BatchKey> keys;                  // By content hash.
    std::set<std::pair<uint64_t, BatchKey>> content_hashes;  // Each follows its upload digest.
  };

  void expire_keys();
  Task<> count_running_time();

  Runtime& runtime_;
  Duration generation_duration_;
  Generation current_;
  Generation previous_;
  // Of current_. It excludes pauses of the process, in which no retry could arrive.
  Duration generation_age_{};
  TaskScope tasks_;
};

// The key of one request: `content_hash` itself if `identifies_retry`, or else a key from `pool`, which must outlive
// it.
class BatchKeyLease {
 public:
  BatchKeyLease(BatchKeyPool& pool, BatchKey content_hash, bool identifies_retry, uint64_t upload_digest = 0)
      : pool_(identifies_retry ? nullptr : &pool),
        content_hash_(content_hash),
        upload_digest_(upload_digest),
        key_(identifies_retry ? content_hash : pool.acquire_key(content_hash)) {}
  BatchKeyLease(const BatchKeyLease&) = delete;
  BatchKeyLease& operator=(const BatchKeyLease&) = delete;
  ~BatchKeyLease() {
    if (pool_ != nullptr) pool_->release_key(content_hash_, key_, upload_digest_);
  }

  BatchKey get_key() const { return key_; }
  // No later request gets the key. An acknowledgement requires this.
  void discard_key() { pool_ = nullptr; }

 private:
  BatchKeyPool* pool_;
  BatchKey content_hash_;
  uint64_t upload_digest_;
  BatchKey key_;
};

}  // namespace wintrail
