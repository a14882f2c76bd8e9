// /api/v1/admin/set-retention and set-tenant-retention, which docs/http-api.md specifies.
#pragma once

#include "http/http.h"
#include "replica/replica_host.h"

namespace wintrail {

Task<HttpResponse> set_retention(NodeEnvironment environment, HttpRequest request);
// It has a path of its own, because release 0.3.0 would ignore a parameter and change every tenant's retention.
Task<HttpResponse> set_tenant_retention(NodeEnvironment environment, HttpRequest request);

}  // namespace wintrail
