#include "ingest/omitted_rows.h"

#include "common/encoding.h"
#include "part/row_batch_format.h"
#include "part/service_alias.h"
#include "replica/insert/insert_messages.h"

namespace wintrail {

BatchKey make_omission_key(const BatchKey& piece_key, const FormerGroup& source) {
  return make_omission_key(piece_key, encode_value(source));
}

std::vector<BatchKey> list_omission_keys(const BatchKey& piece_key, const ShardRouter& router, uint32_t group_index,
                                         std::span<const FormerGroup> stored_groups) {
  std::vector<BatchKey> keys;
  for (const FormerGroup& source : stored_groups) {
    if (std::ranges::count(router.get_former_groups(group_index), source) > 0) {
      keys.push_back(make_omission_key(piece_key, source));
    }
  }
  if (!keys.empty()) keys.push_back(make_omission_key(piece_key));
  return keys;
}

std::vector<PossibleOmission> list_possible_omissions(std::span<const DecodedPiece> pieces, const ShardRouter& router,
                                                      std::span<const FormerGroup> holders) {
  std::vector<PossibleOmission> omissions;
  const auto add_service = [&](uint64_t service_hash) {
    std::vector<FormerGroup> history = router.list_former_groups_of_service(service_hash);
    std::ranges::sort(history, {}, &FormerGroup::end_version);
    history.push_back({router.get_group(router.select_group_by_hash(service_hash)), router.get_version() + 1});
    const auto holder = std::ranges::find_first_of(history, holders);
    if (holder == history.end()) return;
    for (const FormerGroup& source : std::span(history.begin(), holder)) {
      auto omission = std::ranges::find_if(
          omissions, [&](const PossibleOmission& other) { return other.holder == *holder && other.source == source; });
      if (omission == omissions.end()) omission = omissions.insert(omission, {*holder, source});
      omission->service_hashes.insert(service_hash);
    }
  };
  columnar::BatchReader reader;
  for (const DecodedPiece& piece : pieces) {
    reader.open_batch(piece.rows.get_view());
    for (const std::string_view service : reader.get_services()) {
      if (!is_alias_key(service)) add_service(compute_checksum(service));
    }
  }
  std::ranges::sort(omissions, {}, [](const PossibleOmission& omission) { return omission.source.end_version; });
  return omissions;
}

std::map<BatchKey, std::set<uint64_t>> group_lost_services(const BatchKey& batch_key,
                                                           std::span<const PossibleOmission> found) {
  std::map<BatchKey, std::set<uint64_t>> services_by_key;
  std::set<uint64_t> listed_hashes;
  for (const PossibleOmission& omission : found) {
    const BatchKey omission_key = make_omission_key(omission.holder.group.make_piece_key(batch_key), omission.source);
    BatchKey key = compute_batch_key("lost rows", encode_value(omission_key));
    // Selects the shard of the holder's piece, so that a give-up which loses the omission key loses these rows too.
    key.middle = batch_key.middle;
    for (const uint64_t hash : omission.service_hashes) {
      if (listed_hashes.insert(hash).second) services_by_key[key].insert(hash);
    }
  }
  return services_by_key;
}

}  // namespace wintrail
