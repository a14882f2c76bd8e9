#include "ingest/piece_splitter.h"

#include <map>
#include <set>

#include "part/service_alias.h"

namespace wintrail {
namespace {

struct PieceBuilder {
  RowBatchBuilder rows;
  DecodedPiece piece;
};

bool is_service_stored(const ShardRouter& router, uint64_t service_hash, std::span<const FormerGroup> stored_groups) {
  return std::ranges::any_of(router.list_former_groups_of_service(service_hash),
                             [&](const FormerGroup& former) { return std::ranges::count(stored_groups, former) > 0; });
}

// Returns, for each piece, the group that gets all of its rows and no others, if there is one. A change of the routing
// moves few services, so most pieces have one.
std::vector<std::optional<uint32_t>> find_exclusive_groups(std::span<const DecodedPiece> pieces,
                                                           const ShardRouter& router,
                                                           const ServicePredicate& is_omitted) {
  std::vector<std::optional<uint32_t>> groups(pieces.size());
  std::vector<bool> is_changed(pieces.size());
  absl::flat_hash_map<uint32_t, size_t> first_piece_indexes;
  for (size_t index = 0; index < pieces.size(); ++index) {
    for (const std::string_view service : pieces[index].rows.list_services()) {
      // An alias row may go to the group of any piece.
      if (is_alias_key(service)) return std::vector<std::optional<uint32_t>>(pieces.size());
      const uint64_t service_hash = compute_checksum(service);
      const uint32_t group = router.select_group_by_hash(service_hash);
      const size_t first_index = first_piece_indexes.emplace(group, index).first->second;
      if (first_index != index) is_changed[first_index] = is_changed[index] = true;
      if (groups[index].value_or(group) != group || is_omitted(service_hash)) {
        is_changed[index] = true;
      }
      groups[index] = group;
    }
  }
  for (size_t index = 0; index < pieces.size(); ++index) {
    if (is_changed[index]) groups[index].reset();
  }
  return groups;
}

}  // namespace

std::vector<DecodedPiece> split_pieces(std::span<const DecodedPiece> pieces, const ShardRouter& router,
                                       std::span<const FormerGroup> stored_groups) {
  return select_rows(pieces, router, [&](uint64_t hash) { return is_service_stored(router, hash, stored_groups); });
}

std::vector<DecodedPiece> select_rows(std::span<const DecodedPiece> pieces, const ShardRouter& router,
                                      const ServicePredicate& is_omitted) {
  std::map<uint32_t, PieceBuilder> builders;
  // Null for a service whose rows are left out.
  absl::flat_hash_map<uint64_t, PieceBuilder*> service_builders;
  std::set<std::string> alias_keys;
  const auto add_row = [&](const Row& row, bool has_remainder) {
    if (is_alias_key(row.service)) {
      alias_keys.emplace(row.service);
      return;
    }
    const uint64_t service_hash = compute_checksum(row.service);
    const auto [entry, is_new_service] = service_builders.emplace(service_hash, nullptr);
    if (is_new_service && !is_omitted(service_hash)) {
      entry->second = &builders[router.select_group_by_hash(service_hash)];
      DecodedPiece& piece = entry->second->piece;
      piece.is_single_service = piece.row_count == 0;
      if (piece.is_single_service) piece.service_hash = service_hash;
    }
    if (entry->second == nullptr) return;
    entry->second->rows.add_row(row);
    ++entry->second->piece.row_count;
    entry->second->piece.remainder_row_count += has_remainder ? 1 : 0;
  };
  const std::vector<std::optional<uint32_t>> exclusive_groups = find_exclusive_groups(pieces, router, is_omitted);
  // The lines of DecodedPiece::remainder_row_count must come first again. Each service keeps its order.
  for (const bool has_remainder : {true, false}) {
    for (size_t index = 0; index < pieces.size(); ++index) {
      const DecodedPiece& piece = pieces[index];
      if (const std::optional<uint32_t> group = exclusive_groups[index]) {
        builders[*group].piece = piece;
      } else if (!has_remainder || piece.remainder_row_count > 0) {
        uint64_t line_count = 0;
        visit_batch_rows(piece.rows.encode_rows(), [&](const Row& row) {
          if (has_remainder == (line_count < piece.remainder_row_count)) add_row(row, has_remainder);
          line_count += is_alias_key(row.service) ? 0 : 1;
        });
      }
    }
  }
  // A repeated alias row does no harm, so these are never left out.
  for (const std::string& key : alias_keys) {
    builders[router.select_group(split_alias_key(key).second)].rows.add_row(
        {.timestamp_ns = kAliasTimestampNs, .service = key});
  }
  std::vector<DecodedPiece> new_pieces;
  new_pieces.reserve(builders.size());
  for (auto& [group, builder] : builders) {
    builder.piece.group = group;
    if (builder.piece.rows.empty()) builder.piece.rows = builder.rows.finish();
    new_pieces.push_back(std::move(builder.piece));
  }
  return new_pieces;
}

std::vector<FormerGroup> filter_former_groups(std::span<const DecodedPiece> pieces, const ShardRouter& router,
                                              std::span<const FormerGroup> groups) {
  std::vector<FormerGroup> held_groups;
  for (const DecodedPiece& piece : pieces) {
    for (const std::string_view service : piece.rows.list_services()) {
      if (held_groups.size() == groups.size()) return held_groups;
      if (is_alias_key(service)) continue;
      for (const FormerGroup& former : router.list_former_groups_of_service(compute_checksum(service))) {
        if (std::ranges::count(groups, former) > std::ranges::count(held_groups, former)) held_groups.push_back(former);
      }
    }
  }
  return held_groups;
}

}  // namespace wintrail
