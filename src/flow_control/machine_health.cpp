#include "flow_control/machine_health.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace wintrail {
namespace {

// See HealthScore::is_slow_latency.
constexpr Duration kRoundTripMargin = 25ms;
constexpr Duration kCommitMargin = 200ms;
// The sum of this node's recent delays from which it is late.
constexpr Duration kMaxOwnDelay = 150ms;
constexpr Duration kRefusalTime = 2s;
constexpr Duration kPingInterval = HealthScore::kPeriod / 4;
constexpr Duration kMaxExaminationTime = 2s;
constexpr Duration kExaminationGap = 1s;
constexpr size_t kRemoteNodeCount = 3;

// Also moves `median` a small step towards `latency`, which makes it converge to the median.
bool is_outlier(Duration latency, Duration& median, Duration margin) {
  const Duration step = (median / 64) + 1us;
  median += std::clamp(latency - median, -step, step);
  return HealthScore::is_slow_latency(latency, median, margin);
}

}  // namespace

void MachineHealth::record_round_trip(NodeId node, Duration round_trip) {
  Machine& machine = get_machine(node);
  round_trip = std::max<Duration>(round_trip, 0s);
  record_min_round_trip(node, round_trip);
  // A distant machine is not a slow one.
  record_sample(machine, is_outlier(round_trip - *machine.min_round_trip, median_queueing_delay_, kRoundTripMargin));
}

void MachineHealth::record_min_round_trip(NodeId node, Duration round_trip) {
  Machine& machine = get_machine(node);
  machine.min_round_trip = std::min(round_trip, machine.min_round_trip.value_or(round_trip));
}

void MachineHealth::record_commit_time(NodeId node, Duration commit_time) {
  if (!is_outlier(commit_time, median_commit_time_, kCommitMargin)) return;
  // Twice, to outweigh the round trip of the same reply.
  record_sample(get_machine(node), /*is_slow=*/true);
  record_sample(get_machine(node), /*is_slow=*/true);
}

void MachineHealth::record_missed_reply(NodeId node) {
  Machine& machine = get_machine(node);
  record_sample(machine, /*is_slow=*/true);
  machine.has_missed_last_reply = true;
}

void MachineHealth::examine_node(NodeId node) {
  Machine& machine = get_machine(node);
  const TimePoint now = runtime_.get_time();
  if (now < machine.next_examination_time || machine.score.is_demoted(now) || !is_remote(node)) return;
  machine.next_examination_time = kNoDeadline;
  examinations_.spawn_task(ping_node(node));
}

Task<> MachineHealth::ping_node(NodeId node) {
  const TimePoint end_time = runtime_.get_time() + kMaxExaminationTime;
  for (int prompt_count = 0; prompt_count < 2 && runtime_.get_time() < end_time && !is_demoted(node);) {
    const TimePoint start_time = runtime_.get_time();
    const Duration timeout = (3 * get_expected_round_trip(node)) + kRoundTripMargin;
    const auto reply = co_await network_.send_request(node, MessageType::kPing, {}, {.timeout = timeout});
    // The transport deals with a silent node, and any error but a timeout is a reply.
    if (!network_.is_responsive(node)) break;
    const bool is_slow = !reply && reply.get_error().code == ErrorCode::kTimeout;
    record_sample(get_machine(node), is_slow);
    prompt_count = is_slow ? 0 : prompt_count + 1;
    co_await sleep_until(runtime_, start_time + kPingInterval);
  }
  get_machine(node).next_examination_time = runtime_.get_time() + kExaminationGap;
}

void MachineHealth::record_own_delay(Duration delay) {
  own_delay_seconds_.add_term(runtime_.get_time(),
                              convert_to_seconds(std::max<Duration>(delay - kRoundTripMargin, 0s)));
}

bool MachineHealth::is_this_node_late() const {
  return own_delay_seconds_.get_value(runtime_.get_time()) > convert_to_seconds(kMaxOwnDelay);
}

bool MachineHealth::is_prompt(ShardId shard, NodeId node) {
  const Machine& machine = get_machine(node);
  const TimePoint now = runtime_.get_time();
  return !is_this_node_late() && !is_refusing(shard, node, ReplicaUse::kQuery, now) && !machine.score.is_suspect(now) &&
         !(machine.has_missed_last_reply && machine.score.has_recent_sample(now));
}

void MachineHealth::record_refusal(ShardId shard, NodeId node, ReplicaUse use) {
  const TimePoint now = runtime_.get_time();
  std::erase_if(refusal_end_times_, [now](const auto& entry) { return entry.second <= now; });
  refusal_end_times_[{shard, node, use}] = now + kRefusalTime;
}

bool MachineHealth::is_refusing(ShardId shard, NodeId node, ReplicaUse use, TimePoint now) const {
  const auto refusal = refusal_end_times_.find({shard, node, use});
  return refusal != refusal_end_times_.end() && refusal->second > now;
}

void MachineHealth::record_writer(ShardId shard, NodeId writer) {
  designations_[shard] = {writer, runtime_.get_time()};
}

void MachineHealth::record_sample(Machine& machine, bool is_slow) {
  const TimePoint now = runtime_.get_time();
  if (machine.score.record_sample(now, is_slow && !is_this_node_late()) && !is_slowness_widespread(now)) {
    start_demotion(machine, "it answers much more slowly than the others");
  }
  machine.has_missed_last_reply &= is_slow;
}

// Also true if this node is the slow one.
bool MachineHealth::is_slowness_widespread(TimePoint now) const {
  const auto is_slow = [now](const Machine& machine) {
    return machine.score.is_demoted(now) || machine.score.is_suspect(now);
  };
  return std::cmp_greater(std::ranges::count_if(machines_, is_slow), get_max_demoted_count());
}

bool MachineHealth::demote_machine(NodeId node) {
  const TimePoint now = runtime_.get_time();
  if (!is_demoted(node) && count_demoted_machines() >= get_max_demoted_count()) {
    const auto replaced = std::ranges::find_if(machines_, [now](const Machine& machine) {
      return machine.score.is_demoted(now) && machine.overdue_time < now - HealthScore::kMinDemotionTime;
    });
    if (replaced == machines_.end()) return false;
    replaced->score.end_demotion(now);
  }
  get_machine(node).overdue_time = now;
  start_demotion(get_machine(node), "its inserts are overdue");
  return true;
}

void MachineHealth::start_demotion(Machine& machine, std::string_view reason) {
  if (!machine.score.start_demotion(runtime_.get_time())) return;
  spdlog::warn("avoiding machine {} for {} s: {}", machine.name, convert_to_seconds(machine.score.get_demotion_time()),
               reason);
}

size_t MachineHealth::count_demoted_machines() const {
  return std::ranges::count_if(
      machines_, [now = runtime_.get_time()](const Machine& machine) { return machine.score.is_demoted(now); });
}

RankedReplicas MachineHealth::rank_replicas(ShardId shard, ReplicaUse use, bool is_urgent) {
  const std::shared_ptr<const ClusterMap> map = get_map_();
  const ShardPlacement& placement = get_placement(*map, shard);
  RankedReplicas replicas(placement.replicas.begin(), placement.replicas.end());
  const bool is_query = use == ReplicaUse::kQuery;
  if (!is_query)
    replicas.insert(replicas.end(), placement.retiring_replicas.begin(), placement.retiring_replicas.end());
  const TimePoint now = runtime_.get_time();
  const auto designation = is_query ? designations_.end() : designations_.find(shard);
  // Beside a silent replica every commit needs both others, so another writer could not bypass a demoted machine.
  const bool ignores_demotions = !is_query && !std::ranges::all_of(placement.replicas, [&](NodeId node) {
    return check_responsiveness(node, now);
  });
  absl::InlinedVector<std::tuple<std::array<bool, 5>, size_t, NodeId>, 4> ranks;
  for (const NodeId node : replicas) {
    const bool is_silent = !check_responsiveness(node, now);
    const bool refuses = is_refusing(shard, node, use, now) ||
                         (is_query && !placement.retiring_replicas.empty() && node == placement.incoming_replica);
    const Machine& machine = get_machine(node);
    const bool is_slow = (machine.score.is_demoted(now) && !ignores_demotions) || machine.recovery_end_time > now;
    // An urgent query has no time to wait for the score, and is cheap to move.
    const bool may_be_frozen =
        is_query && is_urgent && machine.has_missed_last_reply && machine.score.has_recent_sample(now);
    const bool is_designated =
        designation != designations_.end() && designation->second.writer == node &&
        designation->second.start_time > std::max(machine.overdue_time, now - HealthScore::kMinDemotionTime);
    ranks.emplace_back(std::array{is_silent, refuses, may_be_frozen, !is_designated, is_slow}, ranks.size(), node);
  }
  std::ranges::sort(ranks);
  std::ranges::transform(ranks, replicas.begin(), [](const auto& rank) { return std::get<NodeId>(rank); });
  return replicas;
}

std::optional<NodeId> MachineHealth::select_remote_node() {
  const std::shared_ptr<const ClusterMap> map = get_map_();
  absl::InlinedVector<NodeId, kRemoteNodeCount> nodes;
  for (size_t offset = 1; offset < map->nodes.size() && nodes.size() < kRemoteNodeCount; ++offset) {
    const NodeId node((node_.value + offset) % map->nodes.size());
    const auto shares_machine = [&](NodeId other) { return get_machine_index(other) == get_machine_index(node); };
    if (map->nodes[node.value].state != NodeState::kRemoved && !shares_machine(node_) &&
        std::ranges::none_of(nodes, shares_machine) && network_.is_responsive(node)) {
      nodes.push_back(node);
    }
  }
  return nodes.empty() ? std::nullopt : std::optional(nodes[remote_selection_count_++ % nodes.size()]);
}

bool MachineHealth::check_responsiveness(NodeId node, TimePoint now) {
  Machine& machine = get_machine(node);
  std::optional<TimePoint>& silence_start_time = nodes_[node.value].silence_start_time;
  if (node != node_ && !network_.is_responsive(node)) {
    silence_start_time = silence_start_time.value_or(now);
    return false;
  }
  if (const auto start_time = std::exchange(silence_start_time, std::nullopt)) {
    const Duration recovery_time = std::min(2 * (now - *start_time), HealthScore::kMinDemotionTime);
    machine.recovery_end_time = std::max(machine.recovery_end_time, now + recovery_time);
  }
  return true;
}

size_t MachineHealth::get_machine_index(NodeId node) {
  if (node.value >= nodes_.size()) {
    const std::shared_ptr<const ClusterMap> map = get_map_();
    while (nodes_.size() < map->nodes.size()) {
      const std::string& name = map->nodes[nodes_.size()].machine;
      const size_t index = std::ranges::find(machines_, name, &Machine::name) - machines_.begin();
      if (index == machines_.size()) machines_.push_back({name});
      nodes_.push_back({index});
    }
  }
  // A gateway may have joined after this node's map was read. Until the next one, it counts as local.
  return nodes_.at(node.value < nodes_.size() ? node.value : node_.value).machine_index;
}

}  // namespace wintrail
