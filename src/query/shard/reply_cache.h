// The results of the requests that each shard has answered since its rows last changed. An exact repetition, as from
// another viewer of a dashboard, then needs no worker: waking one costs more than most repeated scans do. For the event
// loop thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "query/messages.h"
#include "query/shard/cached_results.h"

namespace wintrail {

struct ScanResults {
  std::vector<SharedBytes> results;  // As in ShardQueryReply.
  ScanStatistics statistics;
};

class ReplyCache {
 public:
  explicit ReplyCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns std::nullopt if the results of `request` are not cached.
  std::optional<BatchKey> make_key(const ShardQueryRequest& request) const;
  const ScanResults* find_results(const Snapshot& snapshot, BatchKey key);
  void insert_results(const Snapshot& snapshot, BatchKey key, ScanResults results);
  // Drops the results of the shards that have had no request since the previous call.
  void drop_idle_shards();

 private:
  struct ShardResults {
    explicit ShardResults(const Snapshot& snapshot) : origin(snapshot, INT64_MIN), position(snapshot.position) {}

    bool has_same_rows(const Snapshot& snapshot) const {
      return origin.blocks.last == snapshot.blocks.last && origin.is_prefix_of(snapshot);
    }

    ResultOrigin origin;
    Position position;
    absl::flat_hash_map<BatchKey, ScanResults> by_key;
    uint64_t byte_count = 0;
    bool is_used = true;
  };

  void clear_shard(ShardResults& shard);

  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  absl::flat_hash_map<ShardId, ShardResults> shards_;
};

}  // namespace wintrail
