#include "query/shard/reply_cache.h"

#include "common/checksum.h"
#include "query/shard/repetition_key.h"

namespace wintrail {
namespace {

constexpr uint64_t kEntryOverheadBytes = 256;
// Bounds the time for which dropping a shard's results holds the event loop.
constexpr size_t kMaxShardResultCount = 1024;

}  // namespace

std::optional<BatchKey> ReplyCache::make_key(const ShardQueryRequest& request) const {
  if (capacity_bytes_ == 0 || !is_result_cached(request)) return std::nullopt;
  return compute_batch_key(encode_value(request.log_scan) + encode_value(request.count_scans),
                           encode_value(std::pair(request.tenant, request.label_rules)));
}

const ScanResults* ReplyCache::find_results(const Snapshot& snapshot, BatchKey key) {
  const auto shard = shards_.find(snapshot.shard);
  if (shard == shards_.end() || !shard->second.has_same_rows(snapshot)) return nullptr;
  shard->second.is_used = true;
  const auto found = shard->second.by_key.find(key);
  return found == shard->second.by_key.end() ? nullptr : &found->second;
}

void ReplyCache::insert_results(const Snapshot& snapshot, BatchKey key, ScanResults results) {
  ShardResults& shard = shards_.try_emplace(snapshot.shard, snapshot).first->second;
  if (!shard.has_same_rows(snapshot)) {
    if (shard.origin.history_id == snapshot.history_id && shard.position > snapshot.position) return;
    clear_shard(shard);
    shard = ShardResults(snapshot);
  }
  uint64_t byte_count = kEntryOverheadBytes;
  for (const SharedBytes& result : results.results) byte_count += result.size();
  if (used_bytes_ + byte_count > capacity_bytes_ || shard.by_key.size() == kMaxShardResultCount) clear_shard(shard);
  if (used_bytes_ + byte_count > capacity_bytes_ || !shard.by_key.try_emplace(key, std::move(results)).second) return;
  shard.byte_count += byte_count;
  used_bytes_ += byte_count;
}

void ReplyCache::drop_idle_shards() {
  for (auto shard = shards_.begin(); shard != shards_.end();) {
    if (std::exchange(shard->second.is_used, false)) {
      ++shard;
    } else {
      clear_shard(shard->second);
      shards_.erase(shard++);
    }
  }
}

void ReplyCache::clear_shard(ShardResults& shard) {
  shard.by_key.clear();
  used_bytes_ -= std::exchange(shard.byte_count, 0);
}

}  // namespace wintrail
