#include "server/tenant_endpoints.h"

#include <absl/strings/match.h>

#include <ranges>

#include "common/units.h"
#include "replica/map_exchange.h"
#include "replica/shard_calls.h"
#include "server/parameters.h"
#include "server/responses.h"
#include "server/tenant_names.h"

namespace wintrail {
namespace {

namespace json = boost::json;

constexpr size_t kDefaultServiceCount = 5;
// Bounds the memory of the replies, and the share of the workers.
constexpr size_t kMaxConcurrentShards = 16;
constexpr size_t kMaxExportedTenantCount = 500;
constexpr Duration kRefreshInterval = 30s;
// Every 30 s, reading the indexes of new parts took 2.8% of the CPU. See journal/tenant-usage.md.
constexpr Duration kStoredRefreshInterval = 10min;
// Every node holds the cluster map, and the store holds it as one value.
constexpr size_t kMaxQuotaCount = 2000;
// A lower number probably lacks its unit.
constexpr uint64_t kMinIngestRate = 1000;
constexpr uint64_t kMaxIngestRate = 1'000'000'000'000;

void check_supported_format(const ClusterMap& map, std::string_view subject) {
  if (!map.has_supported_format())
    throw_failure(ErrorCode::kConflict, "{} once every node is upgraded; see `wintrail status`", subject);
}

// Fails if any shard does, because a partial sum would pass for a whole one.
Task<Result<UsageByTenant>> collect_usage(NodeEnvironment environment, ShardUsageRequest request) {
  // Shards may have been added just now. Without the store, none can have been.
  if (environment.directory.has_quorum()) (void)co_await environment.directory.refresh_map();
  const size_t shard_count = environment.directory.get_map()->shards.size();
  UsageByTenant usage;
  TaskGroup<std::pair<ShardId, Result<UsageByTenant>>> calls(environment.runtime);
  for (size_t reply_count = 0; reply_count < shard_count; ++reply_count) {
    for (; request.shard.value < std::min(shard_count, reply_count + kMaxConcurrentShards);
         request.shard = request.shard + 1)
      calls.spawn_task(call_shard(environment, request, kUsageCallOptions));
    const auto [shard, reply] = *co_await calls.wait_for_result();
    if (!reply) co_return reply.get_error();
    for (const auto& [tenant, shard_usage] : *reply) usage[tenant] += shard_usage;
  }
  co_return usage;
}

// Those that have sent the most come first.
std::vector<const UsageByTenant::value_type*> sort_tenants(const UsageByTenant& usage) {
  std::vector<const UsageByTenant::value_type*> tenants;
  for (const auto& tenant : usage) tenants.push_back(&tenant);
  std::ranges::sort(tenants, {}, [](const auto* tenant) {
    return std::pair(~tenant->second.received.byte_count, std::string_view(tenant->first));
  });
  return tenants;
}

void add_stored_totals(json::object& object, const StoredTotals& totals) {
  object["stored_lines"] = totals.line_count;
  object["local_bytes"] = totals.local_byte_count;
  object["remote_bytes"] = totals.remote_byte_count;
}

json::object describe_tenant(const ClusterMap& map, const std::string& tenant, const TenantUsage& usage,
                             size_t service_count) {
  json::object object = {{"tenant", get_tenant_name(tenant)},
                         {"received_bytes", usage.received.byte_count},
                         {"received_lines", usage.received.line_count}};
  add_stored_totals(object, usage.stored);
  const auto retention = map.tenant_retentions.find(tenant);
  const bool has_own_retention = retention != map.tenant_retentions.end();
  object["retention_seconds"] = nullptr;
  if (map.retention) object["retention_seconds"] = (has_own_retention ? retention->second : *map.retention) / 1s;
  object["has_own_retention"] = has_own_retention;
  const auto rate = map.ingest_rates.find(tenant);
  object["ingest_rate"] = rate == map.ingest_rates.end() ? json::value() : json::value(rate->second);
  json::array services;
  for (const auto& [service, totals] : usage.list_largest_services(service_count))
    add_stored_totals(services.emplace_back(json::object{{"service", service}}).as_object(), totals);
  object["services"] = std::move(services);
  return object;
}

Task<HttpResponse> get_usage(NodeEnvironment environment, HttpRequest request) {
  const auto count_text = request.find_parameter("services");
  const size_t service_count =
      count_text ? parse_unsigned("services", *count_text, TenantUsage::kMaxServiceCount) : kDefaultServiceCount;
  check_supported_format(*environment.directory.get_map(), "usage is counted");
  ShardUsageRequest shard_request{.lists_services = service_count > 0};
  if (request.tenant != kAllTenants) shard_request.tenant = request.tenant;
  UsageByTenant usage = *co_await collect_usage(environment, shard_request);
  const std::shared_ptr<const ClusterMap> map = environment.directory.get_map();
  if (shard_request.tenant) {
    usage.try_emplace(*shard_request.tenant);
  } else {
    for (const auto& [tenant, retention] : map->tenant_retentions) usage.try_emplace(tenant);
    for (const auto& [tenant, rate] : map->ingest_rates) usage.try_emplace(tenant);
  }
  json::array tenants;
  for (const auto* tenant : sort_tenants(usage))
    tenants.push_back(describe_tenant(*map, tenant->first, tenant->second, service_count));
  co_return make_json_response({{"tenants", std::move(tenants)}});
}

std::optional<uint64_t> parse_ingest_rate(const HttpRequest& request) {
  std::string text(request.find_parameter("ingest_rate").value_or(""));
  if (absl::EqualsIgnoreCase(text, "unlimited")) return std::nullopt;
  if (absl::EndsWithIgnoreCase(text, "/s")) text.resize(text.size() - 2);
  const std::optional<uint64_t> rate = try_parse_byte_count(text);
  if (rate && *rate >= kMinIngestRate && *rate <= kMaxIngestRate) return rate;
  throw_failure(ErrorCode::kBadRequest,
                "ingest_rate must be bytes a second from 1kB to 1TB, such as 50MB, or unlimited");
}

Task<HttpResponse> set_quota(NodeEnvironment environment, HttpRequest request) {
  const std::string tenant = parse_tenant_parameter(request);
  const std::optional<uint64_t> rate = parse_ingest_rate(request);
  const auto edit_map = [&](ClusterMap& map) {
    check_supported_format(map, "a quota can be set");
    map.ingest_rates.erase(tenant);
    if (rate) map.ingest_rates.emplace(tenant, *rate);
    if (map.ingest_rates.size() > kMaxQuotaCount)
      throw_failure(ErrorCode::kLimitExceeded, "at most {} tenants can have a quota", kMaxQuotaCount);
  };
  (co_await environment.directory.update_map(edit_map)).throw_if_error();
  co_await collect_cluster_maps(environment);
  co_return make_json_response(
      {{"tenant", get_tenant_name(tenant)}, {"ingest_rate", rate ? json::value(*rate) : json::value()}});
}

MetricSet::Labels make_labels(std::string_view tenant) { return {{"tenant", std::string(get_tenant_name(tenant))}}; }

}  // namespace

void add_tenant_routes(Routes& routes, NodeEnvironment environment) {
  routes.push_back({.methods = {"GET"},
                    .path_pattern = "/api/v1/usage",
                    .right = Right::kQuery,
                    .handler = std::bind_front(get_usage, environment),
                    .is_tenant_scoped = true,
                    .may_list_tenants = true});
  routes.push_back(make_command_route("set-quota", std::bind_front(set_quota, environment), {"tenant", "ingest_rate"}));
}

void UsageMetrics::collect_metrics(MetricSet& metrics) {
  const std::shared_ptr<const ClusterMap> map = environment_.directory.get_map();
  if (!map->has_supported_format() || !contains_node(get_placement(*map, ShardId(0)).replicas, environment_.node))
    return;
  const TimePoint now = environment_.runtime.get_time();
  if (now >= next_refresh_time_ && tasks_.get_task_count() == 0) tasks_.spawn_task(refresh_usage());
  for (const auto& [tenant, retention] : map->tenant_retentions) {
    metrics.add_gauge("wintrail_tenant_retention_seconds", "The tenant's own retention", convert_to_seconds(retention),
                      make_labels(tenant));
  }
  for (const auto& [tenant, rate] : map->ingest_rates)
    metrics.add_gauge("wintrail_tenant_ingest_quota_bytes_per_second", "The tenant's quota", rate, make_labels(tenant));
  if (!usage_time_) return;
  metrics.add_gauge("wintrail_usage_age_seconds", "The age of the tenants' usage",
                    convert_to_seconds(now - *usage_time_));
  metrics.add_gauge("wintrail_tenants", "Tenants with any usage, including those without series", usage_.size());
  for (const auto* entry : sort_tenants(usage_) | std::views::take(kMaxExportedTenantCount)) {
    const auto& [tenant, usage] = *entry;
    MetricSet::Labels labels = make_labels(tenant);
    metrics.add_counter("wintrail_tenant_received_bytes_total",
                        "Decompressed request bodies that the cluster has stored", usage.received.byte_count, labels);
    metrics.add_counter("wintrail_tenant_received_lines_total", "Lines that the cluster has stored",
                        usage.received.line_count, labels);
    metrics.add_gauge("wintrail_tenant_stored_lines", "Lines that have neither expired nor been deleted",
                      usage.stored.line_count, labels);
    labels.push_back({"location"});
    for (const bool is_remote : {false, true}) {
      labels.back().value = is_remote ? "remote" : "local";
      metrics.add_gauge("wintrail_tenant_stored_bytes", "The tenant's share of one copy of the parts",
                        is_remote ? usage.stored.remote_byte_count : usage.stored.local_byte_count, labels);
    }
  }
}

Task<> UsageMetrics::refresh_usage() {
  const TimePoint start_time = environment_.runtime.get_time();
  next_refresh_time_ = start_time + kRefreshInterval;
  const bool skips_parts = start_time < next_stored_refresh_time_;
  auto usage = co_await collect_usage(environment_, {.skips_parts = skips_parts});
  if (!usage) co_return;
  if (skips_parts) {
    for (const auto& [tenant, old_usage] : usage_) (*usage)[tenant].stored = old_usage.stored;
  } else {
    next_stored_refresh_time_ = start_time + kStoredRefreshInterval;
  }
  usage_ = std::move(*usage);
  usage_time_ = start_time;
}

}  // namespace wintrail
