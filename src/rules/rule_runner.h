// Evaluates one rule at its aligned times, or follows the node that does. For the event loop thread.
//
// The holders of a rule have a fixed order. At each evaluation time, a holder waits for those before it and copies
// their state, and evaluates only if none has completed. Nothing is elected or locked: two evaluators compute the same
// fold and send the same alerts. See journal/alerts.md.
#pragma once

#include "query/requests.h"
#include "rules/rule_destinations.h"
#include "rules/rule_peers.h"

namespace wintrail {

// Must reflect every acknowledged line of every shard, or fail.
using RuleQueryFunction = std::function<Task<Result<MetricResult>>(MetricRequest request, ReadOptions options)>;

struct RuleCounters {
  uint64_t evaluation_count = 0;
  uint64_t failure_count = 0;
  uint64_t takeover_count = 0;
  uint64_t replayed_time_count = 0;
  uint64_t skipped_time_count = 0;
  Duration evaluation_time{};
};

// What the runners of one tenant share.
struct TenantEvaluation {
  explicit TenantEvaluation(Runtime& runtime);

  Semaphore query_permits;
  // Rules whose last query was slow queue apart, so that they cannot delay the others.
  Semaphore slow_query_permits;
  RuleCounters counters;
};

struct RunnerEnvironment {
  NodeId node;
  Runtime& runtime;
  RulePeers& peers;
  RuleDestinations& destinations;
  RuleQueryFunction run_query;
  std::shared_ptr<const RuleContext> context;
};

class RuleRunner {
 public:
  // The referenced objects outlive this one.
  RuleRunner(const RunnerEnvironment& environment, TenantEvaluation& tenant, RulePointer rule);

  // `rule` has the same key. It applies from the next evaluation on.
  void set_rule(RulePointer rule);
  void stop_evaluating();

  const Rule& get_rule() const { return *rule_; }
  const RuleState& get_state() const { return *state_; }
  bool is_holder() const { return is_holder_; }
  Task<RuleStateRequest::Reply> serve_state(RuleStateRequest request);

 private:
  using StatePointer = std::shared_ptr<const RuleState>;
  // The results at consecutive evaluation times.
  struct Replay {
    int64_t first_time_ns = 0;
    std::vector<Series> series;
  };

  Task<> run_rounds();
  Task<> run_round(RulePointer rule, std::vector<NodeId> holders);
  Task<Result<RuleStateRequest::Reply>> request_state(NodeId node, std::optional<int64_t> awaited_time_ns);
  Task<bool> follow_holder(NodeId node);
  Task<bool> pull_states(std::vector<NodeId> nodes);
  void adopt_state(std::optional<RuleState> state);
  void discard_unusable_state(const Rule& rule);

  Task<RuleState> evaluate_rule(RulePointer rule, RuleState state, int64_t time_ns);
  Task<Result<Replay>> query_history(RulePointer rule, int64_t time_ns);
  Task<Result<Replay>> query_replay(RulePointer rule, int64_t first_time_ns, int64_t last_time_ns);
  Task<Result<MetricResult>> run_query(const Rule& rule, std::string query, int64_t first_time_ns,
                                       int64_t last_time_ns) const;
  Task<Result<InstantVector>> run_template_query(RulePointer rule, std::string query, int64_t time_ns,
                                                 TimePoint deadline) const;
  Task<Status> replay_alerts(RulePointer rule, Replay replay, int64_t last_time_ns, RuleState& state);
  Task<Status> replay_recording(RulePointer rule, Replay replay, int64_t last_time_ns, RuleState& state);
  Task<> deliver_alerts(RulePointer rule, std::vector<NodeId> holders);

  const RunnerEnvironment& environment_;
  Runtime& runtime_;
  RulePeers& peers_;
  TenantEvaluation& tenant_;
  RulePointer rule_;
  StatePointer state_ = std::make_shared<const RuleState>();
  bool is_holder_ = false;
  // The evaluation time of the last round.
  int64_t finished_ns_ = 0;
  bool has_evaluated_in_last_round_ = false;
  bool is_slow_ = false;
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace wintrail
