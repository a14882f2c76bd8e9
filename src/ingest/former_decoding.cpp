#include "ingest/former_decoding.h"

#include <set>

#include "ingest/key_finder.h"

namespace wintrail {
namespace {

// A refusal must arrive within five seconds.
constexpr Duration kLookupTimeout = 4s;

std::vector<KeyLookup> list_lookups(const ShardRouter& router, const DecodedBatch& batch) {
  std::vector<KeyLookup> lookups;
  const auto add_lookup = [&](const ShardGroup& group) {
    const ShardId shard = group.select_shard(batch.content_hash);
    lookups.push_back(
        {shard, group.make_piece_key(batch.content_hash), router.get_version() + 1, router.get_fence_version(shard)});
  };
  for (const DecodedPiece& piece : batch.pieces) {
    add_lookup(router.get_group(piece.group));
    for (const FormerGroup& former : router.get_former_groups(piece.group)) add_lookup(former.group);
  }
  return lookups;
}

}  // namespace

bool is_safe_to_complete(const ShardRouter& router, const DecodedBatch& former, const DecodedBatch& other) {
  const std::vector<KeyLookup> lookups = list_lookups(router, former);
  const std::vector<KeyLookup> other_lookups = list_lookups(router, other);
  if (lookups.size() == 1 && other_lookups.size() == 1) return true;
  std::set<std::pair<ShardId, BatchKey>> keys;
  for (const KeyLookup& lookup : lookups) keys.emplace(lookup.shard, lookup.key);
  return std::ranges::none_of(other_lookups,
                              [&](const KeyLookup& lookup) { return keys.contains({lookup.shard, lookup.key}); });
}

Task<Result<DecodedBatch>> select_decoding(NodeEnvironment environment, ShardRouter router, DecodedBatch batch) {
  const TimePoint deadline = environment.runtime.get_time() + kLookupTimeout;
  // Its filters hold only the keys before a fence, so they would not serve a later request.
  KeyFinder key_finder(environment);
  std::vector<DecodedBatch> former_decodings = std::exchange(batch.former_decodings, {});
  for (DecodedBatch& former : former_decodings) {
    const auto positions = co_await key_finder.find_keys(list_lookups(router, former), deadline);
    if (!positions) co_return positions.get_error();
    if (std::ranges::any_of(*positions, &std::optional<Position>::has_value)) co_return std::move(former);
  }
  co_return batch;
}

}  // namespace wintrail
