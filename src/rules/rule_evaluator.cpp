#include "rules/rule_evaluator.h"

#include "query/gateway/shard_client.h"
#include "query/series_key.h"
#include "rules/alert_template.h"

namespace wintrail {
namespace {

constexpr size_t kMaxConcurrentQueryCount = 8;
constexpr size_t kMaxSlowQueryCount = 4;
constexpr Duration kSlowQueryTime = 2s;
// Once consecutive queries of past times have failed for this long, the number of times skipped after each doubles, so
// that a replay reaches the present time.
constexpr Duration kMaxFailedQueryTime = 1min;

// Returns a range query's result at one of its points. A long replay has no memory for all of them at once.
InstantVector select_point(const std::vector<Series>& all_series, uint32_t point_index) {
  InstantVector result;
  for (const Series& series : all_series) {
    const auto sample = std::ranges::lower_bound(series.samples, point_index, {}, &Sample::point_index);
    if (sample == series.samples.end() || sample->point_index != point_index) continue;
    LabelSet& labels = result.emplace_back(LabelSet(), sample->value).first;
    visit_key_labels(series.key, [&](std::string_view name, std::string_view value) {
      if (!value.empty()) labels.emplace(name, value);
    });
  }
  return result;
}

// Unlike the other limits, this one depends on the load. Only its message identifies it.
bool is_time_limit_error(const Error& error) {
  return error.code == ErrorCode::kLimitExceeded && error.message.find("reached the time limit") != std::string::npos;
}

}  // namespace

TenantEvaluation::TenantEvaluation(Runtime& runtime)
    : query_permits(runtime, kMaxConcurrentQueryCount), slow_query_permits(runtime, kMaxSlowQueryCount) {}

RuleEvaluator::RuleEvaluator(const RunnerEnvironment& environment, TenantEvaluation& tenant)
    : environment_(environment), runtime_(environment.runtime), tenant_(tenant) {}

Task<RuleState> RuleEvaluator::evaluate_rule(RulePointer rule, RuleState state, int64_t time_ns,
                                             std::function<Task<bool>()> confirm_checkpoint) {
  confirm_checkpoint_ = std::move(confirm_checkpoint);
  const TimePoint start_time = runtime_.get_time();
  const Duration interval = rule->definition.group.interval;
  const int64_t checkpoint_ns = state.evaluated_ns;
  state.attempt_ns = time_ns;
  Status status = Ok{};
  if (rule->definition.is_recording && !environment_.destinations.has_remote_write()) {
    // Not a final error, since another holder may have the URL.
    status = Error{ErrorCode::kUnreachable, "a recording rule needs --remote-write-url"};
  } else if (checkpoint_ns == 0) {
    status = co_await restore_state(rule, time_ns, state);
  } else {
    const int64_t first_time_ns = get_first_replay_time_ns(*rule, state, time_ns);
    const FoldOutcome outcome = co_await fold_times(rule, first_time_ns, time_ns, state);
    status = outcome.status;
    const bool has_present_time = status && state.evaluated_ns == time_ns;
    const uint64_t replayed_count = outcome.folded_time_count - (has_present_time ? 1 : 0);
    const int64_t missed_count = (std::min(state.evaluated_ns, time_ns - 1) - checkpoint_ns) / interval.count();
    tenant_.counters.replayed_time_count += replayed_count;
    tenant_.counters.skipped_time_count += std::max<int64_t>(missed_count - static_cast<int64_t>(replayed_count), 0);
  }
  if (state.evaluated_ns != checkpoint_ns) state.interval = interval;
  state.is_complete = state.evaluated_ns == time_ns && !has_notifications(state);
  state.evaluation_error = status ? "" : status.get_error().message;
  if (!has_notifications(state)) state.delivery_error.clear();
  state.attempt_duration = runtime_.get_time() - start_time;
  state.evaluator = environment_.node;
  state.rule_version = rule->version;
  ++tenant_.counters.evaluation_count;
  tenant_.counters.failure_count += status ? 0 : 1;
  tenant_.counters.evaluation_time += state.attempt_duration;
  co_return state;
}

Task<Status> RuleEvaluator::restore_state(RulePointer rule, int64_t time_ns, RuleState& state) {
  RuleState restored = state;
  // Most rules have no active alert, and need not read as far back as their `for`.
  FoldOutcome outcome = co_await fold_times(rule, get_first_restore_time_ns(*rule, time_ns, false), time_ns, restored);
  if (restored.evaluated_ns == time_ns && outcome.may_have_series && rule->definition.hold_duration > 0s) {
    restored = state;
    outcome = co_await fold_times(rule, get_first_restore_time_ns(*rule, time_ns, true), time_ns, restored);
  }
  // From a part of the history, the next attempt would replay alerts that ended before the rule was loaded.
  if (restored.evaluated_ns == time_ns || rule->definition.is_recording) {
    restored.resolved_alerts.clear();
    restored.first_evaluated_ns = time_ns;
    state = std::move(restored);
  }
  co_return outcome.status;
}

// A range that fails is queried again in parts, which start at one time and double, so only the failing times are lost.
Task<RuleEvaluator::FoldOutcome> RuleEvaluator::fold_times(RulePointer rule, int64_t first_time_ns, int64_t time_ns,
                                                           RuleState& state) {
  const int64_t interval_ns = rule->definition.group.interval.count();
  FoldOutcome outcome;
  Duration failed_query_time{};
  bool has_probed_present = false;
  int64_t skipped_time_count = 1;
  for (int64_t time_count = ((time_ns - first_time_ns) / interval_ns) + 1; first_time_ns <= time_ns;) {
    // An earlier attempt's timeout stands for the first of this one, so that the present time is queried at once.
    const bool has_timed_out =
        timeout_ && timeout_->first == first_time_ns && first_time_ns < time_ns && !has_probed_present;
    if (has_timed_out) time_count = 1;
    const int64_t last_time_ns = std::min(time_ns, first_time_ns + ((time_count - 1) * interval_ns));
    time_count = ((last_time_ns - first_time_ns) / interval_ns) + 1;
    Result<Replay> replay = has_timed_out ? Result<Replay>(timeout_->second) : Result<Replay>(Replay{});
    if (!has_timed_out) replay = co_await query_replay(rule, first_time_ns, last_time_ns, failed_query_time);
    if (replay) {
      outcome.may_have_series |= !replay->series.empty();
      outcome.status = rule->definition.is_recording
                           ? co_await replay_recording(rule, std::move(*replay), last_time_ns, state)
                           : co_await replay_alerts(rule, std::move(*replay), last_time_ns, state);
      if (state.evaluated_ns != last_time_ns) break;
      outcome.folded_time_count += time_count;
      first_time_ns = last_time_ns + interval_ns;
      time_count *= 2;
      failed_query_time = {};
      has_probed_present = false;
      skipped_time_count = 1;
      continue;
    }
    // A failure changes no alert.
    const Error& error = replay.get_error();
    outcome.status = error;
    outcome.may_have_series = true;
    if (!is_final_error(error)) break;
    if (std::exchange(time_count, 1) > 1) continue;
    if (is_time_limit_error(error)) timeout_.emplace(first_time_ns, error);
    if (!is_time_limit_error(error)) {
      // The failure would recur on every node, so this time is not replayed.
      state.evaluated_ns = last_time_ns;
    } else if (last_time_ns == time_ns) {
      break;
    } else if (!std::exchange(has_probed_present, true)) {
      // The load is the cause, unless this time fails both before and after the present time has not.
      const Result<Replay> probe = co_await query_replay(rule, time_ns, time_ns, failed_query_time);
      if (!probe) outcome.status = probe.get_error();
      if (!probe && (!is_final_error(probe.get_error()) || is_time_limit_error(probe.get_error()))) break;
      failed_query_time = {};
      continue;
    }
    if (last_time_ns == time_ns) break;
    if (failed_query_time >= kMaxFailedQueryTime) skipped_time_count *= 2;
    // A present alert waits for this replay, which must therefore advance faster than its queries fail.
    if (!rule->definition.is_recording && is_time_limit_error(error))
      skipped_time_count = std::max<int64_t>(skipped_time_count, 2 * failed_query_time.count() / interval_ns);
    first_time_ns = std::min(time_ns, last_time_ns + (skipped_time_count * interval_ns));
  }
  co_return outcome;
}

Task<Result<RuleEvaluator::Replay>> RuleEvaluator::query_replay(RulePointer rule, int64_t first_time_ns,
                                                                int64_t last_time_ns, Duration& failed_query_time) {
  RulePeers& peers = environment_.peers;
  Semaphore::Permit permit = co_await (is_slow_ ? tenant_.slow_query_permits : tenant_.query_permits).acquire_permit();
  const TimePoint start_time = runtime_.get_time();
  Result<MetricResult> result = co_await run_query(*rule, rule->definition.query, first_time_ns, last_time_ns);
  const Duration query_time = runtime_.get_time() - start_time;
  permit.reset();
  is_slow_ = query_time > kSlowQueryTime;
  if (!result) {
    if (is_time_limit_error(result.get_error()) && peers.has_frozen_since(start_time)) {
      co_return Error{ErrorCode::kTimeout, "the node was paused during the query"};
    }
    failed_query_time += query_time;
    co_return result.get_error();
  }
  // A node that has started in a partition chose the time by its own clock, and the future has no lines.
  co_await peers.read_missing_clocks();
  if (last_time_ns > peers.get_cluster_time_ns() + kRuleClockTolerance.count()) {
    co_return Error{ErrorCode::kUnreachable, "the evaluation time is ahead of the other nodes' clocks"};
  }
  if (const auto confirm_checkpoint = std::exchange(confirm_checkpoint_, {});
      confirm_checkpoint && !co_await confirm_checkpoint()) {
    co_return Error{ErrorCode::kUnreachable, "another node has evaluated the rule meanwhile"};
  }
  co_return Replay{first_time_ns, std::move(result->series)};
}

Task<Result<MetricResult>> RuleEvaluator::run_query(const Rule& rule, std::string query, int64_t first_time_ns,
                                                    int64_t last_time_ns) const {
  const RuleGroupSettings& group = rule.definition.group;
  return environment_.run_query({.query = std::move(query),
                                 .start_ns = first_time_ns - group.query_offset.count(),
                                 .end_ns = last_time_ns - group.query_offset.count(),
                                 .step = group.interval,
                                 .uses_service_alias = true,
                                 .dialect = logql::Dialect::kLoki},
                                {.tenant = group.tenant});
}

// Yields the status of the last evaluation time.
Task<Status> RuleEvaluator::replay_alerts(RulePointer rule, Replay replay, int64_t last_time_ns, RuleState& state) {
  size_t sample_count = 0;
  for (const Series& series : replay.series) sample_count += series.samples.size();
  const WorkClass work_class =
      sample_count > kLargeAlertCount ? WorkClass::kLongGatewayQuery : WorkClass::kGatewayQuery;
  const auto shared_replay = std::make_shared<const Replay>(std::move(replay));
  const auto queries = std::make_shared<TemplateQueries>();
  const TimePoint query_deadline = runtime_.get_time() + rule->definition.group.interval / 4;
  while (true) {
    auto [next, status] = *co_await run_work(
        runtime_, work_class,
        [rule, context = environment_.context, shared_replay, last_time_ns, state, queries]() mutable {
          Status last_status = Ok{};
          int64_t time_ns = shared_replay->first_time_ns;
          for (uint32_t index = 0; time_ns <= last_time_ns; ++index) {
            last_status = advance_alerts(*rule, *context, time_ns, select_point(shared_replay->series, index), state,
                                         queries.get());
            time_ns += rule->definition.group.interval.count();
          }
          return std::pair(std::move(state), last_status);
        });
    if (queries->missing_queries.empty()) {
      state = std::move(next);
      state.evaluated_ns = last_time_ns;
      co_return status;
    }
    for (const std::string& query : std::exchange(queries->missing_queries, {})) {
      queries->results.emplace(query, co_await run_template_query(rule, query, last_time_ns, query_deadline));
    }
  }
}

// An annotation must not delay its alert beyond `deadline`.
Task<Result<InstantVector>> RuleEvaluator::run_template_query(RulePointer rule, std::string query, int64_t time_ns,
                                                              TimePoint deadline) const {
  TaskGroup<Result<MetricResult>> call(runtime_);
  if (runtime_.get_time() < deadline) call.spawn_task(run_query(*rule, std::move(query), time_ns, time_ns));
  const std::optional<Result<MetricResult>> result = co_await call.wait_for_result(deadline);
  if (!result) co_return Error{ErrorCode::kTimeout, "the rule's templates have used a quarter of its interval"};
  if (!*result) co_return result->get_error();
  co_return select_point((*result)->series, 0);
}

// Each evaluation time is a request of its own, because Prometheus refuses all of a request that repeats a sample with
// another value, as the first one after a takeover may.
Task<Status> RuleEvaluator::replay_recording(RulePointer rule, Replay replay, int64_t last_time_ns, RuleState& state) {
  const RuleGroupSettings& group = rule->definition.group;
  int64_t time_ns = replay.first_time_ns;
  Status status = Ok{};
  for (uint32_t index = 0; time_ns <= last_time_ns; ++index) {
    // Until the first write succeeds, there is no checkpoint from which to repeat it.
    if (state.evaluated_ns == 0) state.evaluated_ns = time_ns - group.interval.count();
    RuleState next = state;
    const Result<InstantVector> samples =
        advance_recorded_series(*rule, *environment_.context, select_point(replay.series, index), next);
    status = samples ? Status(Ok{}) : samples.get_error();
    if (samples && !samples->empty()) {
      status = co_await environment_.destinations.write_samples(
          group.tenant, encode_write_request(*samples, time_ns - group.query_offset.count()));
    }
    if (!status && !is_final_error(status.get_error())) break;
    state = std::move(next);
    state.evaluated_ns = time_ns;
    time_ns += group.interval.count();
  }
  co_return status;
}

}  // namespace wintrail
