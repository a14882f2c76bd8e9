// Elasticsearch's _bulk, and the endpoints that its shippers probe before they send.
#pragma once

#include "server/ingest_endpoints.h"

namespace wintrail {

void add_elasticsearch_routes(Routes& routes, IngestGateway& gateway);

// Fluent Bit resends a stored batch if the response exceeds its buffer, so it gets shorter responses.
bool is_from_fluent_bit(const HttpRequest& request);

}  // namespace wintrail
