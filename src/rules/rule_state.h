// The state of a rule is a fold of its query's results at its evaluation times. So a copy of any age is a valid
// checkpoint, from which the stored logs lead to the present state. No I/O.
#pragma once

#include "common/ids.h"
#include "common/result.h"
#include "rules/rule.h"

namespace wintrail {

// This and RuleState are part of the wire format.
struct Alert {
  LabelSet annotations;
  double value = 0;
  int64_t active_ns = 0;
  std::optional<int64_t> fired_ns;         // Absent while it is pending.
  std::optional<int64_t> absent_since_ns;  // For keep_firing_for.
  int64_t resolved_ns = 0;
  // When an Alertmanager first accepted it as firing.
  std::optional<int64_t> delivered_ns;
  bool is_resolution_delivered = false;
};

using Alerts = std::map<LabelSet, Alert>;

struct RuleState {
  // The last evaluation time that the fold includes, or 0. A transient failure leaves it, so that time is replayed.
  int64_t evaluated_ns = 0;
  // The last evaluation time that a node has attempted.
  int64_t attempt_ns = 0;
  // Another node's attempt at that time could achieve no more.
  bool is_complete = false;
  std::string evaluation_error;  // Of that attempt.
  std::string delivery_error;    // No Alertmanager has accepted the firing alerts.
  Duration attempt_duration{};
  NodeId evaluator;
  uint64_t rule_version = 0;
  Alerts active_alerts;
  Alerts resolved_alerts;
  // Of a recording rule's last result, so that a series which ends gets a staleness marker.
  std::vector<LabelSet> recorded_series;
  // The first evaluation time from which on the fold has kept every alert until its delivery.
  int64_t first_evaluated_ns = 0;
  // That of the rule at `evaluated_ns`. 0 in a state from release 0.4.0.
  Duration interval{};

  // Empty if the rule is healthy.
  const std::string& get_error() const { return evaluation_error.empty() ? delivery_error : evaluation_error; }
};

// Orders the copies of a rule's state. Part of the wire format.
struct RuleProgress {
  int64_t evaluated_ns = 0;
  int64_t attempt_ns = 0;
  bool is_complete = false;
  bool has_result = false;

  auto operator<=>(const RuleProgress&) const = default;
};

inline RuleProgress get_progress(const RuleState& state) {
  return {state.evaluated_ns, state.attempt_ns, state.is_complete,
          state.evaluated_ns > 0 && state.evaluation_error.empty()};
}

// Every alert that began to fire in this closed range of evaluation times has been delivered. It outlasts the resolved
// alerts of a state. Part of the wire format.
struct DeliveredRange {
  int64_t first_ns = 0;
  int64_t last_ns = 0;
};

// Returns the union, or the later range if they are disjoint.
DeliveredRange merge_ranges(DeliveredRange left, DeliveredRange right);

struct TemplateQueries;

// What all of a node's rules share.
struct RuleContext {
  LabelSet external_labels;
  std::string external_url;
  // Empty if that is the node's own, with which a takeover would change an alert's labels and so resolve it.
  std::string external_url_for_labels;
};

// How long Alertmanager keeps a firing alert that is not sent again. As in Prometheus.
inline Duration get_alert_validity(const Rule& rule) {
  return 4 * std::max<Duration>(rule.definition.group.interval, 1min);
}
// Evaluation times that were missed for longer are skipped. Prometheus refuses older samples.
inline Duration get_replay_limit(const Rule& rule) {
  return std::max<Duration>(2 * rule.definition.group.interval, 1h);
}

// These return the first evaluation time that leads to the state at `time_ns`, within the replay limit. Without a
// checkpoint, that is far enough back to restore `keep_firing_for`, and optionally `for`.
int64_t get_first_replay_time_ns(const Rule& rule, const RuleState& checkpoint, int64_t time_ns);
int64_t get_first_restore_time_ns(const Rule& rule, int64_t time_ns, bool includes_hold_duration);

// Returns the first time at which any node may evaluate the rule again.
int64_t get_next_evaluation_time_ns(const Rule& rule, const RuleState& state);

// These fold in the result at `time_ns`. An error leaves `state` unchanged.
Status advance_alerts(const Rule& rule, const RuleContext& context, int64_t time_ns, const InstantVector& result,
                      RuleState& state, TemplateQueries* queries = nullptr);
// Yields the samples to write, with staleness markers.
Result<InstantVector> advance_recorded_series(const Rule& rule, const RuleContext& context, const InstantVector& result,
                                              RuleState& state);

// Returns a marker for each of the state's recorded series.
InstantVector make_staleness_markers(const RuleState& state);

// True if there are firing or resolved alerts.
bool has_notifications(const RuleState& state);
// True if an alert has ended without a known delivery.
bool has_missed_alerts(const RuleState& state);
// An alert that was delivered late, or not before it ended, still fires for most of an interval, so that it is not
// lost.
bool is_reported_as_firing(const Rule& rule, const Alert& resolved_alert, int64_t time_ns);
// Records that an Alertmanager has the firing alerts.
void record_delivery(Alerts& alerts, int64_t now_ns);
// Records that an Alertmanager has the resolutions. Precedes record_delivery.
void record_resolutions(const Rule& rule, RuleState& state);
// Records that the ended alerts that began in `range` are not missed.
void record_delivered_range(RuleState& state, DeliveredRange range);

// Adds the external labels, and the tenant unless it is the default one, since tenants share the destinations.
// Replaces the characters of label names that Alertmanager and Remote Write 1.0 refuse.
LabelSet add_outgoing_labels(const Rule& rule, const RuleContext& context, LabelSet labels);

}  // namespace wintrail
