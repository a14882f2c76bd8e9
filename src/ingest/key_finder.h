// Asks shards which pieces they stored under an earlier routing. Lookups for one node share a message.
// For the event loop thread.
#pragma once

#include <map>

#include "flow_control/node_environment.h"
#include "replica/routing_messages.h"

namespace wintrail {

class KeyFinder {
 public:
  explicit KeyFinder(NodeEnvironment environment) : environment_(environment) {}

  // False once `shard` has reported that its keys from before `end_version` have left the deduplication window.
  bool may_hold_keys(ShardId shard, RoutingVersion end_version) const {
    return shard.value >= expired_versions_.size() || expired_versions_[shard.value] < end_version;
  }
  // Yields KeyLookupResult::position for each of `lookups`.
  Task<Result<std::vector<std::optional<Position>>>> find_keys(std::vector<KeyLookup> lookups, TimePoint deadline);

  uint64_t get_lookup_count() const { return lookup_count_; }

 private:
  struct Message {
    FindKeysRequest request;
    std::vector<Future<KeyLookupResult>> results;
  };

  Future<KeyLookupResult> queue_lookup(NodeId node, const KeyLookup& lookup);
  Task<> send_message(NodeId node);
  Task<Status> store_position(KeyLookup lookup, TimePoint deadline, std::optional<Position>& position);

  NodeEnvironment environment_;
  std::map<NodeId, Message> queued_messages_;
  // Indexed by ShardId.
  std::vector<RoutingVersion> expired_versions_;
  uint64_t lookup_count_ = 0;
  TaskScope tasks_;
};

}  // namespace wintrail
