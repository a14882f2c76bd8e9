// The read side of Loki's HTTP API, as Grafana and logcli call it.
#pragma once

#include "query/gateway/query_gateway.h"
#include "server/router.h"
#include "server/streamed_json.h"
#include "server/tail_records.h"

namespace wintrail {

// query, query_range and tail.
void add_loki_query_routes(Routes& routes, QueryGateway& gateway, TailRecords& tail_records);
// Labels, series, volumes and detected fields.
void add_loki_metadata_routes(Routes& routes, QueryGateway& gateway);
void add_loki_info_routes(Routes& routes, QueryGateway& gateway);

// `body` is a complete JSON document.
HttpResponse make_loki_response(std::string body, const Coverage& coverage);
Task<HttpResponse> make_loki_list_response(JsonList body, Coverage coverage);
// Formats a metric result as a "matrix", or as the "vector" or "scalar" of its one point.
Task<HttpResponse> make_loki_metric_response(MetricResult result, MetricRequest request, bool is_instant);

}  // namespace wintrail
