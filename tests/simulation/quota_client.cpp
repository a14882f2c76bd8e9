#include "simulation/quota_client.h"

#include "coordination/placement.h"
#include "replica/map_exchange.h"

namespace wintrail {
namespace {

constexpr const char* kTenant = "red";
constexpr uint64_t kBatchBytes = 500;
constexpr uint64_t kCheckedBytesPerSecond = 10'000;
constexpr Duration kFloodTime = 3s;

// The steps of the endpoint of set-quota.
Task<Status> set_quota_in_process(std::optional<uint64_t> bytes_per_second, NodeProcess& process) {
  const Status status = co_await process.directory->update_map([bytes_per_second](ClusterMap& map) {
    map.ingest_rates.erase(kTenant);
    if (bytes_per_second) map.ingest_rates.emplace(kTenant, *bytes_per_second);
  });
  if (status) co_await collect_cluster_maps(process.get_environment());
  co_return status;
}

}  // namespace

Task<> QuotaClient::generate_calls(TaskScope& calls) {
  while (true) {
    co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 400ms));
    calls.spawn_task(random_.draw_bool(0.1) ? change_quota() : send_batch());
  }
}

Task<Status> QuotaClient::set_quota(NodeId node, std::optional<uint64_t> bytes_per_second) {
  const Status status =
      co_await cluster_.run_on_node<Ok>(node, std::bind_front(set_quota_in_process, bytes_per_second));
  cluster_.print_trace("operator: set-quota of {} B/s on node {}: {}", bytes_per_second.value_or(0), node,
                       status ? "done" : status.get_error().message);
  cluster_.count_event(status ? "quota set" : "quota change refused");
  co_return status;
}

Task<> QuotaClient::change_quota() {
  const NodeId node = random_.draw_element(cluster_.get_nodes());
  (void)co_await set_quota(node, random_.draw_element<std::optional<uint64_t>>({std::nullopt, 1000, 1500, 50'000}));
}

Task<> QuotaClient::send_batch() {
  const NodeId node = random_.draw_element(cluster_.get_nodes());
  (void)co_await cluster_.run_on_node<Ok>(
      node, std::bind_front(&QuotaClient::charge_with_retry, this, random_.draw_bool(0.5)));
}

Task<Status> QuotaClient::charge_with_retry(bool is_acknowledged, NodeProcess& process) {
  const auto account = process.quotas->find_account(kTenant);
  if (!account) co_return Ok{};
  const IngestQuotas::BatchIdentity batch{kBatchBytes, BatchKey{++batch_count_}};
  {
    auto charge = co_await process.quotas->charge_batch(account, batch, kBatchBytes);
    if (!charge) cluster_.count_event("quota exceeded");
    if (!charge) co_return charge.get_error();
    if (is_acknowledged) charge->record_acknowledgement();
    if (is_acknowledged) co_return Ok{};
  }
  co_await sleep_for(process.runtime, random_.draw_duration(0s, 2s));
  const Status upload = process.quotas->check_upload(*account, kBatchBytes);
  auto charge = co_await process.quotas->charge_batch(account, batch, kBatchBytes);
  if (charge) charge->record_acknowledgement();
  if (!upload || !charge)
    cluster_.get_checker().report_violation("quota: node {} refuses the retry of a batch that it has charged",
                                            process.node);
  cluster_.count_event("retry of a charged batch");
  co_return Ok{};
}

Task<> QuotaClient::flood_gateway(NodeId node, uint64_t& accepted_bytes) {
  while (true) {
    const Status status = co_await cluster_.run_on_node<Ok>(
        node, std::bind_front(&QuotaClient::charge_with_retry, this, /*is_acknowledged=*/true));
    accepted_bytes += status ? kBatchBytes : 0;
    co_await sleep_for(cluster_.get_clock(), 25ms);
  }
}

void QuotaClient::check_accepted_rate() {
  ReplicaSet nodes = list_present_nodes(cluster_.get_newest_map());
  std::erase_if(nodes, [this](NodeId node) { return cluster_.find_process(node) == nullptr; });
  PromiseChecker& checker = cluster_.get_checker();
  if (const Status status = cluster_.run_call(set_quota(random_.draw_element(nodes), kCheckedBytesPerSecond)); !status)
    return checker.report_violation("P3: set-quota fails after convergence: {}", status.get_error().message);
  // Repays the debt of the earlier quota.
  cluster_.run_for(2s);
  uint64_t accepted_bytes = 0;
  TaskScope floods;
  for (const NodeId node : nodes) floods.spawn_task(flood_gateway(node, accepted_bytes));
  cluster_.run_for(kFloodTime);
  cluster_.count_event("quota check");
  // The bucket starts with a second's bytes, and the gateways hold leases of up to a quarter of that.
  const uint64_t min_bytes = kCheckedBytesPerSecond * (kFloodTime / 1s) / 2;
  const uint64_t max_bytes = (kCheckedBytesPerSecond * (kFloodTime + 1250ms) / 1s) + kBatchBytes;
  if (accepted_bytes < min_bytes || accepted_bytes > max_bytes)
    checker.report_violation("quota: {} bytes are accepted; expected {} to {}", accepted_bytes, min_bytes, max_bytes);
}

}  // namespace wintrail
