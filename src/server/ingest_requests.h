// What every insert endpoint does with its HTTP request.
#pragma once

#include "http/http.h"
#include "ingest/gateway.h"

namespace wintrail {

// True if the client appears to send its next request only after this one is answered.
bool is_sender_waiting(const HttpRequest& request);

// True if the request's Content-Type contains `lower_case_text`, in any letter case.
bool has_content_type(const HttpRequest& request, std::string_view lower_case_text);

// What the URL of a request with one Elasticsearch document says.
struct DocumentAction {
  std::string_view id;
  bool is_create = false;
};

// Applies the headers and parameters that all protocols share, and inserts the body. Empties `request`, which is
// cheaper now than after the insert, when it has left the cache.
Task<Result<InsertResult>> insert_http_body(IngestGateway& gateway, HttpRequest& request, BodyFormat format,
                                            std::string_view default_index = {},
                                            std::optional<DocumentAction> document = {});

// For HttpServerOptions::acquire_body_credit. `gateway` is null until the node has a cluster map.
Task<Status> acquire_upload_credit(IngestGateway* gateway, HttpRequest& request, BodyProgress progress);

}  // namespace wintrail
