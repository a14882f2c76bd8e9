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

}  // namespace

std::vector<DecodedPiece> split_pieces(std::span<const DecodedPiece> pieces, const ShardRouter& router,
                                       std::span<const FormerGroup> stored_groups) {
  std::map<uint32_t, PieceBuilder> builders;
  // Null for a service whose rows are left out.
  absl::flat_hash_map<uint64_t, PieceBuilder*> service_builders;
  std::set<std::string> alias_keys;
  const auto add_row = [&](const Row& row) {
    if (is_alias_key(row.service)) {
      alias_keys.emplace(row.service);
      return;
    }
    const uint64_t service_hash = compute_checksum(row.service);
    const auto [entry, is_new_service] = service_builders.emplace(service_hash, nullptr);
    if (is_new_service && !is_service_stored(router, service_hash, stored_groups)) {
      entry->second = &builders[router.select_group_by_hash(service_hash)];
      DecodedPiece& piece = entry->second->piece;
      piece.is_single_service = piece.row_count == 0;
      if (piece.is_single_service) piece.service_hash = service_hash;
    }
    if (entry->second == nullptr) return;
    entry->second->rows.add_row(row);
    ++entry->second->piece.row_count;
  };
  for (const DecodedPiece& piece : pieces) visit_batch_rows(piece.rows, add_row);
  // A repeated alias row does no harm, so these are never left out.
  for (const std::string& key : alias_keys) {
    const auto [alias_key, stored_key] = split_alias_key(key);
    for (const uint32_t group : std::set{router.select_group(alias_key), router.select_group(stored_key)}) {
      builders[group].rows.add_row({.timestamp_ns = kAliasTimestampNs, .service = key});
    }
  }
  std::vector<DecodedPiece> new_pieces;
  new_pieces.reserve(builders.size());
  for (auto& [group, builder] : builders) {
    builder.piece.group = group;
    builder.piece.rows = builder.rows.finish();
    new_pieces.push_back(std::move(builder.piece));
  }
  return new_pieces;
}

}  // namespace wintrail
