#include "replica/removal/tenant_expiry.h"

#include <spdlog/spdlog.h>

#include "common/units.h"
#include "part/reader.h"
#include "part/service_alias.h"
#include "replica/removal/retention_enforcer.h"
#include "replica/removal/row_masker.h"

namespace wintrail {
namespace {

constexpr uint64_t kIndexCacheBytes = uint64_t{1} << 20;
// For each rank. The preferred replica has usually logged its masks by then, so the others find nothing.
constexpr Duration kTakeoverDelay = 1s;
constexpr Duration kFailureBackoff = 3s;

struct ExpiredRows {
  // Includes the part's earlier mask.
  RowMask mask;
  std::set<uint32_t> tenant_slots;
};

// Selects the rows of each tenant whose retention is `retention`. It reads only the index, which the stub of a tiered
// part has.
ExpiredRows select_tenant_rows(FileSystem& file_system, const VisiblePart& visible, const RetentionSetting& setting,
                               Duration retention) {
  PartCache cache(kIndexCacheBytes);
  const PartReader part(cache, visible.part.id, visible.make_input(file_system));
  ExpiredRows expired{visible.mask ? *visible.mask : RowMask()};
  const auto add_rows = [&](const GranuleFilter& filter) {
    for (const GranuleMatch& match : part.find_granules(filter)) {
      std::vector<uint32_t> rows;
      for (const ServiceRun& run : match.runs) {
        const std::string_view tenant = get_key_tenant(run.service);
        if (is_alias_key(run.service) || setting.get_duration(tenant) != retention) continue;
        expired.tenant_slots.insert(get_tenant_slot(tenant));
        for (uint32_t row = 0; row < run.row_count; ++row) rows.push_back(run.first_row + row);
      }
      expired.mask.add_rows(match.granule->index, rows);
    }
  };
  if (retention == setting.duration) {
    add_rows({});
    return expired;
  }
  for (const auto& [tenant, duration] : setting.tenant_durations) {
    if (duration == retention) add_rows({.tenant = tenant});
  }
  return expired;
}

// The RowSelector of one retention.
struct ExpirySelector {
  Task<Result<RowMask>> select_rows(std::shared_ptr<const Snapshot> /*snapshot*/, VisiblePart visible,
                                    BlockRange blocks) {
    // A merge has joined an expired part to a later one, and they now expire together.
    if (visible.part.blocks.last > blocks.last) co_return visible.mask ? *visible.mask : RowMask();
    auto expired = co_await run_work(
        context.runtime, WorkClass::kLongQuery,
        std::bind_front(select_tenant_rows, std::ref(context.file_system), visible, setting, retention));
    if (!expired) co_return expired.get_error();
    tenant_slots.merge(expired->tenant_slots);
    co_return std::move(expired->mask);
  }

  NodeContext& context;
  RetentionSetting setting;
  Duration retention;
  // Of the rows that it has selected so far.
  std::set<uint32_t> tenant_slots;
};

}  // namespace

TenantExpiry::TenantExpiry(ShardCore& core, Quorum& quorum, SnapshotSource& snapshots)
    : core_(core), quorum_(quorum), snapshots_(snapshots) {
  tasks_.spawn_task(run_rounds());
}

Task<> TenantExpiry::run_rounds() {
  while (true) {
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
    if (!core_.check_proposal()) continue;
    reset_outdated_progress();
    std::vector<Duration> due_retentions;
    for (const auto& [retention, block] : progress_.last_clean_blocks) {
      if (!find_due_blocks(retention).empty()) due_retentions.push_back(retention);
    }
    if (due_retentions.empty()) continue;
    co_await sleep_for(core_.context.runtime, core_.get_rank() * kTakeoverDelay);
    for (const Duration retention : due_retentions) {
      const Status status = co_await expire_rows(retention);
      if (status || status.get_error().code == ErrorCode::kConflict) continue;
      spdlog::warn("shard {}: cannot expire the lines with a retention of {}: {}", core_.shard,
                   format_duration(retention), status.get_error().message);
      co_await sleep_for(core_.context.runtime, kFailureBackoff);
    }
  }
}

bool TenantExpiry::is_progress_current() const {
  return progress_.log_generation == core_.log.get_generation() && progress_.setting == core_.get_retention();
}

void TenantExpiry::reset_outdated_progress() {
  if (is_progress_current()) return;
  progress_ = {core_.log.get_generation(), core_.get_retention()};
  for (const Duration retention : progress_.setting.list_durations()) progress_.last_clean_blocks[retention] = {};
  progress_.last_clean_blocks.erase(progress_.setting.get_longest_duration());
}

BlockRange TenantExpiry::find_due_blocks(Duration retention, std::optional<int64_t> peer_time_ns) const {
  const std::span<const LoggedPart> parts = find_parts_past(core_, retention, peer_time_ns);
  if (parts.empty()) return {};
  return {std::max(parts.front().blocks.first, progress_.last_clean_blocks.at(retention) + 1),
          parts.back().blocks.last};
}

// Like the drop of a part, it takes the store's retention, two machines' wall clocks, and a measured age.
Task<Status> TenantExpiry::expire_rows(Duration retention) {
  NodeContext& context = core_.context;
  if (const Status status = co_await context.directory.refresh_map(); !status) co_return status;
  for (const NodeId peer : core_.log.list_peers()) {
    const auto peer_status = co_await call_node(context.network, peer, ReplicaStatusRequest{core_.shard});
    if (!peer_status || !is_progress_current()) continue;
    const BlockRange blocks = find_due_blocks(retention, peer_status->unix_time_ns);
    if (blocks.empty()) continue;
    ExpirySelector selector{context, progress_.setting, retention};
    RowMasker masker(core_, quorum_, snapshots_, {}, std::bind_front(&ExpirySelector::select_rows, &selector));
    const Status status = co_await masker.mask_expired_rows(blocks, selector.setting, retention, selector.tenant_slots);
    if (status) progress_.last_clean_blocks[retention] = blocks.last;
    co_return status;
  }
  co_return Ok{};
}

}  // namespace wintrail
