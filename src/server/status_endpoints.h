// /api/v1/status, /api/v1/shards/N and /api/v1/shards/N/log.
#pragma once

#include "server/node_status.h"
#include "server/router.h"

namespace wintrail {

// `replicas` and `collector` must outlive `routes`.
void add_status_routes(Routes& routes, const ReplicaHost& replicas, StatusCollector& collector);

}  // namespace wintrail
