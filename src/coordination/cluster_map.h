// The cluster's nodes, placement and shared settings. It changes rarely, as a whole, by compare-and-swap.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/time.h"
#include "shard_state/lineage.h"
#include "shard_state/logged_part.h"
#include "shard_state/retention_setting.h"
#include "shard_state/routing_state.h"

namespace wintrail {

// The newest ClusterMap::format_version that this binary reads. No cluster has version 3, which marks some data
// directories of version 2.
inline constexpr uint32_t kClusterFormatVersion = 5;
// That of the only earlier release that runs beside this one.
inline constexpr uint32_t kPreviousClusterFormatVersion = 4;

inline constexpr uint32_t kMaxShardCount = 10'000;

enum class NodeState : uint8_t {
  kActive,
  kDraining,  // Receives no new replicas; its replicas move elsewhere.
  kRemoved,   // Keeps its index, so that ids are never reused.
};

struct NodeRecord {
  std::string name;
  std::string machine;
  std::string site;          // Optional: a failure domain above the machine.
  std::string peer_address;  // host:port, as advertised.
  std::string url;           // The client endpoint, as advertised.
  NodeState state = NodeState::kActive;
  std::optional<NodeId> successor;  // While draining: the node that takes its replicas wherever it can.
  bool is_gateway_only = false;     // It serves clients, and never holds a replica.

  bool operator==(const NodeRecord&) const = default;
};

// The replica for which a temporary one stands in.
struct AbsentReplica {
  NodeId node;
  // Its former index in ShardPlacement::replicas.
  uint32_t index = 0;

  bool operator==(const AbsentReplica&) const = default;
};

// To move a replica, overwrite one element of `replicas` and add the old node to `retiring_replicas`. The shard's
// replicas then log the change, the new one rebuilds and clears `retiring_replicas`, and the old one deletes its
// files. `replicas` must never be more than one node away from the set that the shard's log last named: while a move
// is in progress, only the incoming node may be overwritten again.
struct ShardPlacement {
  ReplicaSet replicas;
  std::vector<NodeId> retiring_replicas;
  // The node that the move in progress is rebuilding. Meaningful only while retiring_replicas is not empty.
  NodeId incoming_replica;
  // Set while the move is temporary: it does not finish, so this node stays in `retiring_replicas` and keeps its files.
  // The incoming replica is then the last of `replicas`. Never set before format version 4.
  std::optional<AbsentReplica> absent_replica;
  // The copyset to which a rebalance is moving the shard, one replica at a time. Empty before format version 4.
  ReplicaSet planned_replicas;

  bool operator==(const ShardPlacement&) const = default;
  bool is_moving() const { return !retiring_replicas.empty(); }
  bool is_temporary_replica(NodeId node) const { return absent_replica && incoming_replica == node; }
  bool is_absent_replica(NodeId node) const { return absent_replica && absent_replica->node == node; }
  // `replicas` as it will be once the absent replica has returned.
  ReplicaSet list_permanent_replicas() const {
    ReplicaSet nodes = replicas;
    if (absent_replica) {
      std::erase(nodes, incoming_replica);
      nodes.insert(nodes.begin() + std::min<ptrdiff_t>(absent_replica->index, std::ssize(nodes)), absent_replica->node);
    }
    return nodes;
  }
};

// It decides only what is uploaded next. Each object's address is in its shard's log.
struct TierSetting {
  std::string location;
  // A part is uploaded this long after its last insert.
  Duration min_age{};

  bool operator==(const TierSetting&) const = default;
};

struct ClusterMap {
  ClusterId cluster_id;
  Epoch epoch{1};
  uint64_t version = 1;
  // Of routing version 0. ShardRouter has the present value.
  uint32_t shards_per_group = 6;
  bool are_merges_paused = false;
  std::vector<NodeRecord> nodes;       // Indexed by NodeId.
  std::vector<ShardPlacement> shards;  // Indexed by ShardId.
  bool is_rebalancing = false;
  // The newest version of stored formats and peer messages that every node can read. Nodes write and send nothing
  // newer. A version 1 node that rewrites the map drops this field and all later ones, so those keep their defaults
  // until it is 2.
  uint32_t format_version = 1;
  // How long lines are kept after their insert. Nothing expires until SettingsNegotiator or an operator has set it.
  std::optional<Duration> retention;
  // The shard count of routing version 0. It is 0 until shards are added.
  uint32_t initial_shard_count = 0;
  // A copy of those in the log of shard 0. Element N makes routing version N + 1.
  std::vector<RoutingChange> routing_changes;
  // See RetentionSetting. It grows with each change of `retention` after the first.
  uint64_t retention_version = 0;
  // Grows with each give-up, and each restore-log that restores every shard. A map that missed one may have routing
  // changes that were given up.
  uint32_t restore_count = 0;
  // Where an added shard's log starts. Above 0 only in a cluster that was restored from a backup, which must refuse the
  // old cluster's positions.
  Position first_position;
  // When the cluster was restored from a backup. That copies each shard at another moment, so an earlier line may lack
  // its alias row.
  std::optional<int64_t> restore_time_ns;
  // Random after `bootstrap --repeat`, and otherwise 0. A lost cluster with the same id may have left backups.
  uint64_t bootstrap_id = 0;
  // Empty before format version 4. Read it through get_lineage.
  Lineage lineage;
  // From a give-up, which may have lost a longer retention, or the restore of a backup with lines past a tenant's
  // retention, until the operator sets the cluster's retention.
  bool is_expiry_suspended = false;
  // Set when the cluster is created, and never changed, because the service selects a line's shard: a retry under
  // another rule would be stored twice. See EventMapper.
  bool names_containers_by_pod_label = false;
  // Grows when a recover-quarantine begins to insert and when it ends, so it is odd in between. See QuarantineRun.
  uint64_t quarantine_run_count = 0;
  // Only from format version 4 on.
  std::optional<TierSetting> tiering;
  // The last give-up after which the operator has resumed the collection of objects. See is_collection_suspended.
  GiveUpId collection_lineage_id;
  // See RetentionSetting. Only from format version 4 on.
  TenantRetentions tenant_retentions;
  // In bytes a second, by tenant. Only from format version 4 on. See IngestQuotas.
  std::map<std::string, uint64_t, std::less<>> ingest_rates;
  // Indexed by ShardId: the KeyLookupResult::expired_version that gateways have seen in `expired_key_epoch`. Only from
  // format version 5 on. See KeyFinder.
  std::vector<RoutingVersion> expired_key_versions;
  Epoch expired_key_epoch;

  bool operator==(const ClusterMap&) const = default;
  // False while a node of the previous release may be a member.
  bool has_newest_format() const { return format_version >= kClusterFormatVersion; }
  // False until the raise of a cluster from before the previous release, whose nodes drop the later fields of the map.
  bool has_supported_format() const { return format_version >= kPreviousClusterFormatVersion; }
  uint32_t get_initial_shard_count() const {
    return initial_shard_count > 0 ? initial_shard_count : static_cast<uint32_t>(shards.size());
  }
  // Its duration is 0 while there is no retention.
  RetentionSetting get_retention_setting() const {
    return {retention_version, retention.value_or(0s), tenant_retentions};
  }
  void assign_retention_setting(RetentionSetting setting) {
    retention_version = setting.version;
    retention = setting.duration;
    tenant_retentions = std::move(setting.tenant_durations);
  }
  RoutingVersion get_routing_version() const { return RoutingVersion(static_cast<uint32_t>(routing_changes.size())); }
};

// Has no replicas if the map lacks `shard`. A rollback of the store can remove a shard to which nothing was routed yet.
inline const ShardPlacement& get_placement(const ClusterMap& map, ShardId shard) {
  static const ShardPlacement kAbsent;
  return shard.value < map.shards.size() ? map.shards[shard.value] : kAbsent;
}

}  // namespace wintrail
