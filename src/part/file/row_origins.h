// The batch that each row of an inserted part came from. If two branches of a log have stored some of the same batches,
// this tells which rows only one of them has. No merge keeps it.
#pragma once

#include <vector>

#include "part/file/footer.h"

namespace wintrail {

// Both are empty if the origins are unknown.
struct RowOrigins {
  // How many of the block's keys, in their order, belong to each batch.
  std::vector<uint32_t> batch_key_counts;
  // In row order.
  std::vector<uint32_t> row_batch_indexes;
};

// `row_count` is the part's. Throws Failure(kCorrupt).
RowOrigins read_row_origins(const PartInput& file, uint64_t row_count);

namespace columnar {

// The section holds the number of batches, and two integer columns.
FileRange write_row_origins(SectionWriter& output, std::span<const BlockRows::Piece> pieces,
                            std::span<const uint32_t> row_batch_indexes);

}  // namespace columnar
}  // namespace wintrail
