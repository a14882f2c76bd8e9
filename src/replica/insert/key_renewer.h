// Keeps the key of a batch in the deduplication window for as long as its client retries, as it does while another
// shard is down. No reply waits for a renewal; if one fails, the next retry causes another.
#pragma once

#include <set>

#include "replica/insert/deduplicator.h"
#include "replica/quorum.h"

namespace wintrail {

class KeyRenewer {
 public:
  KeyRenewer(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator)
      : core_(core), quorum_(quorum), deduplicator_(deduplicator) {}

  // Call this once two replicas have confirmed the key's block, so that the key of a lost part still expires.
  void record_retry(const BatchKey& key);
  // Call this after each new block. Now and then, it removes the renewed keys that have left the window.
  void record_block();

 private:
  // A key is renewed at most once in this time.
  Duration get_renewal_period() const { return core_.context.options.deduplication_time / 4; }
  void start_renewals();
  Task<> renew_keys();
  // Returns false if the entry must be proposed again.
  Task<bool> propose_renewal();
  // Completes the index, and searches `keys` and their omission keys.
  Task<Status> search_keys(const std::set<BatchKey>& keys, ArchivedKeys& archived);
  // Lists those that the piece may have, if it has any.
  std::vector<BatchKey> list_omission_keys(const BatchKey& piece_key, const ArchivedKeys& archived);

  ShardCore& core_;
  Quorum& quorum_;
  Deduplicator& deduplicator_;
  std::set<BatchKey> retried_keys_;
  TimePoint next_expiry_time_;
  TaskScope tasks_;
};

}  // namespace wintrail
