#include "ingest/gateway_health.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/periodic.h"

namespace wintrail {
namespace {

constexpr Duration kSamplePeriod = HealthScore::kPeriod / 3;
constexpr Duration kIdleSamplePeriod = 1s;
// Between comparisons while most gateways are slow.
constexpr Duration kCommonSlownessPeriod = 5s;
constexpr Duration kClientTimeout = 10s;
// An insert passes the event loop about four times, and its acknowledgement has 200 ms of slack.
constexpr Duration kMaxDelay = 50ms;
// A shorter mean delay costs the clients less than their move would.
constexpr Duration kMinDemotionDelay = 250ms;
constexpr size_t kMaxPeerCount = 16;
// A single one would get all of this node's load, and every handshake.
constexpr size_t kMinFastPeerCount = 2;

}  // namespace

GatewayHealth::GatewayHealth(NodeEnvironment environment) : environment_(environment) {
  serve_requests<GatewayHealthRequest>(
      environment.network, [this](NodeId /*sender*/, GatewayHealthRequest /*request*/) { return serve_request(); });
  tasks_.spawn_task(sample_delays());
}

void GatewayHealth::record_insert(bool is_saturated) {
  has_new_insert_ = true;
  if (is_saturated) saturation_end_time_ = environment_.runtime.get_time() + kCommonSlownessPeriod;
}

Status GatewayHealth::check_health() const {
  // Neither a store without a quorum nor a lost site counts by itself, or every node would be unready at once.
  if (is_isolated_ && !environment_.directory.has_quorum()) {
    return make_error(ErrorCode::kReplicaStarting, "this node reaches neither the store nor the other nodes");
  }
  if (!get_demotion_start_time()) return Ok{};
  return make_error(ErrorCode::kOverloaded, "this node is much slower than the other gateways");
}

std::optional<TimePoint> GatewayHealth::get_demotion_start_time() const {
  return score_.is_demoted(environment_.runtime.get_time()) ? std::optional(demotion_start_time_) : std::nullopt;
}

Task<Result<GatewayHealthReply>> GatewayHealth::serve_request() const {
  // An overloaded gateway whose admission keeps its event loop prompt can take no further client.
  const bool is_saturated = environment_.runtime.get_time() < saturation_end_time_;
  co_return GatewayHealthReply{has_clients() ? std::optional(mean_delay_) : std::nullopt,
                               is_saturated || get_demotion_start_time()};
}

Task<> GatewayHealth::sample_delays() {
  Runtime& runtime = environment_.runtime;
  while (true) {
    const TimePoint due_time = get_next_multiple(runtime.get_time(), has_clients() ? kSamplePeriod : kIdleSamplePeriod,
                                                 environment_.directory.get_tick_phase());
    co_await sleep_until(runtime, due_time);
    const TimePoint now = runtime.get_time();
    if (std::exchange(has_new_insert_, false)) client_end_time_ = now + kClientTimeout;
    // A saturated loop still runs its timers soon, between slices of its backlog.
    const Duration delay = std::max(now - due_time, runtime.get_busy_time());
    mean_delay_ += (delay - mean_delay_) / 4;
    const bool is_slow = score_.record_sample(now, delay > kMaxDelay) && mean_delay_ > kMinDemotionDelay &&
                         has_clients() && !score_.is_demoted(now);
    const bool may_be_isolated = !environment_.directory.has_quorum();
    is_isolated_ &= may_be_isolated;
    if ((is_slow || may_be_isolated) && comparison_.get_task_count() == 0) {
      comparison_.spawn_task(compare_with_peers(is_slow));
    }
  }
}

std::vector<NodeId> GatewayHealth::select_peers() const {
  const std::vector<NodeRecord>& records = environment_.directory.get_map()->nodes;
  if (environment_.node.value >= records.size()) return {};
  // The order is fixed, so that the connections are reused.
  std::vector<std::tuple<bool, uint64_t, NodeId>> candidates;
  for (NodeId node; node.value < records.size(); node = node + 1) {
    const NodeRecord& record = records[node.value];
    if (record.state == NodeState::kRemoved || record.machine == records[environment_.node.value].machine) continue;
    const uint64_t rank = compute_checksum(fmt::format("{} {}", environment_.node, node));
    candidates.emplace_back(!record.is_gateway_only, rank, node);
  }
  std::ranges::sort(candidates);
  std::vector<NodeId> peers(std::min(kMaxPeerCount, candidates.size()));
  for (size_t index = 0; index < peers.size(); ++index) peers[index] = std::get<NodeId>(candidates[index]);
  return peers;
}

Task<> GatewayHealth::compare_with_peers(bool is_slow) {
  Runtime& runtime = environment_.runtime;
  const TimePoint start_time = runtime.get_time();
  const Duration own_delay = mean_delay_;
  const std::vector<NodeId> peers = select_peers();
  TaskGroup<Result<GatewayHealthReply>> calls(runtime);
  for (const NodeId peer : peers) calls.spawn_task(call_node(environment_.network, peer, GatewayHealthRequest{}));
  size_t silent_count = 0;
  size_t slow_count = 1;
  size_t fast_count = 0;
  while (!calls.empty()) {
    const Result<GatewayHealthReply> reply = *co_await calls.wait_for_result();
    if (!reply) {
      const ErrorCode code = reply.get_error().code;
      silent_count += code == ErrorCode::kTimeout || code == ErrorCode::kUnreachable ? 1 : 0;
    } else if (reply->is_overloaded) {
      ++slow_count;
    } else if (reply->mean_delay) {
      ++(HealthScore::is_slow_latency(own_delay, *reply->mean_delay, kMaxDelay / 2) ? fast_count : slow_count);
    }
  }
  is_isolated_ = !peers.empty() && silent_count == peers.size();
  // More slow gateways have a common cause, and their clients would only overload the rest.
  const bool may_demote =
      fast_count >= kMinFastPeerCount && slow_count <= MachineHealth::get_max_demoted_count(slow_count + fast_count);
  if (is_slow && may_demote && score_.start_demotion(runtime.get_time())) {
    demotion_start_time_ = runtime.get_time();
    spdlog::warn("sending clients to other gateways for {} s: the event loop is {:.3f} s behind",
                 convert_to_seconds(score_.get_demotion_time()), convert_to_seconds(own_delay));
  }
  // Under a common cause, every gateway's questions would add to it.
  const bool is_slowness_common = slow_count > fast_count && slow_count > 1;
  const Duration period = is_slow ? HealthScore::kPeriod : kIdleSamplePeriod;
  co_await sleep_until(runtime, start_time + (is_slow && is_slowness_common ? kCommonSlownessPeriod : period));
}

}  // namespace wintrail
