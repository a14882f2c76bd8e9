// Keeps the key of a batch in the deduplication window for as long as its client retries, as it does while another
// shard is down. The answer to a retry waits for the renewal, so that no failure of the writer can lose it.
#pragma once

#include <set>

#include "replica/insert/deduplicator.h"
#include "replica/quorum.h"

namespace wintrail {

class KeyRenewer {
 public:
  KeyRenewer(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator)
      : core_(core), quorum_(quorum), deduplicator_(deduplicator), renewed_(core.context.runtime) {}

  // For retries whose `keys` the index has found in `block`. Succeeds once two replicas have the block, and the renewal
  // of each key that is due for one. A failure may reset the index.
  Task<Status> confirm_retries(BlockNumber block, std::vector<BatchKey> keys, TimePoint deadline);
  // Call this after each new block. Now and then, it removes the renewed keys that have left the window.
  void record_block();

 private:
  // A key is renewed at most once in this time.
  Duration get_renewal_period() const { return core_.context.options.deduplication_time / 4; }
  bool is_renewal_due(const BatchKey& key, BlockNumber block) const;
  // Succeeds once the log has the renewals.
  Task<Status> wait_for_renewal(BlockNumber block, std::vector<BatchKey> keys, TimePoint deadline);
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
  // Those of retried_keys_ and of the current proposal, with the log's generation and the block in which a retry found
  // each. The index may forget a key before its renewal.
  std::map<BatchKey, std::pair<uint64_t, BlockNumber>> pending_keys_;
  Signal renewed_;
  TimePoint next_entry_time_;
  TimePoint next_expiry_time_;
  TaskScope tasks_;
};

}  // namespace wintrail
