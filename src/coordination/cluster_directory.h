// A node's view of the cluster map. It polls the store once a second, which doubles as the quorum probe, and keeps a
// copy on disk so that a node can start and serve reads while the store is down.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "coordination/cluster_map.h"
#include "coordination/key_value_store.h"
#include "coordination/map_ancestry.h"
#include "coordination/store_lease.h"
#include "disk/file_system.h"
#include "runtime/async.h"

namespace wintrail {

// Writes `map` and an empty log for each of its shards into an empty store. Only an explicit bootstrap command may
// call this. Safe to repeat with the same map; yields kConflict if the store holds another cluster.
// While `incarnation` lasts, two of a shard's replicas can start without the third.
Task<Status> initialize_cluster(KeyValueStore& store, ClusterMap map, StoreIncarnation incarnation = {});
// Its first step, for a caller that creates the logs itself. Yields the stored map, which may be an earlier attempt's.
Task<Result<ClusterMap>> claim_store(KeyValueStore& store, ClusterMap map);

// Blocks, and throws Failure. ClusterDirectory does this by itself while its event loop runs.
void save_cluster_map(FileSystem& file_system, const std::string& data_directory, const ClusterMap& map);

// Turns the previous map into the one with `checksum`. It is far smaller than the map, which grows with the cluster.
struct RoutingUpdate {
  RoutingChange change;
  uint64_t checksum = 0;
};

// `map` must have a routing change.
RoutingUpdate make_routing_update(const ClusterMap& map);

class ClusterDirectory {
 public:
  // Maps of any other cluster than `cluster_id` are ignored.
  ClusterDirectory(Runtime& runtime, FileSystem& file_system, KeyValueStore& store, ClusterId cluster_id,
                   std::string data_directory);

  // Loads the copy on disk before it returns, so that a restarted node has a map for its first request. Then polls.
  void start_polling();

  // Null until a map has been read from the disk or the store. It never goes back to an older map.
  const std::shared_ptr<const ClusterMap>& get_map() const { return map_; }
  // The map that an earlier process had saved on this disk, or null.
  const std::shared_ptr<const ClusterMap>& get_loaded_map() const { return loaded_map_; }
  // Notified when the map or has_quorum changes.
  Signal& get_change_signal() { return changed_; }
  // False once the store has failed to answer for about two seconds.
  bool has_quorum() const { return has_quorum_; }
  // Until then, the map is the saved one, whose routing a restore-log may have given up.
  bool has_read_store() const { return has_read_store_; }
  // True if the store answers but its map is missing, damaged or no successor of this node's: it needs restore-log.
  bool is_store_behind() const { return is_store_behind_; }
  // Fails with kLogDiverged once the store has shown a map whose lineage is incomparable with this node's. Either may
  // be the abandoned one, so the node serves nothing until the operator has chosen. The same holds for two maps of
  // which one drops the other's routing, unless the store has this node's.
  Status check_lineage() const;
  // True while the store holds another cluster's map. That counts as no quorum.
  bool is_store_foreign() const { return is_store_foreign_; }
  // True if the latest of the regular polls has found this cluster in the store.
  bool is_store_confirmed() const { return runtime_.get_time() < confirmation_expiry_time_; }
  // The map can be tens of kilobytes, so nodes poll a small key that changes with it.
  static constexpr const char* kVersionKey = "map_version";
  bool is_own_version(std::string_view value) const { return value.starts_with(fmt::format("{} ", cluster_id_)); }

  // A process that registers a new address may supersede one that still runs, so its replicas start only this long
  // after the registration.
  static constexpr Duration kMapLeaseTime = 5s;
  // True if a poll has succeeded within kMapLeaseTime, so that no process at an unknown address has started a replica.
  // get_change_signal is notified when this becomes true.
  bool has_map_lease() const { return runtime_.get_time() < map_lease_expiry_time_; }
  void set_replica_start_time(TimePoint time) { replica_start_time_ = time; }
  bool may_start_replicas() const { return runtime_.get_time() >= replica_start_time_; }

  // Polls now. After a success the map is at least as new as the store's was at the call.
  Task<Status> refresh_map();

  // Polls until the map satisfies `is_expected`. Concurrent callers share the polls.
  Task<Status> wait_for_map(std::function<bool(const ClusterMap&)> is_expected, TimePoint deadline);
  // The same, until it has routing version `version` or a later one.
  Task<Status> wait_for_routing(RoutingVersion version, TimePoint deadline);
  // The shard count of the map on this node's disk. get_change_signal is notified when it grows.
  size_t get_saved_shard_count() const { return saved_shard_count_; }
  // Yields true once the map on this node's disk has the lineage of the present one.
  Task<bool> wait_for_saved_lineage(TimePoint deadline);

  // The polls keep it up to date.
  StoreLease& get_store_lease() { return lease_; }

  // Returns once a second, at the time of the poll. Reads issued then, with kPollDelay, share the poll's request.
  Task<> wait_for_tick();
  static constexpr Duration kPollDelay = 5ms;
  // For get_next_multiple. Periodic work with this phase shares the tick's wake-up.
  Duration get_tick_phase() const { return tick_phase_; }
  // Polls that reach etcd together share a round of raft messages, but delay an append. See journal/etcd-cpu.md.
  static constexpr int kPollSlotCount = 10;

  // Applies `change` to the store's map by compare-and-swap, calling it again after each conflict. `change` must be
  // idempotent, and may throw Failure to give up. The same transaction creates the logs of the shards that it adds,
  // with `incarnation` as their StoreEvidence.
  Task<Status> update_map(std::function<void(ClusterMap&)> change, StoreIncarnation incarnation = {});
  // What one `change` may add. A transaction has at most 120 operations, and a shard takes up to 6.
  static constexpr size_t kMaxAddedShardCount = 19;
  // Absent if the store's map is missing or damaged.
  Task<Result<std::optional<ClusterMap>>> read_store_map();
  // Merges this node's map, the store's and `peer_maps`, of which one must descend from all the others. Unless the
  // store holds the result, writes it under a new epoch.
  Task<Status> restore_map(std::vector<ClusterMap> peer_maps = {});
  // Takes `map` if it is a successor of the current one.
  void adopt_map(ClusterMap map);
  // The same, unless `map` drops the routing of the current one. Only the store or restore-log may supply such a map.
  void adopt_peer_map(ClusterMap map);
  // Does nothing unless the current map is the one that precedes `update`.
  void adopt_routing_update(RoutingUpdate update);

 private:
  struct StoredMap {
    std::optional<std::string> version_value;
    // Absent if it is missing, or if it is damaged and this node has no copy of that version.
    std::optional<ClusterMap> map;
    bool is_damaged = false;
  };

  Task<> poll_store();
  void load_map();
  Task<> save_maps();
  Task<Result<StoredMap>> read_stored_map();
  Task<Result<bool>> swap_stored_map(Transaction swap, ClusterMap map);
  Task<> poll_for_routing();

  Runtime& runtime_;
  FileSystem& file_system_;
  KeyValueStore& store_;
  ClusterId cluster_id_;
  std::string data_directory_;
  std::shared_ptr<const ClusterMap> map_;
  std::shared_ptr<const ClusterMap> loaded_map_;
  std::string version_value_;
  Lineage saved_lineage_;
  // See check_lineage.
  std::optional<Lineage> conflicting_lineage_;
  // Of a map that drops the routing of this node's, or whose routing this node's drops.
  std::optional<GiveUpId> diverged_lineage_id_;
  Duration tick_phase_;
  StoreLease lease_;
  TimePoint map_lease_expiry_time_;
  TimePoint replica_start_time_;
  TimePoint confirmation_expiry_time_;
  bool has_quorum_ = true;
  bool is_store_behind_ = false;
  bool is_store_foreign_ = false;
  bool has_read_store_ = false;
  bool has_map_read_error_ = false;
  size_t saved_shard_count_ = 0;
  size_t routing_waiter_count_ = 0;
  Signal changed_;
  TaskScope routing_poll_;
  TaskScope tasks_;
};

}  // namespace wintrail
