#include "query/shard/alias_search.h"

#include "common/checksum.h"
#include "common/encoding.h"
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
    const bool is_read = visible.part.summary.min_timestamp_ns == kAliasTimestampNs && !known.is_truncated;
    if (is_read) add_part_aliases(slice, visible, key_prefixes, known);
    known.blocks.last = visible.part.blocks.last;
    if (&visible == &snapshot.parts.back() || (is_read && ++read_count % kPartsPerCacheUpdate == 0)) {
      cache.insert_value(key, known);
    }
  }
  return known;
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
  for (const std::string& alias : aliases) {
    const std::string prefix = alias + kTenantSeparator;
    for (auto pair = known.pairs->lower_bound(prefix); pair != known.pairs->end() && pair->starts_with(prefix);
         ++pair) {
      found.services.insert(pair->substr(prefix.size()));
    }
  }
  return found;
}

}  // namespace wintrail
