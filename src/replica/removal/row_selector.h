// How a deletion finds its rows. The filter stays with the caller, so no replica state can come to hold it.
#pragma once

#include <functional>
#include <map>

#include "common/result.h"
#include "replica/read/snapshot.h"
#include "runtime/task.h"

namespace wintrail {

class Runtime;

// Yields the part's mask with the rows of `blocks` added that are to be deleted. The part is one of the snapshot's.
// Calls for tiered parts may overlap.
using RowSelector = std::function<Task<Result<RowMask>>(std::shared_ptr<const Snapshot> snapshot,
                                                        const VisiblePart& part, BlockRange blocks)>;

// Yields the masks of the snapshot's part at `first_index`, and if that is tiered, of some tiered parts of `blocks`
// that follow it, whose scans run at the same time. `select_rows` must outlive the task.
Task<std::map<PartId, Result<RowMask>>> select_group_rows(Runtime& runtime, const RowSelector& select_rows,
                                                          std::shared_ptr<const Snapshot> snapshot, size_t first_index,
                                                          BlockRange blocks);

}  // namespace wintrail
