// Asks shards which pieces they stored under an earlier routing. Lookups for one replica share a message;
// those for other shards of its node do not, because the reply waits for the slowest shard.
// The keys before a fence are final, so a shard with few of them sends a filter once, which saves most lookups.
// The cluster map keeps what shards have reported about expired keys, so that no gateway needs such a shard again.
// For the event loop thread.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <set>

#include "flow_control/node_environment.h"
#include "replica/insert/retry_limits.h"
#include "replica/routing/routing_messages.h"

namespace wintrail {

// A lookup that takes longer waits for a shard that is down, for which a request must hold no credit.
inline constexpr Duration kSlowLookupTime = 100ms;

// Calls `on_slow` if the result still exists after kSlowLookupTime.
[[nodiscard]] inline auto start_slow_lookup_timer(Runtime& runtime, std::function<void()> on_slow) {
  const TimerId timer = runtime.schedule_timer(runtime.get_time() + kSlowLookupTime, std::move(on_slow));
  return absl::Cleanup([&runtime, timer] { runtime.cancel_timer(timer); });
}

class KeyFinder {
 public:
  KeyFinder(NodeEnvironment environment, Duration deduplication_time)
      : environment_(environment), deduplication_time_(deduplication_time) {}

  // Forgets what the shards have reported if restore-log has run since, which may have given up their fences.
  void follow_epoch();
  // False once the shard has reported that its keys from before lookup.end_version have left the deduplication window,
  // or if its filter excludes the key. A filter saves lookups, so some are then sent in the background for that report.
  bool may_hold_key(const KeyLookup& lookup);
  // True if a shard may have forgotten a key since `origin_time`, so that may_hold_key proves nothing.
  bool is_old_batch(TimePoint origin_time) const {
    return origin_time != kNoDeadline &&
           !is_age_in_window(environment_.runtime.get_time() - origin_time, deduplication_time_);
  }
  // Yields KeyLookupResult::position for each of `lookups`. Fails with kRetryTooOld if a shard lacks the key, and may
  // have forgotten it since `origin_time`.
  Task<Result<std::vector<std::optional<Position>>>> find_keys(std::vector<KeyLookup> lookups, TimePoint deadline,
                                                               TimePoint origin_time = kNoDeadline);
  // Sends `lookup` in the background. Its shard renews the key, and reports its expired keys.
  void start_lookup(const KeyLookup& lookup);

  uint64_t get_lookup_count() const { return lookup_count_; }

 private:
  struct Message {
    FindKeysRequest request;
    std::vector<Future<KeyLookupResult>> results;
  };

  struct ShardKeys {
    RoutingVersion expired_version;
    // `filter` holds the keys from before this version.
    RoutingVersion filter_version;
    KeyFilter filter;
    // Of the last ReadKeyFilterRequest, unless it failed.
    RoutingVersion requested_version;
    uint32_t lookup_count = 0;
    TimePoint next_report_time;
  };

  void record_result(NodeId node, const KeyLookup& lookup, const KeyLookupResult& result);
  Task<> read_filter(NodeId node, ReadKeyFilterRequest request);
  void replace_filter(ShardKeys& keys, KeyFilter filter);
  Future<KeyLookupResult> queue_lookup(NodeId node, const KeyLookup& lookup);
  Task<> send_message(NodeId node, ShardId shard);
  Task<Status> store_position(KeyLookup lookup, TimePoint deadline, TimePoint origin_time,
                              std::optional<Position>& position);
  Task<> run_background_lookup(KeyLookup lookup);
  Task<> publish_expired_versions();

  NodeEnvironment environment_;
  Duration deduplication_time_;
  // Those that start_lookup is sending.
  std::set<std::pair<ShardId, BatchKey>> background_keys_;
  std::map<std::pair<NodeId, ShardId>, Message> queued_messages_;
  // Indexed by ShardId.
  std::vector<ShardKeys> shards_;
  Epoch epoch_;
  uint64_t filter_bytes_ = 0;
  uint64_t lookup_count_ = 0;
  TaskScope publication_;
  TaskScope tasks_;
};

}  // namespace wintrail
