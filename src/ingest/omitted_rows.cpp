#include "ingest/omitted_rows.h"

#include "common/encoding.h"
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
      if (const PossibleOmission omission{*holder, source}; std::ranges::count(omissions, omission) == 0)
        omissions.push_back(omission);
    }
  };
  for (const DecodedPiece& piece : pieces) {
    for (const std::string_view service : piece.rows.list_services()) {
      if (!is_alias_key(service)) add_service(compute_checksum(service));
    }
  }
  return omissions;
}

}  // namespace wintrail
