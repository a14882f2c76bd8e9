// /api/v1/patterns and /loki/api/v1/patterns, as docs/patterns.md describes them.
#pragma once

#include "server/router.h"

namespace wintrail {

class QueryGateway;

void add_pattern_routes(Routes& routes, QueryGateway& gateway);

}  // namespace wintrail
