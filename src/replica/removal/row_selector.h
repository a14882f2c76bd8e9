// How a deletion finds its rows. The filter stays with the caller, so no replica state can come to hold it.
#pragma once

#include <functional>

#include "common/result.h"
#include "replica/read/snapshot.h"
#include "runtime/task.h"

namespace wintrail {

// Yields the part's mask with the rows of `blocks` added that are to be deleted. The part is one of the snapshot's.
// Calls for tiered parts may overlap.
using RowSelector = std::function<Task<Result<RowMask>>(std::shared_ptr<const Snapshot> snapshot,
                                                        const VisiblePart& part, BlockRange blocks)>;

}  // namespace wintrail
