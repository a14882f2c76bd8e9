// The messages by which a shard's replicas share their logs.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordination/cluster_map.h"
#include "io/network.h"
#include "replication/log_chain.h"

namespace wintrail {

// What a replica says about its log. Nearly every request and reply carries one, so logs spread with other traffic.
struct LogExchange {
  // 0 if the replica has no log.
  Epoch epoch;
  // The highest committed entry that it knows, fsynced or not.
  ChainPoint head;
  Position durable_position;
  // The highest position that it knows to be in two replicas' local logs.
  Position agreed_position;
  // It has caught up since it started, so `head` covers every entry that it ever confirmed.
  bool is_current = false;
  // Consecutive entries that the receiver is thought to lack.
  std::vector<std::string> entries;
  // It awaits a reply from the store, which may bring entries past `head`.
  bool is_awaiting_store = false;
  int64_t unix_time_ns = 0;
};

// Also serves as the freshness probe.
struct SyncLogRequest {
  static constexpr MessageType kType = MessageType::kSyncLog;
  using Reply = LogExchange;

  ShardId shard;
  LogExchange log;
};

// Succeeds once the receiver has fsynced the log up to log.head, and parts that cover `blocks`.
struct ConfirmRequest {
  static constexpr MessageType kType = MessageType::kConfirm;
  using Reply = LogExchange;

  ShardId shard;
  LogExchange log;
  BlockRange blocks;
};

struct ReadCheckpointRequest {
  static constexpr MessageType kType = MessageType::kReadCheckpoint;
  using Reply = Checkpoint;

  ShardId shard;
};

struct FenceLogReply {
  Checkpoint checkpoint;
  Epoch fenced_epoch;
};

// Makes the receiver promise, durably, to apply and confirm nothing more in any epoch before `epoch`. So the reply
// holds everything that it will ever have confirmed in those. Epoch 0 only reads.
struct FenceLogRequest {
  static constexpr MessageType kType = MessageType::kFenceLog;
  using Reply = FenceLogReply;

  ShardId shard;
  Epoch epoch;
};

struct ClusterMapRequest {
  static constexpr MessageType kType = MessageType::kClusterMap;
  using Reply = ClusterMap;

  // The receiver adopts it if it is newer than its own.
  std::optional<ClusterMap> map;
};

}  // namespace wintrail
