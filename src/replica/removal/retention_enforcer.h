// Keeps the retention in the log, and appends the DropRange entries that expire old parts and abandoned staged files.
#pragma once

#include <optional>

#include "replica/insert/deduplicator.h"
#include "replica/log/age_keeper.h"
#include "replica/quorum.h"

namespace wintrail {

// Returns the leading target parts that have passed `retention`, and none while the expiry is suspended. Without
// `peer_time_ns`, the result is only a reason to ask a peer.
std::span<const LoggedPart> find_parts_past(const ShardCore& core, Duration retention,
                                            std::optional<int64_t> peer_time_ns);

// The invariant of every entry that expires rows, checked once more just before its append. It fails, and logs an
// error, unless `setting` has `retention` and the blocks up to `last_block` have existed for that long.
Status check_expiry(const ShardCore& core, const RetentionSetting& setting, Duration retention, BlockNumber last_block);

class RetentionEnforcer {
 public:
  RetentionEnforcer(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator);

  // The last logged setting that this replica has seen two replicas confirm.
  RetentionSetting get_confirmed_setting() const { return confirmed_setting_; }

 private:
  struct BlockObservations {
    uint64_t log_generation = 0;
    // The blocks up to this one have been examined.
    BlockNumber last_block;
    // When the ages of ShardLog::get_block_times were last saved.
    TimePoint save_time;
  };

  Task<> enforce_retention();
  bool has_unrecorded_setting() const;
  Task<> record_setting();
  Task<> restore_longer_setting();
  void observe_future_parts();
  std::span<const LoggedPart> find_expired_parts(std::optional<int64_t> peer_time_ns = {}) const;
  // Adds to `change` the keys that must outlive `parts`, and yields the number of leading parts that may then be
  // dropped.
  Task<size_t> save_batch_keys(std::vector<LoggedPart> parts, TimeBounds time, ExpiredKeyChange& change);
  Task<> drop_expired_parts();
  // True if the state has keys of expired parts, and all have left the deduplication window at `time_ns`.
  bool has_only_outdated_keys(int64_t time_ns) const;
  Task<> drop_outdated_keys();
  bool has_abandoned_stage() const;
  Task<> expire_abandoned_stages();

  ShardCore& core_;
  Quorum& quorum_;
  Deduplicator& deduplicator_;
  // Until then, keys that did not fit into the state are not read again.
  TimePoint key_retry_time_;
  BlockObservations observations_;
  RetentionSetting confirmed_setting_;
  AgeKeeper age_keeper_{core_};
  TaskScope tasks_;
};

}  // namespace wintrail
