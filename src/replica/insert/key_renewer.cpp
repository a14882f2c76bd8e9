#include "replica/insert/key_renewer.h"

#include <spdlog/spdlog.h>

#include "replica/insert/insert_messages.h"

namespace wintrail {
namespace {

// The retries of this fraction of the renewal period share an entry: 3.5 s by default.
constexpr int kEntriesPerPeriod = 256;
constexpr Duration kMinEntryDelay = 100ms;
// More than an entry takes, because most retried keys are too young for a renewal.
constexpr size_t kMaxSearchedKeyCount = 4 * kMaxRenewalKeyCount;

}  // namespace

void KeyRenewer::record_retry(const BatchKey& key) {
  if (retried_keys_.size() >= kMaxRenewedKeyCount) return;
  retried_keys_.insert(key);
  start_renewals();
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
    co_await sleep_for(core_.context.runtime, std::max(get_renewal_period() / kEntriesPerPeriod, kMinEntryDelay));
    while (co_await propose_renewal() && retried_keys_.size() >= kMaxRenewalKeyCount) {
    }
  } while (!retried_keys_.empty());
}

Task<bool> KeyRenewer::propose_renewal() {
  if (!core_.check_proposal()) co_return false;
  // Keys that arrive during the search wait for the next entry.
  std::set<BatchKey> keys;
  while (!retried_keys_.empty() && keys.size() < kMaxSearchedKeyCount)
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
    const std::optional<BlockNumber> block = deduplicator_.find_block(key, archived);
    if (!block) continue;
    const auto renewed = state.renewed_keys.find(key);
    const bool is_renewed = renewed != state.renewed_keys.end() && renewed->second.block == *block;
    const int64_t time_ns = is_renewed ? renewed->second.renewal_time_ns : deduplicator_.get_insert_time_ns(*block);
    if (time_ns > time.max_time_ns - get_renewal_period().count()) continue;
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
