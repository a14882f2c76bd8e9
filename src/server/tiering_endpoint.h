// /api/v1/admin/set-tiering, which docs/tiering.md specifies.
#pragma once

#include "flow_control/node_environment.h"
#include "http/http.h"

namespace wintrail {

Task<HttpResponse> set_tiering(NodeEnvironment environment, HttpRequest request);

}  // namespace wintrail
