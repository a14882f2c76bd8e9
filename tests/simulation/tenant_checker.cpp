#include "simulation/tenant_checker.h"

#include "replica/removal/retention_admin.h"
#include "replica/usage/usage_messages.h"

namespace wintrail {
namespace {

// Covers the takeover by the last replica, and a retry after a failure.
constexpr Duration kMaxExpiryDelay = 10s;
constexpr Duration kOutageSampleInterval = 100ms;

// Yields true if every shard has logged the setting.
Task<Result<bool>> run_command(RetentionChange change, NodeProcess& process) {
  const auto outcome = co_await change_retention(process.get_environment(), {.change = change, .is_confirmed = true});
  if (!outcome) co_return outcome.get_error();
  co_return !change.is_shortening(*outcome->old_map);
}

// Of the last SetRetention up to `entry`.
uint64_t find_logged_version(const ModelEntry* entry) {
  while (entry != nullptr && entry->entry.type != EntryType::kSetRetention) entry = entry->previous;
  return entry != nullptr ? entry->entry.retention->version : 0;
}

// What `last` counts, with the names that it and the entries before it have given to the indexes.
ReceivedByTenant decode_received(const ModelEntry& last) {
  std::deque<std::string> tenants;
  for (const ModelEntry* entry = &last; entry != nullptr; entry = entry->previous) {
    const std::vector<std::string>& names = entry->entry.received_change.new_tenants;
    tenants.insert(tenants.begin(), names.begin(), names.end());
  }
  ReceivedByTenant totals = last.entry.received;
  const SharedBytes bytes(last.entry.received_change.increments);
  encoding::Decoder decoder(bytes, bytes.get_view(), 0);
  for (uint64_t index = 0; !decoder.empty();) {
    index += decoder.read<uint64_t>();
    totals[index < tenants.size() ? tenants[index] : "no tenant"] +=
        {decoder.read<uint64_t>(), decoder.read<uint64_t>()};
  }
  return totals;
}

std::vector<PieceId> list_masked_pieces(std::string_view file_contents, const RowMask& mask) {
  std::vector<PieceId> pieces;
  std::ranges::set_difference(read_part_pieces(file_contents), read_part_pieces(file_contents, &mask),
                              std::back_inserter(pieces));
  return pieces;
}

struct ShardReport {
  UsageByTenant usage;
  std::shared_ptr<const Snapshot> snapshot;
  ChainPoint head;
};

// Fails unless the log stays unchanged meanwhile.
Task<Result<ShardReport>> read_report(ShardId shard, NodeProcess& process) {
  const auto snapshot = co_await process.host->acquire_snapshot(shard, {.is_probe = true});
  if (!snapshot) co_return snapshot.get_error();
  const auto usage = co_await call_node(*process.network, process.node, ShardUsageRequest{shard}, kUsageCallOptions);
  if (!usage) co_return usage.get_error();
  const auto entries = process.host->list_log_entries(shard);
  if (!entries || entries->empty() || entries->back().point.position != (*snapshot)->position)
    co_return make_error(ErrorCode::kConflict, "the log of shard {} is empty or has changed", shard);
  co_return ShardReport{*usage, *snapshot, entries->back().point};
}

}  // namespace

TenantChecker::TenantChecker(SimulatedCluster& cluster, PromiseChecker& promises)
    : cluster_(cluster), promises_(promises) {
  for (const auto& [tenant, retention] : cluster.get_options().tenant_retentions)
    bounds_[tenant] = {retention, retention};
}

TenantChecker::RetentionBound& TenantChecker::get_bound(const std::string& tenant) {
  const Duration retention = cluster_.get_options().replica.retention;
  return bounds_.try_emplace(tenant, RetentionBound{retention, retention}).first->second;
}

Task<Status> TenantChecker::set_retention(NodeId node, std::string tenant, std::optional<Duration> retention) {
  const Duration duration = retention.value_or(cluster_.get_options().replica.retention);
  RetentionBound& bound = get_bound(tenant);
  bound = {std::min(bound.current, duration), std::min(bound.lowest, duration)};
  const auto is_logged =
      co_await cluster_.run_on_node<bool>(node, std::bind_front(run_command, RetentionChange{tenant, retention}));
  if (!is_logged) co_return is_logged.get_error();
  if (*is_logged) bound.current = duration;
  co_return Ok{};
}

bool TenantChecker::may_have_expired(PieceId id) const {
  const auto tenant = masked_piece_tenants_.find(id);
  return tenant != masked_piece_tenants_.end() && bounds_.contains(tenant->second) &&
         bounds_.at(tenant->second).lowest < 1h;
}

void TenantChecker::record_entry(const LogEntry& entry) {
  if (entry.part.summary.byte_count > 0) logged_parts_[entry.part.id] = entry.part;
  if (entry.type != EntryType::kMaskRows || !entry.retention) return;
  // An append may arrive after the disks that held its file were replaced. No replica can then apply the masks.
  if (promises_.get_inventory().find_written_part(entry.part.summary.checksum) == nullptr) return;
  const MaskFile masks = read_masks(entry);
  for (const MaskChange& change : entry.deletion->changes) {
    const std::string& contents = get_contents(logged_parts_.at(change.part_id));
    const auto owners = read_piece_owners(contents);
    for (const PieceId id : list_masked_pieces(contents, masks.at(change.part_id)))
      masked_piece_tenants_[id] = owners.at(id).tenant;
  }
}

MaskFile TenantChecker::read_masks(const LogEntry& entry) const {
  return decode_value<MaskFile>(std::string_view(get_contents(entry.part)).substr(1));
}

const std::string& TenantChecker::get_contents(const LoggedPart& part) const {
  const uint64_t checksum = part.remote_object ? part.remote_object->source_checksum : part.summary.checksum;
  return promises_.get_inventory().find_written_part(checksum)->contents;
}

const PieceOwner& TenantChecker::get_owner(PieceId id, const ModelBlock& block) {
  if (!owners_.contains(id)) owners_.merge(read_piece_owners(get_contents(block.entry->entry.part)));
  return owners_.at(id);
}

void TenantChecker::record_outages() {
  const Duration elapsed_time = cluster_.get_time() - outage_sample_time_;
  if (elapsed_time < kOutageSampleInterval || cluster_.get_options().tenant_retentions.empty()) return;
  outage_sample_time_ = cluster_.get_time();
  const auto is_running = [this](NodeId node) { return cluster_.find_process(node) != nullptr; };
  if (std::ranges::all_of(cluster_.get_nodes(), is_running)) return;
  for (ShardId shard; shard.value < promises_.get_shard_count(); shard = shard + 1) {
    std::map<const ModelBlock*, bool> has_running_log;
    for (const NodeId node : cluster_.get_nodes()) {
      for (const auto* block = promises_.find_last_durable_block(node, shard); block != nullptr;
           block = block->previous)
        has_running_log[block] |= is_running(node);
    }
    for (const auto& [block, is_aging] : has_running_log) {
      if (!is_aging) outage_durations_[block] += elapsed_time;
    }
  }
}

void TenantChecker::check_entry(ShardId shard, ChainPoint point) {
  if (promises_.get_violation()) return;
  const ModelEntry& added = *promises_.get_model(shard).find_entry(point);
  const LogEntry& entry = added.entry;
  if (entry.type == EntryType::kCreatePart) check_received_totals(added);
  if (entry.retention && entry.retention->version < find_logged_version(added.previous))
    promises_.report_violation("retention: position {} uses a setting that the log has replaced", point.position);
  if (entry.type == EntryType::kMaskRows && entry.retention) check_masks(shard, added);
  if (entry.type != EntryType::kDropRange || cluster_.get_options().tenant_retentions.empty()) return;
  for (const ModelBlock* block = added.last_block; block != nullptr; block = block->previous) {
    if (!entry.part.blocks.contains({block->number, block->number})) continue;
    for (const PieceId id : block->pieces) check_expiry(id, *block);
  }
}

void TenantChecker::check_expiry(PieceId id, const ModelBlock& block) {
  if (promises_.may_be_deleted(id)) return;
  const std::string& tenant = get_owner(id, block).tenant;
  const Duration retention = has_given_up_ ? get_bound(tenant).lowest : get_bound(tenant).current;
  const Duration age = cluster_.get_time() - block.write_time;
  if (age >= retention) return;
  promises_.report_violation("retention: piece {} of tenant '{}' expires at an age of {} s, before its {} s", id,
                             tenant, convert_to_seconds(age), convert_to_seconds(retention));
}

void TenantChecker::check_masks(ShardId shard, const ModelEntry& added) {
  const MaskFile masks = read_masks(added.entry);
  for (const MaskChange& change : added.entry.deletion->changes) {
    const std::string& contents = get_contents(promises_.get_model(shard).find_part(change.part_id).front().part);
    const std::vector<PieceId> masked_pieces = list_masked_pieces(contents, masks.at(change.part_id));
    for (const ModelBlock* block = added.last_block; block != nullptr; block = block->previous) {
      if (!change.blocks.contains({block->number, block->number})) continue;
      for (const PieceId id : block->pieces) {
        if (promises_.may_be_deleted(id) || !std::ranges::binary_search(masked_pieces, id)) continue;
        check_expiry(id, *block);
        // By this a query of several rounds notices that it may lack lines of its position.
        if (!added.entry.deletion->expired_tenant_slots.contains(get_tenant_slot(get_owner(id, *block).tenant)))
          promises_.report_violation("retention: the entry that expires piece {} does not name its tenant", id);
      }
    }
    for (const PieceId id : masked_pieces) promises_.record_deletion_attempt(id);
    expired_pieces_.insert(masked_pieces.begin(), masked_pieces.end());
  }
}

void TenantChecker::check_received_totals(const ModelEntry& added) {
  const LogEntry& entry = added.entry;
  const ModelBlock& block = *added.last_block;
  // Only an entry that a writer appends must count its block.
  const bool is_restored = added.previous != nullptr && std::ranges::any_of(block.pieces, [&](PieceId id) {
                             return std::ranges::any_of(promises_.get_piece_blocks(id), [&](const ModelBlock* other) {
                               return !is_predecessor(other, &block);
                             });
                           });
  const ReceivedByTenant counted_totals = decode_received(added);
  if (counted_totals.empty() && (entry.is_recovered || is_restored)) return;
  const bool is_routed = std::ranges::any_of(block.pieces, [&](PieceId id) { return get_owner(id, block).is_routed; });
  ReceivedByTenant expected_totals;
  for (const PieceId id : block.pieces) {
    const PieceUsage usage = get_piece_usage(id);
    expected_totals[is_routed ? "" : get_owner(id, block).tenant] += {usage.received_byte_count, usage.line_count};
  }
  ReceivedByTenant totals;
  for (const auto& [tenant, received] : counted_totals) totals[is_routed ? "" : tenant] += received;
  if (totals != expected_totals)
    promises_.report_violation("usage: the entry of block {} does not count exactly its rows", block.number);
}

std::optional<std::string> TenantChecker::find_overdue_row(const Snapshot& snapshot, const ClusterMap& map) {
  const RetentionSetting setting = map.get_retention_setting();
  int64_t max_insert_time_ns = INT64_MIN;
  for (const VisiblePart& visible : snapshot.parts) {
    // A part waits for the ones before it.
    max_insert_time_ns = std::max(max_insert_time_ns, visible.part.max_insert_time_ns);
    const Duration age(cluster_.get_clock().get_unix_time_ns() - max_insert_time_ns);
    Duration max_delay = kMaxExpiryDelay;
    for (const ModelPart& part : promises_.get_model(snapshot.shard).find_part(visible.part.id)) {
      if (!part.blocks.empty())
        max_delay = std::max(max_delay, kMaxExpiryDelay + outage_durations_[part.blocks.back()]);
    }
    const std::string& contents = get_contents(visible.part);
    const auto owners = read_piece_owners(contents);
    for (const PieceId id : read_part_pieces(contents, visible.mask.get())) {
      const Duration retention = setting.get_duration(owners.at(id).tenant);
      // A slow clock may have stamped the part.
      const Duration true_age = cluster_.get_time() - promises_.get_piece_blocks(id).front()->write_time;
      if (retention < setting.get_longest_duration() && std::min(age, true_age) > retention + max_delay)
        return fmt::format("shard {} shows piece {} at an age of {} s", snapshot.shard, id, convert_to_seconds(age));
    }
  }
  return std::nullopt;
}

Task<Status> TenantChecker::check_usage(NodeId node, ShardId shard) {
  const auto report = co_await cluster_.run_on_node<ShardReport>(node, std::bind_front(read_report, shard));
  if (!report) co_return report.get_error();
  std::map<std::string, std::pair<ReceivedTotals, uint64_t>> expected_usage;
  for (const ModelEntry* entry = promises_.get_model(shard).find_entry(report->head); entry != nullptr;
       entry = entry->previous) {
    for (const auto& [tenant, received] : decode_received(*entry)) expected_usage[tenant].first += received;
  }
  for (const VisiblePart& visible : report->snapshot->parts) {
    const std::string& contents = get_contents(visible.part);
    const auto owners = read_piece_owners(contents);
    for (const PieceId id : read_part_pieces(contents, visible.mask.get()))
      expected_usage[owners.at(id).tenant].second += get_piece_usage(id).line_count;
  }
  std::map<std::string, std::pair<ReceivedTotals, uint64_t>> reported_usage;
  for (const auto& [tenant, usage] : report->usage) reported_usage[tenant] = {usage.received, usage.stored.line_count};
  if (reported_usage != expected_usage)
    promises_.report_violation("usage: node {} misreports shard {} at position {}", node, shard, report->head.position);
  co_return Ok{};
}

}  // namespace wintrail
