// Sorts the rows of a decoded batch into the groups of another routing version. For any thread.
#pragma once

#include <functional>
#include <span>

#include "ingest/row_sink.h"

namespace wintrail {

using ServicePredicate = std::function<bool(uint64_t service_hash)>;

// Keeps every alias row, and the rows of the services for which `is_omitted` is false. Throws Failure.
std::vector<DecodedPiece> select_rows(std::span<const DecodedPiece> pieces, const ShardRouter& router,
                                      const ServicePredicate& is_omitted);

// Leaves out the rows of the services that one of `stored_groups` has held. Throws Failure.
std::vector<DecodedPiece> split_pieces(std::span<const DecodedPiece> pieces, const ShardRouter& router,
                                       std::span<const FormerGroup> stored_groups);

// Returns those of `groups` that have held a service or an alias of `pieces`. Throws Failure.
std::vector<FormerGroup> filter_former_groups(std::span<const DecodedPiece> pieces, const ShardRouter& router,
                                              std::span<const FormerGroup> groups);

}  // namespace wintrail
