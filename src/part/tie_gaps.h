// Rows that are equal in service, timestamp and block differ only in their rank, which changes when a merge omits some
// of them. So a part records where such rows were, and a cursor among the others keeps its meaning.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

namespace wintrail {

// Groups of up to this many rows are not recorded, because a cursor remembers their contents. See query/tie_history.h.
inline constexpr uint64_t kMaxUnrecordedTieCount = 128;

// Stored in the encoding of common/encoding.h.
struct TieGroup {
  uint32_t block_index = 0;
  int64_t timestamp_ns = 0;
  uint64_t service_hash = 0;  // compute_checksum of the service key.

  auto operator<=>(const TieGroup&) const = default;
};

struct TieGaps {
  // For each group that has both kinds of rows: the lengths of its alternating runs of remaining and omitted rows, in
  // input order. The first run is of remaining rows, and may be empty.
  std::map<TieGroup, std::vector<uint32_t>> run_lengths;
  // The omitted rows that this accounts for. An earlier release records none, and drops the record in a merge. So it is
  // complete only if this is LoggedPart::omitted_row_count.
  uint64_t omitted_row_count = 0;
};

size_t estimate_memory_bytes(const TieGaps& gaps);

}  // namespace wintrail
