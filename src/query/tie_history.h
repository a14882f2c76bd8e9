// Lines of one service, block and timestamp differ only in their ordinal, which a deletion among them changes. But a
// deletion removes either all of their rows with one content, or none. So the contents of the last delivered lines tell
// where to continue. Where they do not, LineKey::original_row_number does, unless an earlier release rewrote the part.
#pragma once

#include <optional>
#include <span>

#include "part/row.h"
#include "query/messages.h"

namespace wintrail {

// For LineKey::row_hash. Never 0.
uint64_t hash_row_content(const Row& row);

// `lines` directly follow the line that `history` describes. Afterwards it describes the last of them.
void extend_tie_history(TieHistory& history, std::span<const ResultLine> lines);

// Takes the hashes of the remaining tied lines, from the first up to at least the last delivered one. Returns how many
// of them have been delivered, or std::nullopt if `history` does not determine that.
std::optional<uint64_t> count_delivered_lines(const TieHistory& history, std::span<const uint64_t> row_hashes);

}  // namespace wintrail
