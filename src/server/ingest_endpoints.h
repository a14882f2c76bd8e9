// The endpoints that insert: /api/v1/insert, OTLP/HTTP, Loki push and Elasticsearch _bulk with its stubs.
#pragma once

#include "ingest/gateway.h"
#include "server/router.h"

namespace wintrail {

// `gateway` must outlive the routes. Adds no route for "/": see make_elasticsearch_root_response.
void add_ingest_routes(Routes& routes, IngestGateway& gateway);

// The answer to GET or HEAD "/" from a client whose Accept header does not list text/html. Elasticsearch shippers read
// the server's version there.
HttpResponse make_elasticsearch_root_response(const IngestOptions& options);

}  // namespace wintrail
