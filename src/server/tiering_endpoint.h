// /api/v1/admin/set-tiering and /api/v1/admin/resume-collection, which docs/tiering.md specifies.
#pragma once

#include "flow_control/node_environment.h"
#include "http/http.h"

namespace wintrail {

Task<HttpResponse> set_tiering(NodeEnvironment environment, HttpRequest request);
Task<HttpResponse> resume_object_collection(NodeEnvironment environment, HttpRequest request);

}  // namespace wintrail
