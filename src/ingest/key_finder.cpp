#include "ingest/key_finder.h"

#include "replica/insert/insert_messages.h"

#include "ingest/retry_refusal.h"

namespace wintrail {
namespace {

constexpr Duration kFlushDelay = 10ms;
constexpr Duration kRetryDelay = 100ms;
// How long the first replica has before the next one is asked.
constexpr Duration kFirstReplicaTimeout = 700ms;
// So that a gateway with few batches fetches no filters, and a failed fetch is not repeated at once.
constexpr uint32_t kLookupsPerFilterRequest = 8;
constexpr uint64_t kMaxFilterBytes = 64 << 20;
constexpr Duration kBackgroundTimeout = 5s;
// The reports of up to this fraction of the deduplication window share a change of the map: 56 s by default.
constexpr int kPublicationsPerWindow = 64;
constexpr int kReportsPerWindow = 8;

RoutingVersion get_published_version(const ClusterMap& map, ShardId shard) {
  const bool is_known = map.expired_key_epoch == map.epoch && shard.value < map.expired_key_versions.size();
  return is_known ? map.expired_key_versions[shard.value] : RoutingVersion();
}

}  // namespace

void KeyFinder::follow_epoch() {
  const Epoch epoch = environment_.directory.get_map()->epoch;
  if (std::exchange(epoch_, epoch) == epoch) return;
  shards_.clear();
  filter_bytes_ = 0;
}

bool KeyFinder::may_hold_key(const KeyLookup& lookup) {
  if (get_published_version(*environment_.directory.get_map(), lookup.shard) >= lookup.end_version) return false;
  if (lookup.shard.value >= shards_.size()) return true;
  ShardKeys& keys = shards_[lookup.shard.value];
  if (keys.expired_version >= lookup.end_version) return false;
  if (keys.filter_version < lookup.end_version || keys.filter.may_contain_key(lookup.key)) return true;
  if (const TimePoint now = environment_.runtime.get_time(); now >= keys.next_report_time) {
    keys.next_report_time = now + (deduplication_time_ / kReportsPerWindow);
    start_lookup(lookup);
  }
  return false;
}

Task<Result<std::vector<std::optional<Position>>>> KeyFinder::find_keys(std::vector<KeyLookup> lookups,
                                                                        TimePoint deadline, TimePoint origin_time) {
  lookup_count_ += lookups.size();
  std::vector<std::optional<Position>> positions(lookups.size());
  TaskGroup<Status> calls(environment_.runtime);
  for (size_t index = 0; index < lookups.size(); ++index) {
    calls.spawn_task(store_position(lookups[index], deadline, origin_time, positions[index]));
  }
  while (const auto status = co_await calls.wait_for_result()) {
    if (!*status) co_return status->get_error();
  }
  co_return positions;
}

void KeyFinder::start_lookup(const KeyLookup& lookup) {
  if (background_keys_.emplace(lookup.shard, lookup.key).second) tasks_.spawn_task(run_background_lookup(lookup));
}

Task<> KeyFinder::run_background_lookup(KeyLookup lookup) {
  std::optional<Position> position;
  (void)co_await store_position(lookup, environment_.runtime.get_time() + kBackgroundTimeout, kNoDeadline, position);
  background_keys_.erase({lookup.shard, lookup.key});
}

Task<Status> KeyFinder::store_position(KeyLookup lookup, TimePoint deadline, TimePoint origin_time,
                                       std::optional<Position>& position) {
  Runtime& runtime = environment_.runtime;
  std::string last_error = "no replica answered in time";
  MachineHealth& health = environment_.flow_control.health;
  const Epoch epoch = epoch_;
  bool is_first_attempt = true;
  std::optional<NodeId> overdue_node;
  while (environment_.directory.has_quorum()) {
    // The writer and then the standby have the key index in memory.
    for (const NodeId node : health.rank_replicas(lookup.shard, ReplicaUse::kInsert)) {
      const TimePoint now = runtime.get_time();
      if (is_old_batch(origin_time)) lookup.retry_age = now - origin_time;
      const TimePoint due_time = std::min(deadline, now + kFirstReplicaTimeout);
      std::optional<KeyLookupResult> result =
          co_await queue_lookup(node, lookup).wait_until(is_first_attempt ? due_time : deadline);
      if (std::exchange(is_first_attempt, false) && !result) overdue_node = node;
      // The shard may have answered at any time until now, but its margin covers only a short transit.
      if (result && !result->error && !result->position && is_old_batch(origin_time) &&
          runtime.get_time() - origin_time > lookup.retry_age + get_retry_age_margin(deduplication_time_)) {
        result->error = make_error(ErrorCode::kTimeout, "node {} answered too late", node);
      }
      if (result && !result->error) {
        // Otherwise the delivery would wait for the same replica. A slow store delays every replica alike.
        if (overdue_node && overdue_node != node && runtime.get_time() < due_time)
          health.record_refusal(lookup.shard, *overdue_node, ReplicaUse::kInsert);
        if (epoch == epoch_) record_result(node, lookup, *result);
        position = result->position;
        co_return Ok{};
      }
      if (result && is_retry_refusal(*result->error)) co_return *result->error;
      if (result) last_error = result->error->message;
      if (runtime.get_time() >= deadline) {
        co_return make_error(ErrorCode::kNotEnoughReplicas,
                             "shard {} cannot tell whether it stored this batch before routing version {}: {}",
                             lookup.shard, lookup.end_version, last_error);
      }
    }
    co_await sleep_for(runtime, kRetryDelay);
  }
  co_return make_error(ErrorCode::kNoQuorum, "the coordination store has no quorum, so inserts are refused");
}

void KeyFinder::record_result(NodeId node, const KeyLookup& lookup, const KeyLookupResult& result) {
  shards_.resize(std::max<size_t>(shards_.size(), lookup.shard.value + 1));
  ShardKeys& keys = shards_[lookup.shard.value];
  keys.expired_version = std::max(keys.expired_version, result.expired_version);
  const ClusterMap& map = *environment_.directory.get_map();
  if (keys.expired_version > get_published_version(map, lookup.shard) && map.has_newest_format() &&
      publication_.get_task_count() == 0) {
    publication_.spawn_task(publish_expired_versions());
  }
  if (keys.expired_version >= keys.filter_version) replace_filter(keys, {});
  // No filter covers the current group.
  if (lookup.end_version > lookup.fence_version) return;
  if (std::max(keys.expired_version, keys.requested_version) >= lookup.end_version) return;
  if (++keys.lookup_count % kLookupsPerFilterRequest != 0 || filter_bytes_ >= kMaxFilterBytes) return;
  keys.requested_version = lookup.fence_version;
  tasks_.spawn_task(read_filter(node, {lookup.shard, lookup.fence_version}));
}

Task<> KeyFinder::publish_expired_versions() {
  Runtime& runtime = environment_.runtime;
  const Duration max_delay = std::max<Duration>(deduplication_time_ / kPublicationsPerWindow, 1s);
  const auto add_versions = [this](ClusterMap& map) {
    if (map.epoch != epoch_ || !map.has_newest_format()) return;
    for (ShardId shard; shard.value < shards_.size(); shard = shard + 1) {
      const RoutingVersion version = shards_[shard.value].expired_version;
      if (version <= get_published_version(map, shard)) continue;
      if (std::exchange(map.expired_key_epoch, epoch_) != epoch_) map.expired_key_versions.clear();
      map.expired_key_versions.resize(std::max<size_t>(map.expired_key_versions.size(), shard.value + 1));
      map.expired_key_versions[shard.value] = version;
    }
  };
  while (true) {
    // Gateways get the same reports, so the first one usually publishes for all.
    co_await sleep_for(runtime, (max_delay + Duration(runtime.draw_random() % max_delay.count())) / 2);
    ClusterMap map = *environment_.directory.get_map();
    add_versions(map);
    if (map == *environment_.directory.get_map()) co_return;
    (void)co_await environment_.directory.update_map(add_versions);
  }
}

Task<> KeyFinder::read_filter(NodeId node, ReadKeyFilterRequest request) {
  const Epoch epoch = epoch_;
  Result<KeyFilter> filter = co_await call_node(environment_.network, node, request);
  if (epoch != epoch_ || request.shard.value >= shards_.size()) co_return;
  ShardKeys& keys = shards_[request.shard.value];
  if (!filter) keys.requested_version = keys.filter_version;
  if (!filter || filter->bits.empty() || request.fence_version < keys.filter_version) co_return;
  keys.filter_version = request.fence_version;
  keys.next_report_time = environment_.runtime.get_time() + (deduplication_time_ / kReportsPerWindow);
  replace_filter(keys, std::move(*filter));
}

void KeyFinder::replace_filter(ShardKeys& keys, KeyFilter filter) {
  filter_bytes_ += filter.bits.size() - keys.filter.bits.size();
  std::swap(keys.filter.bits, filter.bits);
}

Future<KeyLookupResult> KeyFinder::queue_lookup(NodeId node, const KeyLookup& lookup) {
  Message& message = queued_messages_[{node, lookup.shard}];
  message.request.lookups.push_back(lookup);
  if (message.results.empty()) tasks_.spawn_task(send_message(node, lookup.shard));
  return message.results.emplace_back(environment_.runtime);
}

Task<> KeyFinder::send_message(NodeId node, ShardId shard) {
  co_await sleep_for(environment_.runtime, kFlushDelay);
  const Message message = std::move(queued_messages_.extract({node, shard}).mapped());
  auto reply = co_await call_node(environment_.network, node, message.request);
  if (reply && reply->size() != message.results.size()) {
    reply = make_error(ErrorCode::kCorrupt, "node {} answered {} of {} lookups", node, reply->size(),
                       message.results.size());
  }
  for (size_t index = 0; index < message.results.size(); ++index) {
    message.results[index].set_value(reply ? std::move((*reply)[index]) : KeyLookupResult{.error = reply.get_error()});
  }
}

}  // namespace wintrail
