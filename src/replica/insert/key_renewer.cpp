#include "replica/insert/key_renewer.h"

#include <spdlog/spdlog.h>

#include "replica/insert/insert_messages.h"

namespace wintrail {
namespace {

// The retries that arrive within this time of an entry share the next one.
constexpr Duration kMinEntryInterval = 100ms;

}  // namespace

Task<Status> KeyRenewer::confirm_retries(BlockNumber block, std::vector<BatchKey> keys, TimePoint deadline) {
  const BlockRange blocks{block, block};
  const uint64_t generation = core_.log.get_generation();
  if (deduplicator_.is_complete())
    std::erase_if(keys, [&](const BatchKey& key) { return !is_renewal_due(key, block); });
  // The key of a part that is lost everywhere must expire, so a renewal needs a copy, but not two.
  Status status = Ok{};
  if (keys.empty() || !core_.parts.holds_blocks(blocks)) status = co_await quorum_.confirm_blocks(blocks, deadline);
  // A new index leaves the keys of such a part out after the retry period, and a retry is then stored.
  if (!status && !core_.parts.holds_blocks(blocks)) deduplicator_.reset_index();
  if (!status || keys.empty()) co_return status;
  if (generation == core_.log.get_generation()) status = co_await wait_for_renewal(block, std::move(keys), deadline);
  if (status && generation != core_.log.get_generation())
    status = make_error(ErrorCode::kReplicaBehind, "the log of shard {} was replaced during a renewal", core_.shard);
  co_return status ? co_await quorum_.confirm_blocks(blocks, deadline) : status;
}

bool KeyRenewer::is_renewal_due(const BatchKey& key, BlockNumber block) const {
  const ShardState& state = core_.log.get_state();
  const auto renewed = state.renewed_keys.find(key);
  const auto expired = state.expired_keys.find(key);
  const int64_t due_time_ns = core_.log.get_time_bounds().max_time_ns - get_renewal_period().count();
  if (renewed != state.renewed_keys.end() && renewed->second.block == block)
    return renewed->second.renewal_time_ns <= due_time_ns;
  if (expired != state.expired_keys.end() && expired->second.block == block)
    return expired->second.insert_time_ns <= due_time_ns;
  // Only indexes in memory have the key of a dropped block. And a part that expires leaves its keys out of the log by
  // its measured age, whatever time a wrong clock has given it.
  return block < state.blocks.first || block <= core_.log.find_aged_sample(get_renewal_period()).last_block ||
         deduplicator_.get_insert_time_ns(block) <= due_time_ns;
}

Task<Status> KeyRenewer::wait_for_renewal(BlockNumber block, std::vector<BatchKey> keys, TimePoint deadline) {
  for (const BatchKey& key : keys) {
    if (pending_keys_.size() >= kMaxRenewedKeyCount) break;
    if (pending_keys_.insert_or_assign(key, std::pair(core_.log.get_generation(), block)).second)
      retried_keys_.insert(key);
  }
  start_renewals();
  const auto is_pending = [this](const BatchKey& key) { return pending_keys_.contains(key); };
  if (co_await renewed_.wait_until(deadline, [&] { return std::ranges::none_of(keys, is_pending); })) co_return Ok{};
  co_return make_error(ErrorCode::kNotEnoughReplicas, "shard {} could not renew a batch key in time", core_.shard);
}

void KeyRenewer::record_block() {
  if (core_.log.get_state().renewed_keys.empty() || core_.context.get_time() < next_expiry_time_) return;
  next_expiry_time_ = core_.context.get_time() + get_renewal_period();
  start_renewals();
}

void KeyRenewer::start_renewals() {
  if (tasks_.get_task_count() == 0) tasks_.spawn_task(renew_keys());
}

Task<> KeyRenewer::renew_keys() {
  do {
    // Even without a delay, this collects the other duplicates of the seal.
    co_await sleep_until(core_.context.runtime, std::max(next_entry_time_, core_.context.get_time() + 1ms));
    const bool is_logged = co_await propose_renewal();
    if (!is_logged || retried_keys_.size() < kMaxRenewalKeyCount)
      next_entry_time_ = core_.context.get_time() + kMinEntryInterval;
    if (!is_logged) continue;
    std::erase_if(pending_keys_, [this](const auto& pair) { return !retried_keys_.contains(pair.first); });
    renewed_.notify_all();
  } while (!retried_keys_.empty());
}

Task<bool> KeyRenewer::propose_renewal() {
  if (!core_.check_proposal()) co_return false;
  // Keys that arrive during the search wait for the next entry.
  std::set<BatchKey> keys;
  while (!retried_keys_.empty() && keys.size() < kMaxRenewalKeyCount)
    keys.insert(retried_keys_.extract(retried_keys_.begin()));
  ArchivedKeys archived;
  if (!co_await search_keys(keys, archived)) {
    retried_keys_.merge(keys);
    co_return false;
  }
  const ShardState& state = core_.log.get_state();
  const TimeBounds time = core_.log.get_time_bounds();
  KeyRenewal renewal{deduplicator_.get_window(), time.max_time_ns};
  size_t key_count = std::ranges::count_if(state.renewed_keys,
                                           [&](const auto& pair) { return pair.second.is_in_window(renewal.window); });
  const bool expires_keys = key_count < state.renewed_keys.size();
  size_t dropped_count = 0;
  while (!keys.empty() && renewal.blocks.size() < kMaxRenewalKeyCount) {
    const BatchKey key = keys.extract(keys.begin()).value();
    std::optional<BlockNumber> block = deduplicator_.find_block(key, archived);
    const auto pending = pending_keys_.find(key);
    if (!block && pending != pending_keys_.end() && pending->second.first == core_.log.get_generation())
      block = pending->second.second;
    if (!block) continue;
    const auto renewed = state.renewed_keys.find(key);
    const bool is_renewed = renewed != state.renewed_keys.end() && renewed->second.block == *block;
    if (!is_renewal_due(key, *block)) continue;
    if (is_renewed || ++key_count <= kMaxRenewedKeyCount) {
      renewal.blocks[key] = *block;
      // A piece's key must not outlive them, or it would stand for the rows that the piece omits.
      for (const BatchKey& omission_key : list_omission_keys(key, archived)) {
        if (deduplicator_.find_block(omission_key, archived)) keys.insert(omission_key);
      }
    } else {
      ++dropped_count;
    }
  }
  retried_keys_.merge(keys);
  if (dropped_count > 0) {
    spdlog::warn("shard {}: {} retried batch keys are not renewed, because the limit of {} is reached", core_.shard,
                 dropped_count, kMaxRenewedKeyCount);
  }
  if (renewal.blocks.empty() && !expires_keys) co_return true;
  LogEntry entry{.type = EntryType::kRenewKeys, .key_renewal = renewal};
  if (co_await quorum_.propose_entry(state.head, std::move(entry))) co_return true;
  for (const auto& [key, block] : renewal.blocks) retried_keys_.insert(key);
  co_return false;
}

Task<Status> KeyRenewer::search_keys(const std::set<BatchKey>& keys, ArchivedKeys& archived) {
  std::set<BatchKey> searched_keys = keys;
  while (true) {
    Status status = co_await deduplicator_.complete_index();
    if (status && deduplicator_.has_searched(archived)) {
      const size_t searched_count = searched_keys.size();
      for (const BatchKey& key : keys) {
        for (const BatchKey& omission_key : list_omission_keys(key, archived)) searched_keys.insert(omission_key);
      }
      if (searched_keys.size() == searched_count) co_return Ok{};
      archived = {};
    } else if (status) {
      status = co_await deduplicator_.search_archive({searched_keys.begin(), searched_keys.end()}, archived);
    }
    if (!status) co_return status;
  }
}

std::vector<BatchKey> KeyRenewer::list_omission_keys(const BatchKey& piece_key, const ArchivedKeys& archived) {
  std::vector<BatchKey> keys{make_omission_key(piece_key)};
  if (!deduplicator_.find_block(keys.front(), archived)) return {};
  const ShardRouter& router = core_.context.get_router();
  for (uint32_t index = 0; index < router.get_group_count(); ++index) {
    for (const FormerGroup& source : router.get_former_groups(index))
      keys.push_back(make_omission_key(piece_key, encode_value(source)));
  }
  return keys;
}

}  // namespace wintrail
