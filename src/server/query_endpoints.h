// The native query API under /api/v1 and the Loki query API under /loki/api/v1, as docs/query.md describes them.
#pragma once

#include "query/engine.h"
#include "server/router.h"
#include "server/tail_records.h"

namespace wintrail {

// `engine` and `tail_records` must outlive `routes`.
void add_query_routes(Routes& routes, QueryEngine& engine, TailRecords& tail_records);

}  // namespace wintrail
