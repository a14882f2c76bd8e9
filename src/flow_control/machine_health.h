// Which machines this node considers slow, and hence which replica of a shard it uses. For the event loop thread.
//
// A machine's HealthScore rises while its latencies are far above the median of all machines. A high score demotes it:
// its replicas come last, for inserts and queries alike. Every node judges for itself. If gateways disagree, the log's
// conditional append arbitrates, and the replica that keeps losing redirects its gateways to the winner. See
// journal/machine-health.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <functional>
#include <map>
#include <memory>

#include "coordination/cluster_map.h"
#include "coordination/health_score.h"
#include "flow_control/decaying_sum.h"
#include "rpc/network.h"
#include "runtime/async.h"

namespace wintrail {

using ClusterMapSource = std::function<std::shared_ptr<const ClusterMap>()>;
using RankedReplicas = absl::InlinedVector<NodeId, 4>;

enum class ReplicaUse : uint8_t { kInsert, kQuery };

class MachineHealth {
 public:
  MachineHealth(NodeId node, Runtime& runtime, Network& network, ClusterMapSource get_map)
      : node_(node), runtime_(runtime), network_(network), get_map_(std::move(get_map)) {}

  // A call's duration minus the time in its handler.
  void record_round_trip(NodeId node, Duration round_trip);
  // Only updates get_min_round_trip, which no other call measures for a gateway-only node.
  void record_min_round_trip(NodeId node, Duration round_trip);
  // What a writer took to build and stage a part. The store's time is left out, because all machines share it.
  void record_commit_time(NodeId node, Duration commit_time);
  // The node has not answered in time a request that needs no work.
  void record_missed_reply(NodeId node);
  // For a node whose work is late, which the store or an overload may also explain. Pings give the score the samples
  // that its few, late replies do not. They stop at the second prompt reply in a row.
  void examine_node(NodeId node);
  // One of this node's own timers has fired `delay` late.
  void record_own_delay(Duration delay);
  // The replica is unable to serve this use, whatever the state of its machine.
  void record_refusal(ShardId shard, NodeId node, ReplicaUse use);
  // Another replica has yielded the shard to `writer`, which now ranks first for inserts unless it fails.
  void record_writer(ShardId shard, NodeId writer);
  // For a machine whose inserts are overdue. At the limit on demotions it replaces another one, or returns false if
  // all of those were overdue recently too.
  bool demote_machine(NodeId node);

  // The shard's replicas, best first. For inserts that is the writer, then the standby, and retiring replicas follow.
  // A query that is not `is_urgent` stays at a replica that has missed one reply, since the others lack its cached
  // result.
  RankedReplicas rank_replicas(ShardId shard, ReplicaUse use, bool is_urgent = true);
  // Returns responsive nodes of a few other machines in turn.
  std::optional<NodeId> select_remote_node();
  bool is_demoted(NodeId node) { return get_machine(node).score.is_demoted(runtime_.get_time()); }
  bool is_refusing(ShardId shard, NodeId node, ReplicaUse use, TimePoint now) const;
  // False if this node is late, if the replica refuses queries, or if its machine has recently been slow.
  bool is_prompt(ShardId shard, NodeId node);
  // While this node is late, it cannot tell whether others are, and counts no sample as slow.
  bool is_this_node_late() const;
  // Equal for the nodes of one machine.
  size_t get_machine_index(NodeId node);
  bool is_remote(NodeId node) { return get_machine_index(node) != get_machine_index(node_); }
  Duration get_min_round_trip(NodeId node) { return get_machine(node).min_round_trip.value_or(0s); }
  // With the median delay of all machines, which includes that of this node's own event loop and link.
  Duration get_expected_round_trip(NodeId node) { return get_min_round_trip(node) + median_queueing_delay_; }
  // More slow machines than this have a common cause, which no demotion would remove.
  static size_t get_max_demoted_count(size_t machine_count) { return std::max<size_t>(1, machine_count / 5); }
  size_t get_max_demoted_count() const { return get_max_demoted_count(machines_.size()); }
  size_t count_demoted_machines() const;

 private:
  struct Machine {
    std::string name;
    HealthScore score;
    bool has_missed_last_reply = false;
    // kNoDeadline during an examination.
    TimePoint next_examination_time = TimePoint::min();
    std::optional<Duration> min_round_trip;
    TimePoint overdue_time = TimePoint::min();
    // A machine that was silent is busy with handshakes and catch-up until then.
    TimePoint recovery_end_time;
  };
  struct Designation {
    NodeId writer;
    TimePoint start_time;
  };
  struct NodeEntry {
    size_t machine_index = 0;
    std::optional<TimePoint> silence_start_time;
  };

  Machine& get_machine(NodeId node) { return machines_[get_machine_index(node)]; }
  Task<> ping_node(NodeId node);
  void record_sample(Machine& machine, bool is_slow);
  bool is_slowness_widespread(TimePoint now) const;
  void start_demotion(Machine& machine, std::string_view reason);
  // Also notices the end of a silence.
  bool check_responsiveness(NodeId node, TimePoint now);

  NodeId node_;
  Runtime& runtime_;
  Network& network_;
  ClusterMapSource get_map_;
  std::vector<Machine> machines_;
  std::vector<NodeEntry> nodes_;
  uint64_t remote_selection_count_ = 0;
  DecayingSum own_delay_seconds_{2s};
  Duration median_queueing_delay_ = 1ms;
  Duration median_commit_time_ = 50ms;
  std::map<std::tuple<ShardId, NodeId, ReplicaUse>, TimePoint> refusal_end_times_;
  std::map<ShardId, Designation> designations_;
  TaskScope examinations_;
};

}  // namespace wintrail
