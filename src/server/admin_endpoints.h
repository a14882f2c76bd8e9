// The endpoints under /api/v1/admin. Each acts on the whole cluster, and is safe to repeat.
#pragma once

#include <string>
#include <vector>

#include "coordination/self_repair.h"
#include "replica/replica_host.h"
#include "server/router.h"

namespace wintrail {

// `store_client` reaches `store_endpoints`, and must outlive `routes`.
void add_admin_routes(Routes& routes, NodeEnvironment environment, SelfRepair& repair, HttpClient& store_client,
                      std::vector<std::string> store_endpoints);

}  // namespace wintrail
