// /api/v1/admin/set-retention, which docs/http-api.md specifies.
#pragma once

#include "http/http.h"
#include "replica/replica_host.h"

namespace wintrail {

Task<HttpResponse> set_retention(NodeEnvironment environment, HttpRequest request);

}  // namespace wintrail
