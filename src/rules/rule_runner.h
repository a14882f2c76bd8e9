// Evaluates one rule at its aligned times, or follows the node that does. For the event loop thread.
//
// The holders of a rule have a fixed order. At each evaluation time, a holder waits for those before it and copies
// their state, and evaluates only if none has completed. Nothing is elected or locked: two evaluators compute the same
// fold and send the same alerts. What a node may send depends only on what it can show about its state, and a
// node that does not answer shows nothing. See deliver_alerts and journal/alerts.md.
#pragma once

#include "rules/rule_evaluator.h"

namespace wintrail {

class RuleRunner {
 public:
  // The referenced objects outlive this one. `predecessor` may be null, and ran the rule under another key.
  RuleRunner(const RunnerEnvironment& environment, TenantEvaluation& tenant, RulePointer rule,
             const RuleRunner* predecessor);

  // `rule` has the same key. It applies from the next evaluation on.
  void set_rule(RulePointer rule);
  // For a recording rule. If no node has a checkpoint, the samples continue from `time_ns`, which has been written.
  void set_written_time(int64_t time_ns) { written_ns_ = time_ns; }
  int64_t get_written_time_ns() const { return state_->evaluated_ns > 0 ? state_->evaluated_ns : written_ns_; }
  void stop_evaluating();
  // After stop_evaluating. Writes staleness markers unless a node still has the rule, or this one has it again.
  Task<> end_recorded_series(std::function<bool()> is_loaded_again);

  const Rule& get_rule() const { return *rule_; }
  const RuleState& get_state() const { return *state_; }
  bool is_holder() const { return is_holder_; }
  Task<RuleStateRequest::Reply> serve_state(RuleStateRequest request);

 private:
  using StatePointer = std::shared_ptr<const RuleState>;
  using NodeReply = std::pair<NodeId, Result<RuleStateRequest::Reply>>;
  // What the nodes that have answered a request for their state have said.
  struct Survey {
    std::vector<NodeId> answering_nodes;
    bool has_rule = false;
    bool has_alertmanager = false;
    int64_t latest_start_ns = 0;
    bool is_evaluating = false;
  };

  // Consecutive deliveries by this node that no Alertmanager has accepted.
  struct DeliveryOutage {
    TimePoint start_time;
    // Each of them from this evaluation time on was of a current state.
    std::optional<int64_t> first_evaluated_ns;
  };

  Task<> run_rounds();
  Task<> run_round(RulePointer rule, std::vector<NodeId> holders);
  // Yields false if the result was discarded, because another node has a later checkpoint.
  Task<bool> run_evaluation(RulePointer rule, std::vector<NodeId> holders, int64_t time_ns);
  Task<bool> confirm_checkpoint(int64_t checkpoint_ns);
  Task<NodeReply> request_state(NodeId node, uint64_t rule_key, std::optional<int64_t> awaited_time_ns);
  Task<bool> follow_holder(NodeId node);
  Task<Survey> pull_states(std::vector<NodeId> nodes);
  Task<> pull_former_states();
  void adopt_reply(RuleStateRequest::Reply& reply);
  void adopt_state(std::optional<RuleState> state);
  void set_state(RuleState state);
  void discard_unusable_state(const Rule& rule);
  // `evaluation_start_time` is set if this round has just evaluated the rule.
  Task<> deliver_alerts(RulePointer rule, std::vector<NodeId> holders, std::optional<TimePoint> evaluation_start_time);
  Task<> extend_alerts(RulePointer rule);
  // True if this node has itself failed to deliver each missed alert of `state` while that fired.
  bool has_failed_to_deliver(const RuleState& state) const;
  void record_outcome(RuleState state, const Status& delivery_status, TimePoint start_time);

  const RunnerEnvironment& environment_;
  Runtime& runtime_;
  RulePeers& peers_;
  TenantEvaluation& tenant_;
  RulePointer rule_;
  std::vector<FormerRule> former_rules_;
  RuleEvaluator evaluator_;
  StatePointer state_ = std::make_shared<const RuleState>();
  DeliveredRange delivered_range_;
  std::optional<DeliveryOutage> outage_;
  // Null unless the present state's alerts have been extended.
  std::shared_ptr<RuleDestinations::Observations> observations_;
  int64_t written_ns_ = 0;
  // See RuleStateRequest::Reply.
  int64_t start_ns_ = std::numeric_limits<int64_t>::max();
  bool is_evaluating_ = false;
  bool is_holder_ = false;
  // The evaluation time of the last round.
  int64_t finished_ns_ = 0;
  bool has_evaluated_in_last_round_ = false;
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace wintrail
