// Random keys for batches whose body does not identify a retry. For the event loop thread.
//
// The key of a request that ends without an acknowledgement goes to the next request with the same content, so that the
// shards that stored their pieces do not store them again for each retry. That request may be a distinct event and not
// the retry. No line is lost even then: a key serves one request at a time and is acknowledged once, so each
// acknowledged request has its own stored copy.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/ids.h"
#include "runtime/async.h"

namespace wintrail {

// What is known of a body before its decoding.
struct BodyDigest {
  auto operator<=>(const BodyDigest&) const = default;

  uint64_t credentials_hash = 0;  // See InsertRequest.
  std::optional<uint64_t> byte_count;
  std::optional<uint64_t> checksum;
};

class BatchKeyPool {
 public:
  // A key is kept for one to two of these, which covers the longest backoff of most shippers. The limit is short
  // because the stored lines keep the arrival time of the first attempt.
  static constexpr Duration kGenerationDuration = 60s;
  static constexpr size_t kMaxGenerationKeyCount = 50'000;

  explicit BatchKeyPool(Runtime& runtime) : runtime_(runtime) {}

  BatchKey acquire_key(BatchKey content_hash);
  void release_key(BatchKey content_hash, BatchKey key, BodyDigest body_digest);
  // For a request that was refused before its decoding. A missing member matches every value.
  void renew_keys(BodyDigest body_digest);

 private:
  struct Generation {
    std::multimap<BatchKey, BatchKey> keys;                    // By content hash.
    std::set<std::pair<BodyDigest, BatchKey>> content_hashes;  // Each follows its body's digest.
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
  BatchKeyLease(BatchKeyPool& pool, BatchKey content_hash, bool identifies_retry, BodyDigest body_digest = {})
      : pool_(identifies_retry ? nullptr : &pool),
        content_hash_(content_hash),
        body_digest_(body_digest),
        key_(identifies_retry ? content_hash : pool.acquire_key(content_hash)) {}
  BatchKeyLease(const BatchKeyLease&) = delete;
  BatchKeyLease& operator=(const BatchKeyLease&) = delete;
  ~BatchKeyLease() {
    if (pool_ != nullptr) pool_->release_key(content_hash_, key_, body_digest_);
  }

  BatchKey get_key() const { return key_; }
  void mark_acknowledged() { pool_ = nullptr; }

 private:
  BatchKeyPool* pool_;
  BatchKey content_hash_;
  BodyDigest body_digest_;
  BatchKey key_;
};

}  // namespace wintrail
