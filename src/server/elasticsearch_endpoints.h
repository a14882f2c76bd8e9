// Elasticsearch's _bulk, and the endpoints that its shippers probe before they send.
#pragma once

#include "server/ingest_endpoints.h"

namespace wintrail {

void add_elasticsearch_routes(Routes& routes, IngestGateway& gateway);

}  // namespace wintrail
