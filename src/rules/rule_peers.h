// What a node knows of the others' rules and clocks. A node without rules only answers. A stale view is harmless: it
// makes two nodes evaluate a rule, or a rule have fewer holders, for up to kPollPeriod. For the event loop thread.
#pragma once

#include "coordination/cluster_map.h"
#include "rules/rule_messages.h"
#include "runtime/async.h"

namespace wintrail {

class RulePeers {
 public:
  static constexpr size_t kHolderCount = 3;
  static constexpr Duration kPollPeriod = 10s;
  static constexpr Duration kCallTimeout = 2s;

  using MapSource = std::function<std::shared_ptr<const ClusterMap>()>;

  // The referenced objects outlive this one.
  RulePeers(NodeId node, Runtime& runtime, Network& network, MapSource get_map);

  void set_rule_keys(std::vector<uint64_t> keys);
  // Returns once every node has been asked since this one has had rules.
  Task<> wait_for_first_poll();

  // The other members that understand the messages of rule_messages.h.
  std::vector<NodeId> list_members() const;
  // The responsive nodes that have the rule, and this one, in an order on which all nodes agree.
  std::vector<NodeId> list_candidates(uint64_t rule_key) const;
  // The first kHolderCount of those, on distinct machines as far as possible, in the same order.
  std::vector<NodeId> select_holders(uint64_t rule_key) const;

  // The other members that may have the rule, which includes all that do not answer.
  std::vector<NodeId> list_witnesses(uint64_t rule_key) const;
  // Counts this node's machine too.
  size_t count_machines(const std::vector<NodeId>& nodes) const;

  // True if this process has not run for over a second at some time after `time`. It may overlook two seconds.
  bool has_frozen_since(TimePoint time) const;

  // Polls the members if too few have told this process their time to outvote its own clock.
  Task<> read_missing_clocks();
  // By the median of the nodes' wall clocks. A clock that is ahead would find no lines, and resolve every alert.
  int64_t get_cluster_time_ns() const;

  // Polls a node that has called although it counts as absent.
  void report_request(NodeId sender);

  // Repeats a call during which this process was frozen, because its outcome says nothing about the present. A node
  // that counts as absent gets little time, so that it delays no alert.
  Task<Result<RuleStateRequest::Reply>> request_state(NodeId node, RuleStateRequest request, bool is_bulk);

 private:
  struct Peer {
    bool is_responsive = false;
    bool is_polled_now = false;
    bool needs_another_poll = false;
    uint64_t catalog_hash = 0;
    std::vector<uint64_t> rule_keys;
    // Its wall clock minus this node's monotonic clock.
    std::optional<int64_t> clock_offset_ns;
  };

  Task<> poll_members();
  Task<> detect_freezes();
  Task<> wait_for_polls(Duration timeout);
  Task<> poll_peer(NodeId node);
  void start_poll(NodeId node);
  void update_clock_offsets();
  Task<Result<RuleCatalogRequest::Reply>> serve_catalog(NodeId sender, RuleCatalogRequest request);

  const NodeId node_;
  Runtime& runtime_;
  Network& network_;
  MapSource get_map_;
  std::vector<uint64_t> rule_keys_;
  uint64_t catalog_hash_ = 0;
  std::map<NodeId, Peer> peers_;
  std::vector<int64_t> clock_offsets_ns_;  // Of the peers, sorted.
  bool has_polled_ = false;
  TimePoint next_tick_time_ = kNoDeadline;
  TimePoint resume_time_ = TimePoint::min();  // After the last freeze.
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace wintrail
