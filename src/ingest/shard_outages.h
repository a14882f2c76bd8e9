// The shards that have let a piece time out and answered none since. One batch at a time probes such a shard, and the
// others are refused without waiting for it, so they do not occupy their clients' connections. For the event loop
// thread. See journal/shard-batches.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "flow_control/request_outcomes.h"

namespace wintrail {

class ShardOutages {
 public:
  // `outcomes` must outlive this. A probe that lasts `probe_time` shows that the outage continues.
  ShardOutages(RequestOutcomes& outcomes, Duration probe_time, Duration deduplication_time)
      : outcomes_(outcomes), probe_time_(probe_time), generation_time_(deduplication_time / kGenerationsPerWindow) {}

  // A piece that was first sent at `start_time` has timed out with `error`.
  void record_timeout(ShardId shard, const Error& error, TimePoint start_time, TimePoint now);
  // Forgets those that have ended. Returns true if any remains.
  bool update_outages(TimePoint now);
  // Fails if a new piece must be refused. Appends `shard` to `probed_shards` if the piece becomes its probe.
  Status check_shard(ShardId shard, TimePoint now, std::vector<ShardId>& probed_shards);
  void end_probe(ShardId shard);

  // The other pieces of a refused batch are stored, which also renews their keys. A retry skips that for a short time.
  void record_partial_batch(const BatchKey& refused_key) { partial_keys_.insert(refused_key); }
  bool is_partial_batch(const BatchKey& refused_key) const {
    return partial_keys_.contains(refused_key) || older_partial_keys_.contains(refused_key);
  }

 private:
  // A key stays for up to two generations, which is 30 s by default.
  static constexpr int kGenerationsPerWindow = 240;

  struct Outage {
    Error error;
    TimePoint timeout_time;
    std::optional<TimePoint> probe_start_time;
  };

  RequestOutcomes& outcomes_;
  Duration probe_time_;
  Duration generation_time_;
  std::map<ShardId, Outage> outages_;
  absl::flat_hash_set<BatchKey> partial_keys_;
  absl::flat_hash_set<BatchKey> older_partial_keys_;
  TimePoint generation_start_time_;
};

}  // namespace wintrail
