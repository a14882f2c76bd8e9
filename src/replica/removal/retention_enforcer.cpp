#include "replica/removal/retention_enforcer.h"

#include <spdlog/spdlog.h>

#include "common/units.h"

namespace wintrail {
namespace {

// A part that has been staged for this long, or for the retention, is taken to be abandoned.
constexpr Duration kMaxStageTime = 10min;
// The same while something waits for such a file to go: a deletion, or a fetch that needs its space.
constexpr Duration kMaxAwaitedStageTime = 5s;
constexpr Duration kConfirmationTimeout = 2s;
constexpr Duration kKeyRetryDelay = 10s;
// A restart takes at most this much from the age of a block.
constexpr Duration kMaxAgeSaveInterval = 1min;

}  // namespace

std::span<const LoggedPart> find_parts_past(const ShardCore& core, Duration retention,
                                            std::optional<int64_t> peer_time_ns) {
  const NodeContext& context = core.context;
  if (retention == 0s || context.directory.get_map()->is_expiry_suspended) return {};
  const int64_t own_time_ns = context.runtime.get_unix_time_ns();
  ExpiryEvidence evidence{own_time_ns, peer_time_ns.value_or(own_time_ns)};
  for (const auto& [last_block, time] : core.log.get_block_times()) {
    if (context.get_time() - time < retention) break;
    evidence.last_aged_block = last_block;
  }
  return select_proven_parts(core.log.get_state().parts, retention, evidence,
                             core.log.find_aged_sample(retention).last_block);
}

Status check_expiry(const ShardCore& core, const RetentionSetting& setting, Duration retention,
                    BlockNumber last_block) {
  const BlockNumber last_aged_block = core.log.find_aged_sample(retention).last_block;
  if (retention > 0s && setting.list_durations().contains(retention) && last_block <= last_aged_block) return Ok{};
  Error error =
      make_error(ErrorCode::kInternal,
                 "shard {} keeps the blocks up to {}: only those up to {} have existed for the retention of {}",
                 core.shard, last_block, last_aged_block, format_duration(retention));
  spdlog::error("{}", error.message);
  return error;
}

RetentionEnforcer::RetentionEnforcer(ShardCore& core, Quorum& quorum, Deduplicator& deduplicator)
    : core_(core), quorum_(quorum), deduplicator_(deduplicator) {
  tasks_.spawn_task(enforce_retention());
}

Task<> RetentionEnforcer::enforce_retention() {
  while (true) {
    co_await core_.context.tick.wait_for_notification(kNoDeadline);
    observe_future_parts();
    co_await restore_longer_setting();
    if (!core_.check_proposal() ||
        (!has_unrecorded_setting() && !has_abandoned_stage() && find_expired_parts().empty() &&
         !has_only_outdated_keys(core_.context.runtime.get_unix_time_ns())))
      continue;
    co_await sleep_for(core_.context.runtime, core_.get_proposal_delay());
    co_await record_setting();
    co_await drop_expired_parts();
    co_await drop_outdated_keys();
    co_await expire_abandoned_stages();
  }
}

bool RetentionEnforcer::has_unrecorded_setting() const {
  const RetentionSetting setting = core_.get_retention();
  return setting.version > 0 &&
         (setting != confirmed_setting_ || setting != core_.context.directory.get_map()->get_retention_setting());
}

// Copies the setting to the log, or back to a map that has lost it.
Task<> RetentionEnforcer::record_setting() {
  if (!has_unrecorded_setting()) co_return;
  const RetentionSetting setting = core_.get_retention();
  if (setting != core_.log.get_state().retention) {
    co_await quorum_.propose_entry(core_.log.get_state().head,
                                   {.type = EntryType::kSetRetention, .retention = setting});
  }
  if (setting != core_.log.get_state().retention ||
      !co_await quorum_.confirm_blocks({}, core_.context.get_time() + kConfirmationTimeout)) {
    co_return;
  }
  confirmed_setting_ = setting;
  if (core_.context.directory.get_map()->get_retention_setting().covers(setting)) co_return;
  (void)co_await core_.context.directory.update_map([setting](ClusterMap& map) {
    map.assign_retention_setting(combine_settings(map.get_retention_setting(), setting));
  });
}

// A given-up machine may hold the only record of a later setting. A shorter one stays lost, because it would delete
// lines without consent.
Task<> RetentionEnforcer::restore_longer_setting() {
  ClusterDirectory& directory = core_.context.directory;
  const RetentionSetting setting = core_.log.get_latest_retention();
  const auto lacks_setting = [setting](const ClusterMap& map) {
    const RetentionSetting map_setting = map.get_retention_setting();
    return map.retention && !map_setting.covers(setting) && !map_setting.keeps_lines_of(setting);
  };
  if (!lacks_setting(*directory.get_map()) || !directory.has_quorum()) co_return;
  (void)co_await directory.update_map([=](ClusterMap& map) {
    if (lacks_setting(map)) map.assign_retention_setting(select_longer_durations(map.get_retention_setting(), setting));
  });
}

// Times the parts whose insert time is in the future. Once that time has passed, nothing else shows that it is wrong.
void RetentionEnforcer::observe_future_parts() {
  if (!core_.log.knows_peer_clock()) return;
  const ShardState& state = core_.log.get_state();
  if (observations_.log_generation != core_.log.get_generation()) observations_ = {core_.log.get_generation()};
  auto times = core_.log.get_block_times();
  times.erase(times.begin(), times.lower_bound(state.blocks.first));
  const int64_t future_time_ns = core_.log.get_time_bounds().min_time_ns + kMaxClockDifference.count();
  const BlockRange new_blocks{std::exchange(observations_.last_block, state.blocks.last) + 1, state.blocks.last};
  const TimePoint now = core_.context.get_time();
  // Bounds the number of observations while a clock stays wrong.
  const Duration interval = core_.context.get_shortest_retention() / kRetentionPrecision;
  for (const LoggedPart& part : find_target_parts(state, new_blocks)) {
    if (part.max_insert_time_ns <= future_time_ns || times.lower_bound(part.blocks.last) != times.end()) continue;
    if (times.size() > 1 && now - std::next(times.rbegin())->second < interval) times.erase(std::prev(times.end()));
    times.emplace(part.blocks.last, now);
  }
  const bool is_save_due = times.size() > core_.log.get_block_times().size() ||
                           (!times.empty() && now - observations_.save_time >= std::min(interval, kMaxAgeSaveInterval));
  if (is_save_due) observations_.save_time = now;
  core_.log.set_block_times(std::move(times), is_save_due);
}

std::span<const LoggedPart> RetentionEnforcer::find_expired_parts(std::optional<int64_t> peer_time_ns) const {
  return find_parts_past(core_, core_.get_retention().get_longest_duration(), peer_time_ns);
}

// A part stays while its keys cannot be read. If they do not fit, only a part with deleted rows stays, until they have
// left the deduplication window. The keys of another are then left to the indexes in memory.
Task<size_t> RetentionEnforcer::save_batch_keys(std::vector<LoggedPart> parts, TimeBounds time,
                                                ExpiredKeyChange& change) {
  NodeContext& context = core_.context;
  change.window_start_ns = time.min_time_ns - context.options.deduplication_time.count();
  // The wall clocks may be wrong, so the window also keeps what no monotonic clock has measured to be outside it.
  const BlockNumber aged_block = core_.log.find_aged_sample(context.options.deduplication_time).last_block;
  for (const auto& [key, expired] : core_.log.get_state().expired_keys) {
    if (expired.block > aged_block)
      change.window_start_ns = std::min(change.window_start_ns, expired.insert_time_ns - 1);
  }
  const size_t kept_count = std::ranges::count_if(core_.log.get_state().expired_keys, [&](const auto& pair) {
    return pair.second.insert_time_ns > change.window_start_ns;
  });
  for (size_t index = 0; index < parts.size(); ++index) {
    const LoggedPart& part = parts[index];
    const bool has_deleted_rows = part.get_deleted_row_count() > 0;
    const size_t max_count = kMaxKeptKeyCount + (has_deleted_rows ? kMaxExpiredKeyCount : 0);
    const size_t added_count = change.added_keys.size();
    if (part.blocks.last <= aged_block || (!has_deleted_rows && kept_count + added_count >= max_count)) continue;
    if (context.get_time() < key_retry_time_) co_return index;
    const auto page = co_await deduplicator_.read_recent_keys(part.blocks, INT64_MIN);
    size_t key_count = 0;
    if (page) {
      for (const BlockKeys& block : page->blocks) key_count += block.keys.size();
    }
    const bool fits = key_count <= kMaxExpiredKeyCount && kept_count + added_count + key_count <= max_count;
    if (!page || (!fits && has_deleted_rows)) {
      key_retry_time_ = context.get_time() + kKeyRetryDelay;
      co_return index;
    }
    if (!fits) continue;
    if (added_count + key_count > kMaxExpiredKeyCount) co_return index;
    // A time in the future came from a wrong clock, and would never leave the window.
    const int64_t insert_time_ns = std::min(part.max_insert_time_ns, time.max_time_ns);
    for (const BlockKeys& block : page->blocks) {
      for (const BatchKey& key : block.keys) change.added_keys[key] = {BlockNumber(block.block_index), insert_time_ns};
    }
  }
  co_return parts.size();
}

// Deletion cannot be undone, so it takes the store's retention, two machines' wall clocks, and a measured age.
Task<> RetentionEnforcer::drop_expired_parts() {
  NodeContext& context = core_.context;
  if (find_expired_parts().empty() || !co_await context.directory.refresh_map()) co_return;
  for (const NodeId peer : core_.log.list_peers()) {
    const auto status = co_await call_node(context.network, peer, ReplicaStatusRequest{core_.shard});
    if (!status) continue;
    const std::span<const LoggedPart> expired_parts = find_expired_parts(status->unix_time_ns);
    if (expired_parts.empty()) continue;
    std::vector parts(expired_parts.begin(), expired_parts.end());
    const ChainPoint head = core_.log.get_state().head;
    const RetentionSetting retention = core_.get_retention();
    const auto [min_time_ns, max_time_ns] = std::minmax({context.runtime.get_unix_time_ns(), status->unix_time_ns});
    ExpiredKeyChange key_change;
    parts.resize(co_await save_batch_keys(parts, {min_time_ns, max_time_ns}, key_change));
    if (parts.empty()) co_return;
    const BlockRange blocks{parts.front().blocks.first, parts.back().blocks.last};
    const PartTotals totals = sum_parts(parts);
    LogEntry entry{
        .type = EntryType::kDropRange, .part = {.blocks = blocks}, .retention = retention, .key_change = key_change};
    if (retention == core_.get_retention() && !context.directory.get_map()->is_expiry_suspended &&
        core_.log.get_chain().relate_point(head) == ChainRelation::kContained &&
        check_expiry(core_, retention, retention.get_longest_duration(), blocks.last) &&
        co_await quorum_.propose_entry(head, std::move(entry))) {
      context.statistics.expired += totals;
      spdlog::info("shard {}: dropped {} lines ({}, blocks {} to {}) older than the retention of {}", core_.shard,
                   totals.row_count, format_byte_count(totals.byte_count), blocks.first, blocks.last,
                   format_duration(retention.get_longest_duration()));
    }
    co_return;
  }
}

bool RetentionEnforcer::has_only_outdated_keys(int64_t time_ns) const {
  const ExpiredKeys& keys = core_.log.get_state().expired_keys;
  const int64_t window_start_ns = time_ns - core_.context.options.deduplication_time.count();
  const BlockNumber aged_block = core_.log.find_aged_sample(core_.context.options.deduplication_time).last_block;
  return !keys.empty() && std::ranges::all_of(keys, [&](const auto& pair) {
    return pair.second.insert_time_ns <= window_start_ns && pair.second.block <= aged_block;
  });
}

// For a shard in which no further part expires. It waits for the newest key, so that one entry suffices.
Task<> RetentionEnforcer::drop_outdated_keys() {
  NodeContext& context = core_.context;
  if (!has_only_outdated_keys(context.runtime.get_unix_time_ns())) co_return;
  for (const NodeId peer : core_.log.list_peers()) {
    const auto status = co_await call_node(context.network, peer, ReplicaStatusRequest{core_.shard});
    if (!status) continue;
    const int64_t time_ns = std::min(context.runtime.get_unix_time_ns(), status->unix_time_ns);
    if (!has_only_outdated_keys(time_ns)) continue;
    const BlockNumber first_block = core_.log.get_state().blocks.first;
    LogEntry entry{.type = EntryType::kDropRange,
                   .part = {.blocks = {first_block, first_block - 1}},
                   .key_change = ExpiredKeyChange{time_ns - context.options.deduplication_time.count()}};
    co_await quorum_.propose_entry(core_.log.get_state().head, std::move(entry));
    co_return;
  }
}

bool RetentionEnforcer::has_abandoned_stage() const {
  const NodeContext& context = core_.context;
  const bool is_awaited = core_.log.get_state().deletion_log.has_pending_request() || core_.parts.lacks_space();
  const Duration max_time = is_awaited ? kMaxAwaitedStageTime : kMaxStageTime;
  return core_.parts.has_abandoned_stage(context.get_time() -
                                         std::min(*context.list_expected_retentions().rbegin(), max_time));
}

// A timer must not delete a staged part, because its append may still be in flight. So an idle shard advances its log
// with entries that drop nothing, until no append can commit the part.
Task<> RetentionEnforcer::expire_abandoned_stages() {
  while (core_.check_proposal() && has_abandoned_stage()) {
    const ChainPoint head = core_.log.get_state().head;
    const BlockNumber first_block = core_.log.get_state().blocks.first;
    co_await quorum_.propose_entry(head,
                                   {.type = EntryType::kDropRange, .part = {.blocks = {first_block, first_block - 1}}});
    if (core_.log.get_state().head == head) co_return;
  }
}

}  // namespace wintrail
