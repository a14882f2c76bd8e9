// The messages by which a shard's replicas share their logs.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordination/cluster_directory.h"
#include "coordination/log_store.h"
#include "rpc/network.h"
#include "shard_state/log_report.h"

namespace wintrail {

// The state of a replica's log. Nearly every request and reply carries one, so logs spread with other traffic.
struct LogExchange {
  // 0 if the replica has no log.
  Epoch epoch;
  // The highest committed entry that it knows, fsynced or not.
  ChainPoint head;
  // 0 unless it is current.
  Position durable_position;
  // The highest position that it knows to be in two replicas' local logs.
  Position quorum_durable_position;
  // It has caught up since it started, so `head` covers every entry that it ever confirmed.
  bool is_current = false;
  // Consecutive entries that the receiver is thought to lack.
  std::vector<std::string> entries;
  // Only a node of format version 1 reads this, and then does not take the store for verified.
  bool is_awaiting_store = true;
  int64_t unix_time_ns = 0;
  // See FenceLogRequest.
  Epoch fenced_epoch;
  // See LogProvenance.
  bool is_incomplete = false;
  // The incarnation that its node last saw, and the highest position that the store has shown since that began.
  std::optional<StoreIncarnation> store_incarnation;
  Position stored_position;
  // See ShardLog::list_predecessors.
  ReplicaSet predecessors;
  // Only in the reply to a SyncLogRequest. See read_retirement.
  EpochPosition retirement;
  // Only in a reply: those of the logged nodes, by the sender's cluster map.
  AddressChecksums addresses;
  // A restart would find its log missing or incomplete. An earlier release does not tell.
  bool lacks_saved_log = false;
  // See ShardLog.
  bool may_have_retired = false;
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
  bool reserved_reads_lost_parts = false;
  // See rpc/paged_reply.h.
  uint64_t reply_id = 0;
};

// Makes the receiver record durably that it applies and confirms nothing more in any epoch before `epoch`. So the reply
// holds everything that it will ever have confirmed in those. Epoch 0 only reads.
struct FenceLogRequest {
  static constexpr MessageType kType = MessageType::kFenceLog;
  using Reply = LogReport;

  ShardId shard;
  Epoch epoch;
  // The inserted parts whose batch keys the reply should hold, if the receiver has their files.
  std::vector<LoggedPart> key_parts;
  // See ShardLog::hold_routing.
  bool may_give_up = false;
  // See rpc/paged_reply.h.
  uint64_t reply_id = 0;
};

struct ClusterMapRequest {
  static constexpr MessageType kType = MessageType::kClusterMap;
  using Reply = ClusterMap;

  // The receiver adopts it if it is newer than its own.
  std::optional<ClusterMap> map;
  // Instead of `map`. The reply is then empty.
  std::optional<RoutingUpdate> routing_update;
  // If above 0, the reply waits until the receiver has fsynced its map's lineage, or is kDiskFailure after this time.
  Duration save_timeout{};
};

}  // namespace wintrail
