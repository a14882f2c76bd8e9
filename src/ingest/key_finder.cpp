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

}  // namespace

void KeyFinder::follow_epoch() {
  const Epoch epoch = environment_.directory.get_map()->epoch;
  if (std::exchange(epoch_, epoch) == epoch) return;
  shards_.clear();
  filter_bytes_ = 0;
}

bool KeyFinder::may_hold_key(const KeyLookup& lookup) const {
  if (lookup.shard.value >= shards_.size()) return true;
  const ShardKeys& keys = shards_[lookup.shard.value];
  if (keys.expired_version >= lookup.end_version) return false;
  return keys.filter_version < lookup.end_version || keys.filter.may_contain_key(lookup.key);
}

Task<Result<std::vector<std::optional<Position>>>> KeyFinder::find_keys(std::vector<KeyLookup> lookups,
                                                                        TimePoint deadline) {
  lookup_count_ += lookups.size();
  std::vector<std::optional<Position>> positions(lookups.size());
  TaskGroup<Status> calls(environment_.runtime);
  for (size_t index = 0; index < lookups.size(); ++index) {
    calls.spawn_task(store_position(lookups[index], deadline, positions[index]));
  }
  while (const auto status = co_await calls.wait_for_result()) {
    if (!*status) co_return status->get_error();
  }
  co_return positions;
}

Task<Status> KeyFinder::store_position(KeyLookup lookup, TimePoint deadline, std::optional<Position>& position) {
  Runtime& runtime = environment_.runtime;
  std::string last_error = "no replica answered in time";
  MachineHealth& health = environment_.flow_control.health;
  bool is_first_attempt = true;
  std::optional<NodeId> overdue_node;
  TimePoint attempt_time = runtime.get_time();
  while (environment_.directory.has_quorum()) {
    // The writer and then the standby have the key index in memory.
    for (const NodeId node : health.rank_replicas(lookup.shard, ReplicaUse::kInsert)) {
      const TimePoint now = runtime.get_time();
      advance_retry_age(lookup.retry_age, now - std::exchange(attempt_time, now));
      const TimePoint due_time = std::min(deadline, now + kFirstReplicaTimeout);
      const std::optional<KeyLookupResult> result =
          co_await queue_lookup(node, lookup).wait_until(is_first_attempt ? due_time : deadline);
      if (std::exchange(is_first_attempt, false) && !result) overdue_node = node;
      if (result && !result->error) {
        // Otherwise the delivery would wait for the same replica. A slow store delays every replica alike.
        if (overdue_node && overdue_node != node && runtime.get_time() < due_time)
          health.record_refusal(lookup.shard, *overdue_node, ReplicaUse::kInsert);
        record_result(node, lookup, *result);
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
  if (keys.expired_version >= keys.filter_version) replace_filter(keys, {});
  if (std::max(keys.expired_version, keys.requested_version) >= lookup.end_version) return;
  if (++keys.lookup_count % kLookupsPerFilterRequest != 0 || filter_bytes_ >= kMaxFilterBytes) return;
  keys.requested_version = lookup.fence_version;
  tasks_.spawn_task(read_filter(node, {lookup.shard, lookup.fence_version}));
}

Task<> KeyFinder::read_filter(NodeId node, ReadKeyFilterRequest request) {
  const Epoch epoch = epoch_;
  Result<KeyFilter> filter = co_await call_node(environment_.network, node, request);
  if (epoch != epoch_ || request.shard.value >= shards_.size()) co_return;
  ShardKeys& keys = shards_[request.shard.value];
  if (!filter) keys.requested_version = keys.filter_version;
  if (!filter || filter->bits.empty() || request.fence_version < keys.filter_version) co_return;
  keys.filter_version = request.fence_version;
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
