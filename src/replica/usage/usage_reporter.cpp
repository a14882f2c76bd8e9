#include "replica/usage/usage_reporter.h"

#include <cmath>
#include <numeric>

#include "part/file/index_page.h"
#include "part/reader.h"
#include "part/service_alias.h"
#include "shard_state/received_fold.h"
#include "shard_state/retention_policy.h"

namespace wintrail {
namespace {

constexpr uint64_t kIndexCacheBytes = uint64_t{1} << 20;

struct RunUsage {
  BlockNumber last_block;
  SharedBytes tenants;
};

// For each retention, the last block that has passed it.
using ExpiredBlocks = std::map<Duration, BlockNumber>;

// The lines of a granule share its bytes equally, and the granules share the rest of the file by their sizes.
SharedBytes measure_part(FileSystem& file_system, const VisiblePart& visible) {
  struct ServiceWeight {
    uint64_t line_count = 0;
    double weight = 0;
  };
  PartCache cache(kIndexCacheBytes);
  const PartReader reader(cache, visible.part.id, visible.make_input(file_system));
  const std::vector<GranuleMatch> matches = reader.find_granules({});
  std::map<std::string_view, ServiceWeight> services;
  double total_weight = 0;
  for (const auto& [granule, runs, requires_id_after_escape] : matches) {
    const std::span<const uint32_t> sizes = granule->location->section_sizes;
    const double row_weight = std::reduce(sizes.begin(), sizes.end(), 1.0) / granule->row_count;
    const auto masked_rows = visible.mask ? visible.mask->list_rows(granule->index) : std::vector<uint32_t>();
    for (const ServiceRun& run : runs) {
      if (is_alias_key(run.service)) continue;
      total_weight += row_weight * run.row_count;
      const auto masked_count = std::ranges::lower_bound(masked_rows, run.first_row + run.row_count) -
                                std::ranges::lower_bound(masked_rows, run.first_row);
      const uint32_t line_count = run.row_count - masked_count;
      if (line_count == 0) continue;
      ServiceWeight& service = services[run.service];
      service.line_count += line_count;
      service.weight += row_weight * line_count;
    }
  }
  const LoggedPart& part = visible.part;
  UsageByTenant tenants;
  for (const auto& [key, service] : services) {
    const auto get_share = [share = service.weight / total_weight](uint64_t byte_count) {
      return static_cast<uint64_t>(std::llround(share * static_cast<double>(byte_count)));
    };
    const StoredTotals totals{service.line_count, get_share(part.summary.byte_count),
                              get_share(part.remote_object ? part.remote_object->byte_count : 0)};
    TenantUsage& usage = tenants[std::string(get_key_tenant(key))];
    usage.stored += totals;
    usage.services.emplace(get_key_service(key), totals);
  }
  keep_largest_services(tenants);
  return SharedBytes(encode_value(tenants));
}

ExpiredBlocks find_expired_blocks(const Snapshot& snapshot, const ExpiryPreview& preview) {
  std::vector<LoggedPart> parts(snapshot.parts.size());
  std::ranges::transform(snapshot.parts, parts.begin(), &VisiblePart::part);
  ExpiredBlocks blocks;
  for (const Duration retention : preview.setting.list_durations()) {
    const auto expired = preview_expired_parts(parts, retention, preview.unix_time_ns, preview.block_ages);
    blocks[retention] = expired.empty() ? BlockNumber() : expired.back().blocks.last;
  }
  return blocks;
}

UsageByTenant sum_usage(const ShardUsageRequest& request, const ReceivedByTenant& received,
                        const std::vector<RunUsage>& runs, const ExpiredBlocks& expired_blocks) {
  const auto is_requested = [&](const std::string& tenant) { return !request.tenant || request.tenant == tenant; };
  UsageByTenant tenants;
  for (const auto& [tenant, totals] : received) {
    if (is_requested(tenant)) tenants[tenant].received = totals;
  }
  for (const RunUsage& run : runs) {
    for (const auto& [tenant, usage] : decode_value<UsageByTenant>(run.tenants)) {
      if (!is_requested(tenant) ||
          (request.preview && run.last_block > expired_blocks.at(request.preview->setting.get_duration(tenant)))) {
        continue;
      }
      if (request.lists_services) {
        tenants[tenant] += usage;
      } else {
        tenants[tenant].stored += usage.stored;
      }
    }
  }
  keep_largest_services(tenants);
  return tenants;
}

}  // namespace

Task<Result<UsageByTenant>> UsageReporter::report_usage(ShardUsageRequest request) {
  NodeContext& context = core_.context;
  const Semaphore::Permit permit = co_await lock_.acquire_permit();
  if (const Status status = context.directory.check_lineage(); !status) co_return status.get_error();
  const auto snapshot = co_await snapshots_.acquire_snapshot({.is_probe = true});
  if (!snapshot) co_return snapshot.get_error();
  ReceivedByTenant received = request.preview ? ReceivedByTenant() : sum_received(core_.log.get_state());
  if (request.skips_parts) co_return sum_usage(request, received, {}, {});
  ExpiredBlocks expired_blocks;
  if (request.preview) expired_blocks = find_expired_blocks(**snapshot, *request.preview);
  const std::vector<VisiblePart>& parts = (*snapshot)->parts;
  std::vector<UsageCache::PartKey> keys;
  keys.reserve(parts.size());
  for (const VisiblePart& visible : parts) keys.emplace_back(visible.part.id, visible.part.get_masked_row_count());
  std::set<size_t> expired_counts;
  for (const auto& [retention, block] : expired_blocks) {
    expired_counts.insert(
        std::ranges::count_if(parts, [&](const VisiblePart& visible) { return visible.part.blocks.last <= block; }));
  }
  const size_t end_index = request.preview ? *expired_counts.rbegin() : parts.size();
  cache_.set_parts(std::move(keys), std::move(expired_counts));
  if (const Status status = co_await measure_parts(parts, end_index); !status) co_return status.get_error();
  std::vector<RunUsage> runs;
  for (const UsageCache::Run& run : cache_.get_runs())
    runs.push_back({parts[run.end_index - 1].part.blocks.last, run.usage});
  co_return co_await run_work(
      context.runtime, WorkClass::kLongQuery,
      std::bind_front(sum_usage, std::move(request), std::move(received), std::move(runs), std::move(expired_blocks)));
}

Task<Status> UsageReporter::measure_parts(const std::vector<VisiblePart>& parts, size_t end_index) {
  Runtime& runtime = core_.context.runtime;
  while (true) {
    if (std::vector<UsageCache::Run> runs = cache_.select_joined_runs(); !runs.empty()) {
      auto joined =
          co_await run_work(runtime, WorkClass::kLongQuery, std::bind_front(UsageCache::join_runs, std::move(runs)));
      if (!joined) co_return joined.get_error();
      cache_.add_run(std::move(*joined));
      continue;
    }
    const size_t index = cache_.find_unmeasured_part();
    if (index >= end_index) co_return Ok{};
    auto usage = co_await run_work(runtime, WorkClass::kLongQuery,
                                   std::bind_front(measure_part, std::ref(core_.context.file_system), parts[index]));
    if (!usage && indicates_damage(usage.get_error().code)) core_.report_suspect_part(parts[index].part.id);
    if (!usage) co_return usage.get_error();
    cache_.add_run({index, index + 1, std::move(*usage)});
  }
}

}  // namespace wintrail
