// Advances a rule's state to an evaluation time, through the times that the state has missed. It writes recorded
// samples, but sends no alert. For the event loop thread.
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

// The nodes' cluster times differ by less.
inline constexpr Duration kRuleClockTolerance = 500ms;
// From this many on, work and messages are large enough to delay those of inserts.
inline constexpr size_t kLargeAlertCount = 1000;

class RuleEvaluator {
 public:
  // The referenced objects outlive this one.
  RuleEvaluator(const RunnerEnvironment& environment, TenantEvaluation& tenant);

  // The result's `evaluated_ns` stays before the first time that a later attempt has to repeat.
  // `confirm_checkpoint` may be empty. It runs after the first successful query, and before any sample is written. If
  // it
  // yields false, the evaluation fails.
  Task<RuleState> evaluate_rule(RulePointer rule, RuleState state, int64_t time_ns,
                                std::function<Task<bool>()> confirm_checkpoint);

 private:
  // The results at consecutive evaluation times.
  struct Replay {
    int64_t first_time_ns = 0;
    std::vector<Series> series;
  };
  struct FoldOutcome {
    Status status = Ok{};  // Of the last time that was attempted.
    // False only if every time had an empty result.
    bool may_have_series = false;
    uint64_t folded_time_count = 0;
  };

  Task<Status> restore_state(RulePointer rule, int64_t time_ns, RuleState& state);
  Task<FoldOutcome> fold_times(RulePointer rule, int64_t first_time_ns, int64_t time_ns, RuleState& state);
  Task<Result<Replay>> query_replay(RulePointer rule, int64_t first_time_ns, int64_t last_time_ns,
                                    Duration& failed_query_time);
  Task<Result<MetricResult>> run_query(const Rule& rule, std::string query, int64_t first_time_ns,
                                       int64_t last_time_ns) const;
  Task<Result<InstantVector>> run_template_query(RulePointer rule, std::string query, int64_t time_ns,
                                                 TimePoint deadline) const;
  Task<Status> replay_alerts(RulePointer rule, Replay replay, int64_t last_time_ns, RuleState& state);
  Task<Status> replay_recording(RulePointer rule, Replay replay, int64_t last_time_ns, RuleState& state);

  const RunnerEnvironment& environment_;
  Runtime& runtime_;
  TenantEvaluation& tenant_;
  std::function<Task<bool>()> confirm_checkpoint_;
  // The last evaluation time whose own query has reached the time limit, and that error.
  std::optional<std::pair<int64_t, Error>> timeout_;
  bool is_slow_ = false;
};

}  // namespace wintrail
