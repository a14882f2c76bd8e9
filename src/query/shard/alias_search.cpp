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

void add_part_aliases(Slice& slice, const VisiblePart& visible, CachedAliases& known) {
  ScanContext& context = slice.context;
  context.check_cancellation();
  slice.current_part = visible.part.id;
  const std::string alias_tenant(get_key_tenant(make_alias_prefix(context.tenant, "")));
  const ScannedPart part(context, visible);
  // Other threads read known.pairs, and few parts add to them.
  std::shared_ptr<CachedAliases::Pairs> new_pairs;
  for (const GranuleMatch& match :
       part.reader->find_granules({.max_timestamp_ns = kAliasTimestampNs, .tenant = alias_tenant})) {
    for (const ServiceRun& run : match.runs) {
      const std::string_view pair = get_key_service(run.service);
      if (known.pairs->contains(pair)) continue;
      if (!new_pairs) known.pairs = new_pairs = std::make_shared<CachedAliases::Pairs>(*known.pairs);
      new_pairs->emplace(pair);
      known.byte_count += pair.size() + kPairOverheadBytes;
    }
  }
}

std::shared_ptr<const CachedAliases::Pairs> read_alias_pairs(Slice& slice) {
  const Snapshot& snapshot = *slice.context.snapshot;
  ResultCache<CachedAliases>& cache = slice.context.caches->aliases;
  const BatchKey key =
      compute_batch_key(slice.context.tenant, encode_value(std::pair(snapshot.shard, snapshot.history_id)));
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
    const bool has_aliases = visible.part.summary.min_timestamp_ns == kAliasTimestampNs;
    if (has_aliases) add_part_aliases(slice, visible, known);
    known.blocks.last = visible.part.blocks.last;
    if (&visible == &snapshot.parts.back() || (has_aliases && ++read_count % kPartsPerCacheUpdate == 0)) {
      cache.insert_value(key, known);
    }
  }
  return known.pairs;
}

}  // namespace

std::set<std::string> find_aliased_services(Slice& slice, std::span<const std::string> aliases) {
  const std::shared_ptr<const CachedAliases::Pairs> pairs = read_alias_pairs(slice);
  std::set<std::string> services;
  for (const std::string& alias : aliases) {
    const std::string prefix = alias + kTenantSeparator;
    for (auto pair = pairs->lower_bound(prefix); pair != pairs->end() && pair->starts_with(prefix); ++pair) {
      services.insert(pair->substr(prefix.size()));
    }
  }
  return services;
}

}  // namespace wintrail
