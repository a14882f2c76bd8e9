#include "rules/rule_runner.h"

namespace wintrail {
namespace {

using Outcome = RuleStateRequest::Outcome;

// Nodes that load a rule at once learn of each other meanwhile. Otherwise each of them would evaluate it.
constexpr Duration kStartDelay = 500ms;
constexpr Duration kMaxAwaitTime = 1s;
// A state from further in the future comes from a wrong clock.
constexpr Duration kMaxClockLead = 1min;
// Far below get_alert_validity.
constexpr Duration kResendPeriod = 1min;
// How long a resolution may take to leave after every witness has confirmed that it is the latest.
constexpr Duration kConfirmationValidity = 1s;
// Prometheus ends a series without a marker after this time.
constexpr Duration kLookbackTime = 5min;

}  // namespace

RuleRunner::RuleRunner(const RunnerEnvironment& environment, TenantEvaluation& tenant, RulePointer rule,
                       const RuleRunner* predecessor)
    : environment_(environment),
      runtime_(environment.runtime),
      peers_(environment.peers),
      tenant_(tenant),
      rule_(std::move(rule)),
      former_rules_(rule_->former_rules),
      evaluator_(environment, tenant),
      changed_(runtime_) {
  if (predecessor != nullptr) {
    former_rules_.push_back({predecessor->rule_->key, predecessor->rule_->version});
    state_ = predecessor->state_;
    delivered_range_ = predecessor->delivered_range_;
  }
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

// A marker directly follows the last sample. So Prometheus refuses it as out of order if another rule, or a node that
// does not answer, has continued the series, for which the first wait leaves time.
Task<> RuleRunner::end_recorded_series(std::function<bool()> is_loaded_again) {
  const RuleGroupSettings& group = rule_->definition.group;
  const Duration retry_period = std::min<Duration>(2 * group.interval, kResendPeriod);
  for (Duration elapsed_time{}; elapsed_time < kLookbackTime; elapsed_time += retry_period) {
    co_await sleep_for(runtime_, retry_period);
    if ((co_await pull_states(peers_.list_members())).has_rule || is_loaded_again()) co_return;
    const int64_t time_ns = state_->evaluated_ns - group.query_offset.count() + (1ms / 1ns);
    const InstantVector markers = make_staleness_markers(*state_);
    if (markers.empty()) co_return;
    const Status status =
        co_await environment_.destinations.write_samples(group.tenant, encode_write_request(markers, time_ns));
    if (status || status.get_error().code == ErrorCode::kBadRequest) co_return;
  }
}

Task<RuleStateRequest::Reply> RuleRunner::serve_state(RuleStateRequest request) {
  RuleStateRequest::Reply reply;
  if (request.awaited_time_ns) {
    const int64_t time_ns = rule_->get_evaluation_time_ns(
        std::clamp<int64_t>(*request.awaited_time_ns, 0, peers_.get_cluster_time_ns() + kRuleClockTolerance.count()));
    const bool has_finished = co_await changed_.wait_until(runtime_.get_time() + kMaxAwaitTime,
                                                           [&] { return !is_holder_ || finished_ns_ >= time_ns; });
    reply.outcome = !has_finished                                          ? Outcome::kInProgress
                    : state_->is_complete && state_->attempt_ns >= time_ns ? Outcome::kComplete
                                                                           : Outcome::kIncomplete;
  }
  if (get_progress(*state_) > request.known_progress) reply.state = *state_;
  reply.start_ns = start_ns_;
  reply.is_evaluating = is_evaluating_;
  reply.delivered_range = delivered_range_;
  reply.has_alertmanager = environment_.destinations.has_alertmanager();
  reply.written_ns = written_ns_;
  co_return reply;
}

Task<> RuleRunner::run_rounds() {
  co_await peers_.wait_for_first_poll();
  is_holder_ = true;
  start_ns_ = peers_.get_cluster_time_ns();
  co_await sleep_for(runtime_, kStartDelay);
  TimePoint retry_time = runtime_.get_time();
  while (true) {
    const RulePointer rule = rule_;
    const int64_t now_ns = peers_.get_cluster_time_ns();
    const int64_t time_ns = rule->get_evaluation_time_ns(now_ns);
    if (finished_ns_ > now_ns + kMaxClockLead / 1ns) finished_ns_ = 0;
    std::vector<NodeId> holders = peers_.select_holders(rule->key);
    is_holder_ = std::ranges::count(holders, environment_.node) > 0;
    if (!is_holder_) outage_.reset();
    // A long interval is no reason to delay a retry, or to let alerts expire that were sent for a shorter one.
    const bool needs_retry =
        !state_->is_complete || (state_->interval != rule->definition.group.interval && has_notifications(*state_));
    if (is_holder_ && (time_ns > finished_ns_ || (needs_retry && runtime_.get_time() >= retry_time))) {
      co_await run_round(rule, std::move(holders));
      finished_ns_ = std::max(finished_ns_, time_ns);
      retry_time = runtime_.get_time() + kResendPeriod;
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
    if (must_deliver) co_await deliver_alerts(rule, holders, std::nullopt);
    co_return;
  }
  // Former holders may have the only checkpoint.
  co_await pull_states(state_->evaluated_ns == 0 ? peers_.list_candidates(rule->key) : holders);
  co_await pull_former_states();
  has_evaluated_in_last_round_ = true;
  std::optional<TimePoint> evaluation_start_time;
  while (true) {
    discard_unusable_state(*rule);
    const TimePoint start_time = runtime_.get_time();
    const int64_t time_ns = rule->get_evaluation_time_ns(peers_.get_cluster_time_ns());
    if (state_->evaluated_ns >= time_ns) break;
    if (holders.front() != environment_.node) ++tenant_.counters.takeover_count;
    if (!co_await run_evaluation(rule, holders, time_ns)) continue;
    if (state_->evaluated_ns >= time_ns) evaluation_start_time = start_time;
    break;
  }
  co_await deliver_alerts(rule, holders, evaluation_start_time);
}

Task<bool> RuleRunner::run_evaluation(RulePointer rule, std::vector<NodeId> holders, int64_t time_ns) {
  const int64_t checkpoint_ns = state_->evaluated_ns;
  is_evaluating_ = true;
  TaskGroup<RuleState> evaluation(runtime_);
  std::function<Task<bool>()> confirm;
  if (checkpoint_ns < time_ns - rule->definition.group.interval.count()) {
    confirm = std::bind_front(&RuleRunner::confirm_checkpoint, this, checkpoint_ns);
  }
  RuleState checkpoint = *state_;
  if (checkpoint_ns == 0 && written_ns_ > 0 && written_ns_ <= time_ns) {
    // That time is evaluated again, to learn which series may need staleness markers.
    checkpoint.evaluated_ns = written_ns_ - rule->definition.group.interval.count();
  }
  evaluation.spawn_task(evaluator_.evaluate_rule(rule, std::move(checkpoint), time_ns, std::move(confirm)));
  std::optional<RuleState> state;
  // Firing alerts must not expire while a query hangs.
  while (!(state = co_await evaluation.wait_for_result(runtime_.get_time() + kResendPeriod))) {
    co_await deliver_alerts(rule, holders, std::nullopt);
  }
  is_evaluating_ = false;
  if (state_->evaluated_ns > checkpoint_ns) co_return false;
  if (state->evaluated_ns > checkpoint_ns || state->attempt_ns >= state_->attempt_ns) set_state(std::move(*state));
  co_return true;
}

// A node that did not answer before the query may have evaluated the times that this one has missed. A replay knows
// neither that node's deliveries, nor its unwritten samples, nor more than an hour.
Task<bool> RuleRunner::confirm_checkpoint(int64_t checkpoint_ns) {
  co_await pull_states(peers_.list_witnesses(rule_->key));
  co_return state_->evaluated_ns <= checkpoint_ns;
}

Task<RuleRunner::NodeReply> RuleRunner::request_state(NodeId node, uint64_t rule_key,
                                                      std::optional<int64_t> awaited_time_ns) {
  const size_t entry_count =
      state_->active_alerts.size() + state_->resolved_alerts.size() + state_->recorded_series.size();
  const RuleStateRequest request{rule_key, get_progress(*state_), awaited_time_ns};
  co_return NodeReply{node, co_await peers_.request_state(node, request, /*is_bulk=*/entry_count > kLargeAlertCount)};
}

// Yields true if `node` has completed the present evaluation.
Task<bool> RuleRunner::follow_holder(NodeId node) {
  const int64_t time_ns = peers_.get_cluster_time_ns();
  while (true) {
    Result<RuleStateRequest::Reply> reply = (co_await request_state(node, rule_->key, time_ns)).second;
    if (!reply) co_return false;
    adopt_reply(*reply);
    if (reply->outcome != Outcome::kInProgress) co_return reply->outcome == Outcome::kComplete;
  }
}

Task<RuleRunner::Survey> RuleRunner::pull_states(std::vector<NodeId> nodes) {
  TaskGroup<NodeReply> calls(runtime_);
  for (const NodeId node : nodes) {
    if (node != environment_.node) calls.spawn_task(request_state(node, rule_->key, std::nullopt));
  }
  Survey survey;
  while (std::optional<NodeReply> result = co_await calls.wait_for_result()) {
    auto& [node, reply] = *result;
    if (!reply) continue;
    adopt_reply(*reply);
    survey.answering_nodes.push_back(node);
    survey.has_rule |= !reply->lacks_rule;
    survey.has_alertmanager |= reply->has_alertmanager;
    survey.latest_start_ns = std::max(survey.latest_start_ns, reply->start_ns);
    survey.is_evaluating |= reply->is_evaluating;
  }
  co_return survey;
}

Task<> RuleRunner::pull_former_states() {
  for (const FormerRule& former_rule : former_rules_) {
    TaskGroup<NodeReply> calls(runtime_);
    for (const NodeId node : peers_.list_candidates(former_rule.key)) {
      if (node != environment_.node) calls.spawn_task(request_state(node, former_rule.key, std::nullopt));
    }
    while (std::optional<NodeReply> result = co_await calls.wait_for_result()) {
      Result<RuleStateRequest::Reply>& reply = result->second;
      if (reply && reply->state && reply->state->rule_version == former_rule.version) adopt_reply(*reply);
    }
  }
  if (state_->evaluated_ns > 0) former_rules_.clear();
}

void RuleRunner::adopt_reply(RuleStateRequest::Reply& reply) {
  if (reply.delivered_range.last_ns <= peers_.get_cluster_time_ns() + kMaxClockLead / 1ns) {
    delivered_range_ = merge_ranges(delivered_range_, reply.delivered_range);
  }
  if (rule_->definition.is_recording && reply.written_ns <= peers_.get_cluster_time_ns()) {
    written_ns_ = std::max(written_ns_, reply.written_ns);
  }
  adopt_state(std::move(reply.state));
  if (has_missed_alerts(*state_)) set_state(*state_);
}

void RuleRunner::adopt_state(std::optional<RuleState> state) {
  if (!state || get_progress(*state) <= get_progress(*state_)) return;
  if (state->attempt_ns > peers_.get_cluster_time_ns() + kMaxClockLead / 1ns) return;
  set_state(std::move(*state));
}

void RuleRunner::set_state(RuleState state) {
  record_delivered_range(state, delivered_range_);
  if (state.is_complete) {
    delivered_range_ = merge_ranges(delivered_range_, {state.first_evaluated_ns, state.evaluated_ns});
    outage_.reset();
  }
  if (state.evaluated_ns != state_->evaluated_ns) observations_.reset();
  state_ = std::make_shared<const RuleState>(std::move(state));
}

// After a gap that no replay covers, a pending alert could fire although its condition was interrupted.
void RuleRunner::discard_unusable_state(const Rule& rule) {
  const Duration age(peers_.get_cluster_time_ns() - state_->attempt_ns);
  if (age < -kMaxClockLead) delivered_range_ = {};
  if (age < -kMaxClockLead || age / 2 > std::max(get_replay_limit(rule) / 2, state_->interval)) {
    state_ = std::make_shared<const RuleState>();
  }
}

// Each kind of notification needs its own proof. The witnesses are all other nodes that may have the rule.
//
//   A resolution     The state has the result of the present time. Or both of the following hold.
//   A firing alert   The same, or this node has just evaluated the rule, or no witness has a later state.
//   A missed alert   That, and at least half of the machines know of no delivery, or this node's own have failed.
//
// Without proof, the node only keeps alerts from expiring. A resolution that is not sent takes effect through endsAt.
Task<> RuleRunner::deliver_alerts(RulePointer rule, std::vector<NodeId> holders,
                                  std::optional<TimePoint> evaluation_start_time) {
  if (!has_notifications(*state_)) co_return;
  const auto get_remaining_validity = [&] {
    if (!state_->evaluation_error.empty()) return Duration{};
    return Duration(get_next_evaluation_time_ns(*rule, *state_) - peers_.get_cluster_time_ns());
  };
  const std::vector<NodeId> witnesses = peers_.list_witnesses(rule->key);
  const TimePoint survey_time = runtime_.get_time();
  const bool asks_witnesses = get_remaining_validity() <= 0s || has_missed_alerts(*state_);
  const Survey survey = co_await pull_states(asks_witnesses ? witnesses : holders);
  // Other nodes may have delivered and resolved any alert during a freeze.
  if (outage_ && peers_.has_frozen_since(outage_->start_time)) outage_.reset();
  const bool is_survey_valid = !peers_.has_frozen_since(survey_time);
  const std::vector<NodeId> members = peers_.list_members();
  // These have answered, or are known to lack the rule.
  std::vector<NodeId> known_nodes = members;
  std::erase_if(known_nodes, [&](NodeId node) {
    return std::ranges::binary_search(witnesses, node) && std::ranges::count(survey.answering_nodes, node) == 0;
  });
  const bool is_confirmed = is_survey_valid && known_nodes.size() == members.size() &&
                            std::max(start_ns_, survey.latest_start_ns) < get_next_evaluation_time_ns(*rule, *state_);
  const StatePointer state = state_;
  const TimePoint now = runtime_.get_time();
  const int64_t now_ns = peers_.get_cluster_time_ns();
  const TimePoint deadline = now + RuleDestinations::kRequestTimeout;
  TimePoint resolution_deadline = now + get_remaining_validity();
  const bool has_just_evaluated = evaluation_start_time && !peers_.has_frozen_since(*evaluation_start_time);
  if (resolution_deadline <= now && !is_confirmed && !has_just_evaluated) {
    co_await extend_alerts(rule);
    co_return;
  }
  // After a failure, a standby evaluates at once, and a repeated resolution could cross its firing alert.
  if (has_just_evaluated && is_confirmed && !survey.is_evaluating) {
    resolution_deadline = std::max(resolution_deadline, survey_time + kConfirmationValidity);
  }
  observations_.reset();
  const bool sends_missed_alerts =
      !has_missed_alerts(*state) || has_failed_to_deliver(*state) ||
      (is_survey_valid && 2 * peers_.count_machines(known_nodes) >= peers_.count_machines(members));

  const std::string& tenant = rule->definition.group.tenant;
  AlertBodies bodies = format_alert_bodies(*rule, *environment_.context, *state, now_ns,
                                           {.includes_missed_alerts = sends_missed_alerts});
  TaskGroup<Status> resolution(runtime_);
  if (!bodies.resolved.empty() && resolution_deadline > now) {
    resolution.spawn_task(environment_.destinations.post_alerts(tenant, std::move(bodies.resolved),
                                                                std::min(deadline, resolution_deadline)));
  }
  Status status = Ok{};
  if (!bodies.firing.empty())
    status = co_await environment_.destinations.post_alerts(tenant, std::move(bodies.firing), deadline);
  // Like the firing alerts, the resolutions are sent again at each evaluation.
  const std::optional<Status> resolution_status = co_await resolution.wait_for_result();
  const bool is_resolution_sent = static_cast<bool>(resolution_status.value_or(Ok{}));

  RuleState next = *state;
  // Without an Alertmanager of its own, this node leaves the delivery to a holder that has one.
  const bool is_responsible = environment_.destinations.has_alertmanager() || !survey.has_alertmanager;
  if (is_responsible && resolution_status && *resolution_status) record_resolutions(*rule, next);
  if (is_responsible && (status || status.get_error().code == ErrorCode::kBadRequest)) {
    record_delivery(next.active_alerts, now_ns);
    if (sends_missed_alerts) record_delivery(next.resolved_alerts, now_ns);
    next.is_complete |= next.evaluated_ns == next.attempt_ns && is_resolution_sent && sends_missed_alerts;
  }
  record_outcome(std::move(next), status, now);
  if (outage_ && !outage_->first_evaluated_ns) outage_->first_evaluated_ns = state->evaluated_ns;
}

bool RuleRunner::has_failed_to_deliver(const RuleState& state) const {
  if (!outage_ || !outage_->first_evaluated_ns) return false;
  return std::ranges::all_of(state.resolved_alerts, [first_ns = *outage_->first_evaluated_ns](const auto& entry) {
    return entry.second.delivered_ns || entry.second.resolved_ns > first_ns;
  });
}

// This node cannot tell whether the others are down, or have resolved its alerts. The Alertmanagers know.
Task<> RuleRunner::extend_alerts(RulePointer rule) {
  if (outage_) outage_->first_evaluated_ns.reset();
  RuleState next = *state_;
  const int64_t now_ns = peers_.get_cluster_time_ns();
  auto format_body = [rule, context = environment_.context, now_ns,
                      state = std::make_shared<const RuleState>(RuleState{.active_alerts = next.active_alerts})](
                         const std::set<LabelSet>* label_sets) {
    return format_alert_bodies(*rule, *context, *state, now_ns, {.label_sets = label_sets}).firing;
  };
  if (std::ranges::none_of(next.active_alerts, [](const auto& entry) { return entry.second.fired_ns.has_value(); })) {
    co_return;
  }
  // An alert that was sent more recently may have a live evaluator, whose resolution must not be crossed.
  const Duration min_age = (rule->definition.group.interval * 3 / 2) + RulePeers::kCallTimeout;
  const TimePoint now = runtime_.get_time();
  const Duration validity = get_alert_validity(*rule);
  const Duration outage_duration = outage_ ? now - outage_->start_time : Duration{};
  // If the outage began much later than the state, as for a former holder, other nodes have had time to deliver.
  const bool has_undelivered_alert =
      Duration(now_ns - next.evaluated_ns) - outage_duration < rule->definition.group.interval + kResendPeriod &&
      std::ranges::any_of(
          next.active_alerts, [](const auto& entry) { return entry.second.fired_ns && !entry.second.delivered_ns; });
  // The last accepted request precedes the first failure by up to a quarter of the validity and its own timeout.
  const Duration min_expiry_time = (validity * 3 / 4) - RuleDestinations::kRequestTimeout;
  if (observations_ == nullptr) observations_ = std::make_shared<RuleDestinations::Observations>();
  RuleDestinations::Extension extension{
      .tenant = rule->definition.group.tenant,
      .alert_name = rule->definition.name,
      .delivered_ns =
          delivered_range_.last_ns > 0 ? std::min(next.evaluated_ns, delivered_range_.last_ns) : next.evaluated_ns,
      .max_end_ns = now_ns + (validity - min_age).count(),
      .may_be_undelivered = outage_ && (has_undelivered_alert || outage_duration > min_expiry_time),
      .format_body = std::move(format_body),
      .observations = observations_};
  const Status status =
      co_await environment_.destinations.extend_alerts(std::move(extension), now + RuleDestinations::kRequestTimeout);
  record_outcome(std::move(next), status, now);
}

void RuleRunner::record_outcome(RuleState state, const Status& delivery_status, TimePoint start_time) {
  if (delivery_status || delivery_status.get_error().code == ErrorCode::kBadRequest) {
    outage_.reset();
  } else if (!outage_) {
    outage_ = DeliveryOutage{start_time};
  }
  state.delivery_error = delivery_status ? "" : delivery_status.get_error().message;
  // An evaluation that runs meanwhile may have adopted a later state.
  if (get_progress(state) >= get_progress(*state_)) set_state(std::move(state));
}

}  // namespace wintrail
