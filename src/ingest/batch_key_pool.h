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
  // A key is kept for one to two of these, which covers the longest backoff of most shippers. The limit is short
  // because the stored lines keep the arrival time of the first attempt.
  static constexpr Duration kGenerationDuration = 60s;
  static constexpr size_t kMaxGenerationKeyCount = 50'000;

  explicit BatchKeyPool(Runtime& runtime) : runtime_(runtime) {}

  BatchKey acquire_key(BatchKey content_hash);
  void release_key(BatchKey content_hash, BatchKey key, uint64_t body_checksum);
  // For a request that was refused before its decoding, so that only the checksum of its raw body is known.
  void renew_keys(uint64_t body_checksum);

 private:
  struct Generation {
    std::multimap<BatchKey, BatchKey> keys;                  // By content hash.
    std::set<std::pair<uint64_t, BatchKey>> content_hashes;  // Each follows its body's checksum.
  };

  void expire_keys();
  Task<> count_running_time();

  Runtime& runtime_;
  Generation current_;
  Generation previous_;
  // Of current_. It excludes pauses of the process, in which no retry could renew a key.
  Duration generation_age_{};
  TaskScope tasks_;
};

// The key of one request: `content_hash` itself if `identifies_retry`, or else a key from `pool`, which must outlive
// it.
class BatchKeyLease {
 public:
  BatchKeyLease(BatchKeyPool& pool, BatchKey content_hash, bool identifies_retry, uint64_t body_checksum = 0)
      : pool_(identifies_retry ? nullptr : &pool),
        content_hash_(content_hash),
        body_checksum_(body_checksum),
        key_(identifies_retry ? content_hash : pool.acquire_key(content_hash)) {}
  BatchKeyLease(const BatchKeyLease&) = delete;
  BatchKeyLease& operator=(const BatchKeyLease&) = delete;
  ~BatchKeyLease() {
    if (pool_ != nullptr) pool_->release_key(content_hash_, key_, body_checksum_);
  }

  BatchKey get_key() const { return key_; }
  void mark_acknowledged() { pool_ = nullptr; }

 private:
  BatchKeyPool* pool_;
  BatchKey content_hash_;
  uint64_t body_checksum_;
  BatchKey key_;
};

}  // namespace wintrail
