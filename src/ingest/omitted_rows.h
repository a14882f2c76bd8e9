// Finds the rows that a stored piece omitted because a former group held them, which has since lost them. For any
// thread. See docs/internals/routing.md.
#pragma once

#include <span>

#include "ingest/row_sink.h"

namespace wintrail {

// If `holder` has stored the omission key for `source`, its piece lacks some rows.
struct PossibleOmission {
  // A current group ends with the next routing version.
  FormerGroup holder;
  FormerGroup source;

  bool operator==(const PossibleOmission&) const = default;
};

BatchKey make_omission_key(const BatchKey& piece_key, const FormerGroup& source);

// For the piece with `piece_key` of group `group_index`, after the rows of `stored_groups` were removed from its batch.
std::vector<BatchKey> list_omission_keys(const BatchKey& piece_key, const ShardRouter& router, uint32_t group_index,
                                         std::span<const FormerGroup> stored_groups);

// `holders` have a piece of the batch, whose rows are `pieces`. For each service, it pairs the first of them with every
// group that held the service before. Throws Failure.
std::vector<PossibleOmission> list_possible_omissions(std::span<const DecodedPiece> pieces, const ShardRouter& router,
                                                      std::span<const FormerGroup> holders);

}  // namespace wintrail
