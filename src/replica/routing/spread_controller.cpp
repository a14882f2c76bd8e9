#include "replica/routing/spread_controller.h"

#include <spdlog/spdlog.h>

#include "replica/routing/routing_admin.h"

namespace wintrail {
namespace {

// Each change makes every node read the map, and some batches take a second round trip.
constexpr Duration kMinChangeInterval = 2s;
// Batches with the service wait for several appends, so a slower store postpones the change.
constexpr Duration kMaxStoreLatency = 250ms;
// A service below this share of ReplicaOptions::spread_bytes_per_second starts from zero again, which bounds the table.
constexpr double kMinTrackedShare = 0.0001;

}  // namespace

SpreadController::SpreadController(NodeContext& context) : context_(context) {
  serve_requests<ServiceTrafficRequest>(context.network, [this](NodeId /*gateway*/, ServiceTrafficRequest request) {
    return serve_report(std::move(request));
  });
  tasks_.spawn_task(adjust_spreads());
}

Task<Result<bool>> SpreadController::serve_report(ServiceTrafficRequest request) {
  if (context_.options.spread_bytes_per_second == 0) co_return true;
  const TimePoint now = context_.get_time();
  for (const auto& [service_hash, byte_count] : request.service_bytes) {
    Traffic& traffic = services_[service_hash];
    for (DecayingSum* const sum : {&traffic.average_bytes, &traffic.recent_bytes}) {
      sum->add_term(now, static_cast<double>(byte_count));
    }
  }
  co_return true;
}

Task<> SpreadController::adjust_spreads() {
  while (true) {
    co_await context_.tick.wait_for_notification(kNoDeadline);
    // No report means no traffic only to the replica that gateways report to first.
    const ReplicaSet& replicas = context_.get_placement(ShardId(0)).replicas;
    const bool is_first_replica = !replicas.empty() && replicas.front() == context_.node;
    if (services_.empty() && (!is_first_replica || context_.options.spread_bytes_per_second == 0 ||
                              context_.get_router().get_spread_count() == 0)) {
      continue;
    }
    const ShardRouter router = context_.get_router();
    const std::vector<ServiceRate> rates = collect_rates();
    const auto min_shard_rate = static_cast<double>(context_.options.spread_bytes_per_second);
    RoutingChange change{.spreads = narrowing_.plan_spreads(context_.get_time(), router, rates, min_shard_rate)};
    if (change.spreads.empty()) change.spreads = plan_spreads(router, rates, min_shard_rate);
    if (change.spreads.empty()) continue;
    const TimePoint read_time = context_.get_time();
    if (!co_await context_.directory.refresh_map() || context_.get_time() - read_time > kMaxStoreLatency) continue;
    const Status status = co_await change_routing(context_, router.get_version(), change);
    if (status) {
      for (const ServiceSpread& spread : change.spreads) {
        spdlog::info("the service with hash {:016x} now spreads over shards {} to {}", spread.service_hash,
                     spread.first_shard, spread.first_shard + spread.shard_count - 1);
      }
    } else {
      spdlog::warn("cannot change the groups of {} services: {}", change.spreads.size(), status.get_error().message);
    }
    // A full change leaves services that are just as urgent.
    if (!status || change.spreads.size() < RoutingChange::kMaxSpreadCount)
      co_await sleep_for(context_.runtime, kMinChangeInterval);
  }
}

std::vector<ServiceRate> SpreadController::collect_rates() {
  const TimePoint now = context_.get_time();
  const auto min_rate = static_cast<double>(context_.options.spread_bytes_per_second);
  std::vector<ServiceRate> rates;
  absl::erase_if(services_, [&](const auto& entry) {
    const auto& [service_hash, traffic] = entry;
    const ServiceRate rate{service_hash, traffic.average_bytes.get_value(now) / convert_to_seconds(kAverageTime),
                           traffic.recent_bytes.get_value(now) / convert_to_seconds(kRecentTime)};
    rates.push_back(rate);
    return rate.average_rate < kMinTrackedShare * min_rate;
  });
  return rates;
}

}  // namespace wintrail
