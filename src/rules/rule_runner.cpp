#include "rules/rule_runner.h"

#include "query/gateway/shard_client.h"
#include "query/series_key.h"
#include "rules/alert_template.h"

namespace wintrail {
namespace {

using Outcome = RuleStateRequest::Outcome;

constexpr size_t kMaxConcurrentQueryCount = 8;
constexpr size_t kMaxSlowQueryCount = 4;
constexpr Duration kSlowQueryTime = 2s;
// From this many on, work and messages are large enough to delay those of inserts.
constexpr size_t kLargeAlertCount = 1000;
// Nodes that load a rule at once learn of each other meanwhile. Otherwise each of them would evaluate it.
constexpr Duration kStartDelay = 500ms;
constexpr Duration kMaxAwaitTime = 1s;
// The nodes' cluster times differ by less.
constexpr Duration kClockTolerance = 500ms;
// A state from further in the future comes from a wrong clock.
constexpr Duration kMaxClockLead = 1min;
// Far below get_alert_validity.
constexpr Duration kResendPeriod = 1min;
// How long a resolution may take to leave after every holder has confirmed that it is the latest.
constexpr Duration kConfirmationValidity = 1s;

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

bool has_notifications(const RuleState& state) {
  return !state.resolved_alerts.empty() ||
         std::ranges::any_of(state.active_alerts, [](const auto& entry) { return entry.second.fired_ns.has_value(); });
}

}  // namespace

TenantEvaluation::TenantEvaluation(Runtime& runtime)
    : query_permits(runtime, kMaxConcurrentQueryCount), slow_query_permits(runtime, kMaxSlowQueryCount) {}

RuleRunner::RuleRunner(const RunnerEnvironment& environment, TenantEvaluation& tenant, RulePointer rule)
    : environment_(environment),
      runtime_(environment.runtime),
      peers_(environment.peers),
      tenant_(tenant),
      rule_(std::move(rule)),
      changed_(runtime_) {
  tasks_.spawn_task(run_rounds());
}

void RuleRunner::set_rule(RulePointer rule) {
  rule_ = std::move(rule);
  changed_.notify_all();
}

void RuleRunner::stop_evaluating() {
  tasks_.cancel_tasks();
  is_holder_ = false;
  changed_.notify_all();
}

Task<RuleStateRequest::Reply> RuleRunner::serve_state(RuleStateRequest request) {
  RuleStateRequest::Reply reply;
  if (request.awaited_time_ns) {
    const int64_t time_ns = rule_->get_evaluation_time_ns(
        std::clamp<int64_t>(*request.awaited_time_ns, 0, peers_.get_cluster_time_ns() + kClockTolerance.count()));
    const bool has_finished = co_await changed_.wait_until(runtime_.get_time() + kMaxAwaitTime,
                                                           [&] { return !is_holder_ || finished_ns_ >= time_ns; });
    reply.outcome = !has_finished                                          ? Outcome::kInProgress
                    : state_->is_complete && state_->attempt_ns >= time_ns ? Outcome::kComplete
                                                                           : Outcome::kIncomplete;
  }
  if (get_progress(*state_) > request.known_progress) reply.state = *state_;
  co_return reply;
}

Task<> RuleRunner::run_rounds() {
  co_await peers_.wait_for_first_poll();
  is_holder_ = true;
  co_await sleep_for(runtime_, kStartDelay);
  while (true) {
    const RulePointer rule = rule_;
    const int64_t now_ns = peers_.get_cluster_time_ns();
    const int64_t time_ns = rule->get_evaluation_time_ns(now_ns);
    if (finished_ns_ > now_ns + kMaxClockLead / 1ns) finished_ns_ = 0;
    std::vector<NodeId> holders = peers_.select_holders(rule->key);
    is_holder_ = std::ranges::count(holders, environment_.node) > 0;
    if (is_holder_ && time_ns > finished_ns_) {
      co_await run_round(rule, std::move(holders));
      finished_ns_ = time_ns;
      changed_.notify_all();
      continue;
    }
    const Duration remaining_time = Duration(time_ns - now_ns) + rule->definition.group.interval;
    co_await changed_.wait_for_notification(runtime_.get_time() + std::min(remaining_time, RulePeers::kPollPeriod));
  }
}

Task<> RuleRunner::run_round(RulePointer rule, std::vector<NodeId> holders) {
  // If this process was frozen while it sent, an obsolete request may have arrived last. So it sends again.
  const bool must_deliver = std::exchange(has_evaluated_in_last_round_, false);
  discard_unusable_state(*rule);
  for (size_t index = 0; holders[index] != environment_.node; ++index) {
    if (!co_await follow_holder(holders[index])) continue;
    if (must_deliver) co_await deliver_alerts(rule, holders);
    co_return;
  }
  // Former holders may have the only checkpoint.
  co_await pull_states(state_->evaluated_ns == 0 ? peers_.list_candidates(rule->key) : holders);
  discard_unusable_state(*rule);
  has_evaluated_in_last_round_ = true;
  const int64_t time_ns = rule->get_evaluation_time_ns(peers_.get_cluster_time_ns());
  if (state_->evaluated_ns < time_ns) {
    if (holders.front() != environment_.node) ++tenant_.counters.takeover_count;
    TaskGroup<RuleState> evaluation(runtime_);
    evaluation.spawn_task(evaluate_rule(rule, *state_, time_ns));
    std::optional<RuleState> state;
    // Firing alerts must not expire while a query hangs.
    while (!(state = co_await evaluation.wait_for_result(runtime_.get_time() + kResendPeriod))) {
      co_await deliver_alerts(rule, holders);
    }
    if (get_progress(*state) >= get_progress(*state_)) state_ = std::make_shared<const RuleState>(std::move(*state));
  }
  co_await deliver_alerts(rule, holders);
}

Task<Result<RuleStateRequest::Reply>> RuleRunner::request_state(NodeId node, std::optional<int64_t> awaited_time_ns) {
  const size_t entry_count =
      state_->active_alerts.size() + state_->resolved_alerts.size() + state_->recorded_series.size();
  return peers_.request_state(node, {rule_->key, get_progress(*state_), awaited_time_ns},
                              /*is_bulk=*/entry_count > kLargeAlertCount);
}

// Yields true if `node` has completed the present evaluation.
Task<bool> RuleRunner::follow_holder(NodeId node) {
  const int64_t time_ns = peers_.get_cluster_time_ns();
  while (true) {
    Result<RuleStateRequest::Reply> reply = co_await request_state(node, time_ns);
    if (!reply) co_return false;
    adopt_state(std::move(reply->state));
    if (reply->outcome != Outcome::kInProgress) co_return reply->outcome == Outcome::kComplete;
  }
}

// Yields true if every node has answered.
Task<bool> RuleRunner::pull_states(std::vector<NodeId> nodes) {
  TaskGroup<Result<RuleStateRequest::Reply>> calls(runtime_);
  for (const NodeId node : nodes) {
    if (node != environment_.node) calls.spawn_task(request_state(node, std::nullopt));
  }
  bool have_all_answered = true;
  while (std::optional<Result<RuleStateRequest::Reply>> reply = co_await calls.wait_for_result()) {
    have_all_answered &= static_cast<bool>(*reply);
    if (*reply) adopt_state(std::move((*reply)->state));
  }
  co_return have_all_answered;
}

void RuleRunner::adopt_state(std::optional<RuleState> state) {
  if (!state || get_progress(*state) <= get_progress(*state_)) return;
  if (state->attempt_ns > peers_.get_cluster_time_ns() + kMaxClockLead / 1ns) return;
  state_ = std::make_shared<const RuleState>(std::move(*state));
}

// After a gap that no replay covers, a pending alert could fire although its condition was interrupted.
void RuleRunner::discard_unusable_state(const Rule& rule) {
  const Duration age(peers_.get_cluster_time_ns() - state_->attempt_ns);
  if (age < -kMaxClockLead || age > get_replay_limit(rule)) state_ = std::make_shared<const RuleState>();
}

Task<RuleState> RuleRunner::evaluate_rule(RulePointer rule, RuleState state, int64_t time_ns) {
  const TimePoint start_time = runtime_.get_time();
  const int64_t checkpoint_ns = state.evaluated_ns;
  state.attempt_ns = time_ns;
  // Not a final error, since another holder may have the URL.
  Result<Replay> replay = Error{ErrorCode::kUnreachable, "a recording rule needs --remote-write-url"};
  if (!rule->definition.is_recording || environment_.destinations.has_remote_write()) {
    replay = checkpoint_ns == 0
                 ? co_await query_history(rule, time_ns)
                 : co_await query_replay(rule, get_first_replay_time_ns(*rule, checkpoint_ns, time_ns), time_ns);
  }
  Status status = Ok{};
  if (replay) {
    if (checkpoint_ns > 0) {
      tenant_.counters.replayed_time_count +=
          (time_ns - replay->first_time_ns) / rule->definition.group.interval.count();
      tenant_.counters.skipped_time_count +=
          (replay->first_time_ns - checkpoint_ns - 1) / rule->definition.group.interval.count();
    }
    status = rule->definition.is_recording ? co_await replay_recording(rule, std::move(*replay), time_ns, state)
                                           : co_await replay_alerts(rule, std::move(*replay), time_ns, state);
  } else {
    status = replay.get_error();
  }
  // A failure changes no alert. If it would recur, its evaluation time is not replayed.
  if (status || is_final_error(status.get_error())) state.evaluated_ns = time_ns;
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

// Most rules have no active alert, and need not read as far back as their `for`.
Task<Result<RuleRunner::Replay>> RuleRunner::query_history(RulePointer rule, int64_t time_ns) {
  Result<Replay> recent = co_await query_replay(rule, get_first_restore_time_ns(*rule, time_ns, false), time_ns);
  if (!recent || recent->series.empty() || rule->definition.hold_duration == 0s) co_return recent;
  co_return co_await query_replay(rule, get_first_restore_time_ns(*rule, time_ns, true), time_ns);
}

Task<Result<RuleRunner::Replay>> RuleRunner::query_replay(RulePointer rule, int64_t first_time_ns,
                                                          int64_t last_time_ns) {
  const Semaphore::Permit permit =
      co_await (is_slow_ ? tenant_.slow_query_permits : tenant_.query_permits).acquire_permit();
  const TimePoint start_time = runtime_.get_time();
  Result<MetricResult> result = co_await run_query(*rule, rule->definition.query, first_time_ns, last_time_ns);
  // A past time that fails, or a range that exceeds a limit, must not block the present.
  if (!result && is_final_error(result.get_error()) && std::exchange(first_time_ns, last_time_ns) < last_time_ns) {
    result = co_await run_query(*rule, rule->definition.query, last_time_ns, last_time_ns);
  }
  is_slow_ = runtime_.get_time() - start_time > kSlowQueryTime;
  if (!result) co_return result.get_error();
  co_return Replay{first_time_ns, std::move(result->series)};
}

Task<Result<MetricResult>> RuleRunner::run_query(const Rule& rule, std::string query, int64_t first_time_ns,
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
Task<Status> RuleRunner::replay_alerts(RulePointer rule, Replay replay, int64_t last_time_ns, RuleState& state) {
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
          // These ended before the rule was loaded.
          if (state.evaluated_ns == 0) state.resolved_alerts.clear();
          return std::pair(std::move(state), last_status);
        });
    if (queries->missing_queries.empty()) {
      state = std::move(next);
      co_return status;
    }
    for (const std::string& query : std::exchange(queries->missing_queries, {})) {
      queries->results.emplace(query, co_await run_template_query(rule, query, last_time_ns, query_deadline));
    }
  }
}

// An annotation must not delay its alert beyond `deadline`.
Task<Result<InstantVector>> RuleRunner::run_template_query(RulePointer rule, std::string query, int64_t time_ns,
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
Task<Status> RuleRunner::replay_recording(RulePointer rule, Replay replay, int64_t last_time_ns, RuleState& state) {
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

Task<> RuleRunner::deliver_alerts(RulePointer rule, std::vector<NodeId> holders) {
  if (!has_notifications(*state_)) co_return;
  // Another holder may have gone on while this process was frozen.
  const TimePoint confirmation_time = runtime_.get_time();
  const bool is_confirmed = co_await pull_states(holders);
  const StatePointer state = state_;
  const TimePoint now = runtime_.get_time();
  const int64_t now_ns = peers_.get_cluster_time_ns();
  const TimePoint deadline = now + RuleDestinations::kRequestTimeout;
  // A resolution is obsolete once any node may have evaluated a later time. An unsent one takes effect through endsAt.
  TimePoint resolution_deadline = now + Duration(state->evaluated_ns - now_ns) + rule->definition.group.interval;
  if (is_confirmed) resolution_deadline = std::max(resolution_deadline, confirmation_time + kConfirmationValidity);

  const std::string& tenant = rule->definition.group.tenant;
  AlertBodies bodies = format_alert_bodies(*rule, *environment_.context, *state, now_ns);
  TaskGroup<Status> resolution(runtime_);
  if (!bodies.resolved.empty() && resolution_deadline > now) {
    resolution.spawn_task(environment_.destinations.post_alerts(tenant, std::move(bodies.resolved),
                                                                std::min(deadline, resolution_deadline)));
  }
  Status status = Ok{};
  if (!bodies.firing.empty())
    status = co_await environment_.destinations.post_alerts(tenant, std::move(bodies.firing), deadline);
  // Like the firing alerts, the resolutions are sent again at each evaluation.
  const bool is_resolution_sent = static_cast<bool>((co_await resolution.wait_for_result()).value_or(Ok{}));

  RuleState next = *state;
  if (status || status.get_error().code == ErrorCode::kBadRequest) {
    record_delivery(next, now_ns);
    next.is_complete |= next.evaluated_ns == next.attempt_ns && is_resolution_sent;
  }
  next.delivery_error = status ? "" : status.get_error().message;
  state_ = std::make_shared<const RuleState>(std::move(next));
}

}  // namespace wintrail
