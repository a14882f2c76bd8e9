// Asks nodes for the progress of overdue shard requests, to tell an expensive request from a replica that is frozen,
// behind or stuck. Reports unanswered probes and starved replicas to MachineHealth. For the event loop thread.
//
// One message asks a node about all its overdue requests, and the more there are, the rarer it is. Otherwise an
// overload would multiply the messages that the event loops must handle.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "query/shard/shard_server.h"

namespace wintrail {

class ProgressMonitor {
  struct NodeState;

 public:
  static constexpr Duration kMaxProbeInterval = 200ms;
  static constexpr Duration kStallTimeout = 2s;

  // Only a watch with an EarlyProbe becomes kLate: its replica has missed the probe's short timeout, or has not
  // finished a slice of the request. That may be a pause of a few milliseconds, and says nothing about the machine's
  // health.
  enum class State : uint8_t { kSent, kLate, kScanning, kSlow };

  // A probe ahead of the hedge delay.
  struct EarlyProbe {
    Duration delay{};
    Duration timeout{};
  };

  // Monitors one request while it exists. Must not outlive the monitor or `changed`.
  class Watch {
   public:
    // The request is overdue after `hedge_delay`. From then on, `changed` is notified of each probe's outcome.
    Watch(ProgressMonitor& monitor, NodeId node, const ShardQueryRequest& request, Duration hedge_delay,
          std::optional<EarlyProbe> early_probe, Signal& changed);
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch();

    State get_state() const { return state_; }

   private:
    friend class ProgressMonitor;

    void set_state(State state);
    void apply_progress(const RequestProgress& progress, TimePoint now);

    NodeState& node_;
    uint64_t request_id_;
    ShardId shard_;
    Duration hedge_delay_;
    std::optional<EarlyProbe> early_probe_;
    Signal& changed_;
    State state_ = State::kSent;
    Duration probe_interval_;
    TimePoint progress_time_;
    TimePoint probe_time_;
    uint64_t finished_slice_count_ = 0;
    bool has_progress_reply_ = false;
  };

  explicit ProgressMonitor(QueryContext& context) : context_(context) {}

 private:
  struct NodeState {
    explicit NodeState(Runtime& runtime) : earlier_watch_added(runtime) {}

    absl::btree_map<uint64_t, Watch*> watches;  // By request id.
    TimePoint wake_time;
    Signal earlier_watch_added;
    TaskScope prober;  // Runs only while there are watches.
  };

  Task<> run_probes(NodeId node, NodeState& state);
  Task<> probe_node(NodeId node, NodeState& state);

  QueryContext& context_;
  std::map<NodeId, NodeState> nodes_;
};

}  // namespace wintrail
