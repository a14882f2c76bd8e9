#include "query/shard/alias_search.h"

#include "common/checksum.h"
#include "common/encoding.h"
#include "part/key_window.h"
#include "part/service_alias.h"
#include "query/shard/open_granule.h"

namespace wintrail {
namespace {

// A search that reaches the query's time limit keeps its progress.
constexpr size_t kPartsPerCacheUpdate = 64;
constexpr uint64_t kPairOverheadBytes = 80;
// These bound the memory of a search, whatever the parts hold.
constexpr uint64_t kMaxPairBytes = uint64_t{2} << 20;
constexpr size_t kMaxRunCount = 50'000;
// A sender's clock may be ahead by this fraction of the insert times that the shard holds.
constexpr int64_t kClockErrorDivisor = 8;

// Each of `key_prefixes` is a GranuleFilter::tenant.
void add_part_aliases(Slice& slice, const VisiblePart& visible, std::span<const std::string> key_prefixes,
                      CachedAliases& known) {
  ScanContext& context = slice.context;
  slice.current_part = visible.part.id;
  const ScannedPart part(context, visible);
  // Other threads read known.pairs, and few parts add to them.
  std::shared_ptr<CachedAliases::Pairs> new_pairs;
  for (const std::string& prefix : key_prefixes) {
    context.check_cancellation();
    size_t run_count = 0;
    for (const GranuleMatch& match : part.reader->find_granules(
             {.max_timestamp_ns = kAliasTimestampNs, .tenant = prefix, .max_run_count = kMaxRunCount})) {
      for (const ServiceRun& run : match.runs) {
        known.is_truncated = ++run_count > kMaxRunCount || known.byte_count > kMaxPairBytes;
        if (known.is_truncated) return;
        const std::string_view pair = get_key_service(run.service);
        if (known.pairs->contains(pair)) continue;
        if (!new_pairs) known.pairs = new_pairs = std::make_shared<CachedAliases::Pairs>(*known.pairs);
        new_pairs->emplace(pair);
        known.byte_count += pair.size() + kPairOverheadBytes;
      }
    }
  }
}

CachedAliases read_alias_pairs(Slice& slice, const std::vector<std::string>& key_prefixes) {
  const Snapshot& snapshot = *slice.context.snapshot;
  ResultCache<CachedAliases>& cache = slice.context.caches->aliases;
  const BatchKey key =
      compute_batch_key(encode_value(key_prefixes), encode_value(std::pair(snapshot.shard, snapshot.history_id)));
  CachedAliases known{{snapshot.blocks.first, snapshot.blocks.first - 1}, snapshot.blocks.last};
  if (const auto cached = cache.find_value(key);
      cached && cached->blocks.first <= snapshot.blocks.first &&
      snapshot.blocks.first <= std::min(cached->blocks.last, cached->renewal_block)) {
    known = *cached;
  }
  const auto is_known = [&](const VisiblePart& visible) { return visible.part.blocks.last <= known.blocks.last; };
  size_t read_count = 0;
  for (const VisiblePart& visible :
       std::span(std::ranges::partition_point(snapshot.parts, is_known), snapshot.parts.end())) {
    const bool is_read = has_alias_rows(visible.part) && !known.is_truncated;
    if (is_read) add_part_aliases(slice, visible, key_prefixes, known);
    known.blocks.last = visible.part.blocks.last;
    if (&visible == &snapshot.parts.back() || (is_read && ++read_count % kPartsPerCacheUpdate == 0)) {
      cache.insert_value(key, known);
    }
  }
  return known;
}

// Returns a time after which no expired block was inserted.
int64_t find_expired_insert_time(const Snapshot& snapshot, int64_t now_ns) {
  if (!snapshot.parts.empty()) return std::min(now_ns, snapshot.parts.front().part.min_insert_time_ns);
  const auto inserts = snapshot.expired_aliases.find(kInsertTimeSlot);
  const bool is_recorded =
      inserts != snapshot.expired_aliases.end() && inserts->second.next_block < snapshot.blocks.first;
  return is_recorded ? std::min(now_ns, inserts->second.max_timestamp_ns) : now_ns;
}

// Returns a time after which no retry counted as a duplicate of expired alias rows. Those were inserted before
// `insert_time_ns`, and expired before `next_block`.
int64_t find_last_retry_time(const Snapshot& snapshot, BlockNumber next_block, int64_t insert_time_ns, int64_t now_ns) {
  for (const VisiblePart& visible : snapshot.parts) {
    const LoggedPart& part = visible.part;
    const bool ends_key_window = part.blocks.last >= snapshot.blocks.first + kKeyWindowBlocks &&
                                 part.max_insert_time_ns > insert_time_ns + kKeyWindowTime.count();
    if (ends_key_window || part.blocks.last >= next_block) return std::min(now_ns, part.max_insert_time_ns);
  }
  return now_ns;
}

}  // namespace

AliasedServices find_aliased_services(Slice& slice, std::span<const std::string> aliases) {
  const std::string alias_tenant(get_key_tenant(make_alias_prefix(slice.context.tenant, "")));
  CachedAliases known = read_alias_pairs(slice, {alias_tenant});
  if (known.is_truncated) {
    // The keys of one alias begin as those of a tenant with this name would.
    std::vector<std::string> key_prefixes;
    for (const std::string& alias : aliases) key_prefixes.push_back((alias_tenant + kTenantSeparator).append(alias));
    known = read_alias_pairs(slice, key_prefixes);
  }
  AliasedServices found{.is_truncated = known.is_truncated};
  found.horizon_ns = known.is_truncated ? INT64_MAX : slice.context.snapshot->lost_alias_horizon_ns;
  const ExpiredAliases& expired = slice.context.snapshot->expired_aliases;
  for (const std::string& alias : aliases) {
    if (const auto entry = expired.find(get_alias_slot(make_service_key(slice.context.tenant, alias)));
        entry != expired.end()) {
      found.horizon_ns = std::max(found.horizon_ns, std::optional(entry->second.max_timestamp_ns));
    }
    const std::string prefix = alias + kTenantSeparator;
    for (auto pair = known.pairs->lower_bound(prefix); pair != known.pairs->end() && pair->starts_with(prefix);
         ++pair) {
      found.services.insert(pair->substr(prefix.size()));
    }
  }
  return found;
}

std::optional<int64_t> find_alias_horizon(const Snapshot& snapshot, int64_t now_ns) {
  if (snapshot.blocks.first <= BlockNumber(1)) return std::nullopt;
  const int64_t insert_time_ns = find_expired_insert_time(snapshot, now_ns);
  const auto expired = snapshot.expired_aliases.find(kAnyAliasSlot);
  const int64_t arrival_time_ns =
      expired == snapshot.expired_aliases.end()
          ? insert_time_ns
          : find_last_retry_time(snapshot, expired->second.next_block, insert_time_ns, now_ns);
  return std::max(insert_time_ns + ((now_ns - insert_time_ns) / kClockErrorDivisor),
                  std::max(insert_time_ns, arrival_time_ns) + kClockSkewAllowance.count());
}

std::optional<int64_t> find_shard_alias_horizon(const Snapshot& snapshot, int64_t now_ns) {
  std::optional<int64_t> horizon_ns = std::max(snapshot.lost_alias_horizon_ns, find_alias_horizon(snapshot, now_ns));
  for (const auto& [slot, expired] : snapshot.expired_aliases)
    horizon_ns = std::max(horizon_ns, std::optional(expired.max_timestamp_ns));
  return horizon_ns;
}

}  // namespace wintrail
