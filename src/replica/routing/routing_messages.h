// The messages by which routing changes keep inserts exactly-once. See docs/internals/routing.md.
#pragma once

#include "rpc/network.h"
#include "shard_state/key_filter.h"
#include "shard_state/routing_state.h"

namespace wintrail {

// Asks whether `shard` stored the piece `key` before `end_version`. The shard first logs and confirms its fence, so the
// answer is final.
struct KeyLookup {
  ShardId shard;
  BatchKey key;
  RoutingVersion end_version;
  // ShardRouter::get_fence_version, which is at least `end_version`.
  RoutingVersion fence_version;
  Duration retry_age{};  // See ShardBatch. It is 0 while no shard can have forgotten the key.
};

struct KeyLookupResult {
  // Set if the piece is stored: a position at which it is visible, and durable on two replicas.
  std::optional<Position> position;
  // No key from before this version is in the shard's deduplication window any more.
  RoutingVersion expired_version;
  std::optional<Error> error;
};

// For any of the receiver's shards. The reply has one element for each lookup.
struct FindKeysRequest {
  static constexpr MessageType kType = MessageType::kFindKeys;
  using Reply = std::vector<KeyLookupResult>;

  std::vector<KeyLookup> lookups;
};

// The reply holds every key that `shard` stored before its fence `fence_version`, and maybe later ones. It has no bits
// if the shard has too many keys.
struct ReadKeyFilterRequest {
  static constexpr MessageType kType = MessageType::kReadKeyFilter;
  using Reply = KeyFilter;

  ShardId shard;
  RoutingVersion fence_version;
};

// Records `change` in the log of shard 0, unless `version` is taken, and then copies every recorded change to the
// cluster map. The reply is the last version, which is at least that of any map at the time of the request.
struct ChangeRoutingRequest {
  static constexpr MessageType kType = MessageType::kChangeRouting;
  using Reply = RoutingVersion;

  ShardId shard;
  RoutingVersion version;
  std::optional<RoutingChange> change;
  // The sender is about to create shards, so it needs the refusal that their change would get.
  bool prepares_growth = false;
};

// The encoded rows that a gateway has sent since its last report, by service hash. The values are estimates.
struct ServiceTrafficRequest {
  static constexpr MessageType kType = MessageType::kServiceTraffic;
  using Reply = bool;

  std::map<uint64_t, uint64_t> service_bytes;
};

}  // namespace wintrail
