// Selects the rows that a LogQL filter accepts, with the scanner that queries use.
#pragma once

#include "deletion/messages.h"
#include "replica/removal/row_selector.h"

namespace wintrail {

// The selector scans on one worker thread at background priority, with caches of its own. Call it for one part at a
// time, and for no block that its first snapshot lacks.
RowSelector make_filter_selector(Runtime& runtime, FileSystem& file_system, const DeleteLinesRequest& request);

}  // namespace wintrail
