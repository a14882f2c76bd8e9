#include "server/query_endpoints.h"

namespace wintrail {

void add_query_routes(Routes&, QueryEngine&) {}

}  // namespace wintrail
