// Decides an ip() line filter from the part of each message that can hold an address.
#pragma once

#include "query/shard/open_granule.h"

namespace wintrail {

// Returns those of `rows` in which `predicate` is found, and leaves in `rows` those that it cannot decide. The
// predicate must have only address ranges.
RowList take_rows_with_address(OpenGranule& granule, const MessagePredicate& predicate, RowList& rows);

}  // namespace wintrail
