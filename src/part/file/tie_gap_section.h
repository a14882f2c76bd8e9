// Reads and writes a part's TieGaps.
#pragma once

#include <functional>

#include "part/file/footer.h"
#include "part/tie_gaps.h"

namespace wintrail::columnar {

TieGaps read_tie_gaps(const PartInput& file, const Footer& footer);

// Sets the footer's fields. Writes no section if `gaps` has no group.
void write_tie_gaps(SectionWriter& output, const TieGaps& gaps, Footer& footer);

// Adds to `gaps` those of a merge's source, whose blocks start at `block_index_offset` in the result. `omitted_rows`
// may be null. Returns false, and leaves `gaps` incomplete, once they need too much memory.
bool add_source_tie_gaps(TieGaps& gaps, const PartInput& file, const Footer& footer, uint32_t block_index_offset,
                         const RowMask* omitted_rows, const std::function<void()>& check_cancellation);

}  // namespace wintrail::columnar
