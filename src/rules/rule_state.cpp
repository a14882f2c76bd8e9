#include "rules/rule_state.h"

#include <algorithm>
#include <bit>
#include <set>

#include "common/utf8.h"
#include "query/logql/literals.h"
#include "rules/alert_template.h"

namespace wintrail {
namespace {

// Prometheus's staleness marker, a particular NaN.
constexpr uint64_t kStaleValueBits = 0x7ff0000000000002;
// Of the labels and annotations of a rule's present alerts, and of its resolved ones. Each evaluation sends them all.
constexpr size_t kMaxAlertBytes = size_t{16} << 20;
constexpr const char* kTenantLabel = "wintrail_tenant";

// As in Prometheus, an empty value removes the label.
void set_label(LabelSet& labels, const std::string& name, std::string value) {
  if (value.empty()) {
    labels.erase(name);
  } else {
    labels[name] = std::move(value);
  }
}

Status check_result(const Rule& rule, size_t series_count, size_t distinct_count) {
  if (distinct_count < series_count) {
    return make_error(ErrorCode::kBadRequest, "the rule's labels make {} series into {} label sets", series_count,
                      distinct_count);
  }
  if (const uint64_t limit = rule.definition.group.limit; limit > 0 && series_count > limit) {
    return make_error(ErrorCode::kLimitExceeded, "the query returned {} series, above the group's limit of {}",
                      series_count, limit);
  }
  return Ok{};
}

size_t count_alert_bytes(const LabelSet& labels, const Alert& alert) {
  size_t byte_count = sizeof alert;
  for (const LabelSet* texts : {&labels, &alert.annotations}) {
    for (const auto& [name, text] : *texts) byte_count += name.size() + text.size();
  }
  return byte_count;
}

// Keeps the newest. The others expire in Alertmanager.
void limit_resolved_alerts(Alerts& alerts) {
  std::map<int64_t, size_t> bytes_by_time;
  size_t byte_count = 0;
  for (const auto& [labels, alert] : alerts) bytes_by_time[alert.resolved_ns] += count_alert_bytes(labels, alert);
  const auto first_excess = std::find_if(bytes_by_time.rbegin(), bytes_by_time.rend(), [&](const auto& entry) {
    byte_count += entry.second;
    return byte_count > kMaxAlertBytes;
  });
  if (first_excess == bytes_by_time.rend()) return;
  std::erase_if(alerts, [&](const auto& entry) { return entry.second.resolved_ns <= first_excess->first; });
}

Result<Alerts> make_pending_alerts(const Rule& rule, const RuleContext& context, int64_t time_ns,
                                   const InstantVector& result, TemplateQueries* queries) {
  Alerts alerts;
  size_t byte_count = 0;
  for (const auto& [series_labels, value] : result) {
    AlertTemplateData data{series_labels, value, time_ns, context.external_labels, context.external_url_for_labels,
                           queries};
    LabelSet labels = series_labels;
    for (const auto& [name, text] : rule.label_templates) set_label(labels, name, text->expand_text(data));
    labels.erase("__name__");
    labels["alertname"] = rule.definition.name;
    data.external_url = context.external_url;
    Alert alert{.value = value, .active_ns = time_ns};
    for (const auto& [name, text] : rule.annotation_templates) alert.annotations[name] = text->expand_text(data);
    byte_count += count_alert_bytes(labels, alert);
    if (byte_count > kMaxAlertBytes) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the labels and annotations of {} alerts exceed the limit of {} bytes", result.size(),
                        kMaxAlertBytes);
    }
    alerts.emplace(std::move(labels), std::move(alert));
  }
  if (const Status status = check_result(rule, result.size(), alerts.size()); !status) return status.get_error();
  return alerts;
}

// As Loki's parsers do. A valid name keeps its value, and a replacement that is taken gets trailing underscores.
LabelSet sanitize_labels(LabelSet labels) {
  std::vector<std::pair<std::string, std::string>> replacements;
  for (auto label = labels.begin(); label != labels.end();) {
    if (!is_valid_utf8(label->second)) label->second = repair_utf8(label->second);
    std::string name = logql::sanitize_label_name(logql::fold_label_name(label->first));
    if (name == label->first) {
      ++label;
    } else {
      replacements.emplace_back(std::move(name), std::move(label->second));
      label = labels.erase(label);
    }
  }
  for (auto& [name, value] : replacements) {
    while (labels.contains(name)) name.push_back('_');
    labels.emplace(std::move(name), std::move(value));
  }
  return labels;
}

}  // namespace

DeliveredRange merge_ranges(DeliveredRange left, DeliveredRange right) {
  if (left.last_ns > right.last_ns) std::swap(left, right);
  if (left.last_ns >= right.first_ns) right.first_ns = std::min(left.first_ns, right.first_ns);
  return right;
}

int64_t get_first_replay_time_ns(const Rule& rule, const RuleState& checkpoint, int64_t time_ns) {
  const Duration interval = rule.definition.group.interval;
  // After an edit has shortened the interval, no time was missed before the former interval has passed.
  const int64_t last_covered_ns =
      checkpoint.evaluated_ns + std::max<Duration>(checkpoint.interval - interval, 0s).count();
  const int64_t previous_ns = std::max(last_covered_ns, time_ns - get_replay_limit(rule).count());
  return std::min(time_ns, rule.get_evaluation_time_ns(previous_ns) + interval.count());
}

int64_t get_next_evaluation_time_ns(const Rule& rule, const RuleState& state) {
  if (state.evaluated_ns == 0) return 0;
  const int64_t time_ns = rule.get_evaluation_time_ns(state.evaluated_ns) + rule.definition.group.interval.count();
  // Other nodes may still have the former interval.
  return state.interval > 0s ? std::min(time_ns, state.evaluated_ns + state.interval.count()) : time_ns;
}

int64_t get_first_restore_time_ns(const Rule& rule, int64_t time_ns, bool includes_hold_duration) {
  const RuleDefinition& definition = rule.definition;
  const Duration limit = get_replay_limit(rule);
  const int64_t kept_ns =
      rule.get_evaluation_time_ns(time_ns - std::min(definition.keep_firing_duration, limit).count());
  if (!includes_hold_duration) return kept_ns;
  // Short periods of presence keep an alert firing for any time after its `for` was met.
  if (definition.keep_firing_duration > 0s) return rule.get_evaluation_time_ns(time_ns - limit.count());
  return rule.get_evaluation_time_ns(std::max(kept_ns - definition.hold_duration.count(), time_ns - limit.count()));
}

Status advance_alerts(const Rule& rule, const RuleContext& context, int64_t time_ns, const InstantVector& result,
                      RuleState& state, TemplateQueries* queries) {
  const RuleDefinition& definition = rule.definition;
  Result<Alerts> pending_alerts = make_pending_alerts(rule, context, time_ns, result, queries);
  if (!pending_alerts) return pending_alerts.get_error();
  Alerts& alerts = *pending_alerts;
  for (auto& [labels, previous] : state.active_alerts) {
    if (const auto present = alerts.find(labels); present != alerts.end()) {
      present->second.active_ns = previous.active_ns;
      present->second.fired_ns = previous.fired_ns;
      present->second.delivered_ns = previous.delivered_ns;
    } else if (previous.fired_ns) {
      previous.absent_since_ns = previous.absent_since_ns.value_or(time_ns);
      const bool keeps_firing = Duration(time_ns - *previous.absent_since_ns) < definition.keep_firing_duration;
      // It has been sent as firing until the present attempt, so its resolution must be kept from then on.
      previous.resolved_ns = keeps_firing ? 0 : std::max(time_ns, state.attempt_ns);
      (keeps_firing ? alerts : state.resolved_alerts).insert_or_assign(labels, std::move(previous));
    }
  }
  // Unlike in Prometheus, a longer `for` returns no firing alert to pending, since nodes may have different versions.
  for (auto& [labels, alert] : alerts) {
    if (!alert.fired_ns && Duration(time_ns - alert.active_ns) >= definition.hold_duration) alert.fired_ns = time_ns;
    if (alert.fired_ns) state.resolved_alerts.erase(labels);
  }
  state.active_alerts = std::move(alerts);
  std::erase_if(state.resolved_alerts, [&](const auto& entry) {
    const Alert& alert = entry.second;
    if (!alert.delivered_ns || !alert.is_resolution_delivered)
      return Duration(time_ns - alert.resolved_ns) > get_replay_limit(rule);
    return Duration(time_ns - std::max(alert.resolved_ns, *alert.delivered_ns)) > get_alert_validity(rule);
  });
  limit_resolved_alerts(state.resolved_alerts);
  return Ok{};
}

Result<InstantVector> advance_recorded_series(const Rule& rule, const RuleContext& context, const InstantVector& result,
                                              RuleState& state) {
  InstantVector samples = result;
  std::set<LabelSet> series;
  for (auto& [labels, value] : samples) {
    for (const auto& [name, text] : rule.labels) set_label(labels, name, text);
    labels["__name__"] = rule.definition.name;
    labels = add_outgoing_labels(rule, context, std::move(labels));
    series.insert(labels);
  }
  if (const Status status = check_result(rule, result.size(), series.size()); !status) return status.get_error();
  for (LabelSet& labels : state.recorded_series) {
    if (!series.contains(labels)) samples.emplace_back(std::move(labels), std::bit_cast<double>(kStaleValueBits));
  }
  state.recorded_series.assign(series.begin(), series.end());
  return samples;
}

InstantVector make_staleness_markers(const RuleState& state) {
  InstantVector markers;
  for (const LabelSet& labels : state.recorded_series)
    markers.emplace_back(labels, std::bit_cast<double>(kStaleValueBits));
  return markers;
}

bool has_notifications(const RuleState& state) {
  return !state.resolved_alerts.empty() ||
         std::ranges::any_of(state.active_alerts, [](const auto& entry) { return entry.second.fired_ns.has_value(); });
}

bool has_missed_alerts(const RuleState& state) {
  return std::ranges::any_of(state.resolved_alerts, [](const auto& entry) { return !entry.second.delivered_ns; });
}

bool is_reported_as_firing(const Rule& rule, const Alert& resolved_alert, int64_t time_ns) {
  return !resolved_alert.delivered_ns ||
         Duration(time_ns - *resolved_alert.delivered_ns) < rule.definition.group.interval * 3 / 4;
}

void record_delivery(Alerts& alerts, int64_t now_ns) {
  for (auto& [labels, alert] : alerts) {
    if (alert.fired_ns && !alert.delivered_ns) alert.delivered_ns = now_ns;
  }
}

void record_resolutions(const Rule& rule, RuleState& state) {
  for (auto& [labels, alert] : state.resolved_alerts)
    alert.is_resolution_delivered |= !is_reported_as_firing(rule, alert, state.attempt_ns);
}

void record_delivered_range(RuleState& state, DeliveredRange range) {
  for (auto& [labels, alert] : state.resolved_alerts) {
    if (!alert.delivered_ns && alert.fired_ns >= range.first_ns && alert.fired_ns <= range.last_ns) {
      alert.delivered_ns = alert.fired_ns;
    }
  }
}

LabelSet add_outgoing_labels(const Rule& rule, const RuleContext& context, LabelSet labels) {
  labels = sanitize_labels(std::move(labels));
  labels.insert(context.external_labels.begin(), context.external_labels.end());
  // Also for the default tenant, whose lines could otherwise pose as another's.
  set_label(labels, kTenantLabel, rule.definition.group.tenant);
  return labels;
}

}  // namespace wintrail
