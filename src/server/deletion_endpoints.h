// The native and the Loki endpoints that delete lines and list deletions. See docs/deletion.md.
#pragma once

#include "deletion/deletion_service.h"
#include "query/engine.h"
#include "server/router.h"

namespace wintrail {

// `deletions` and `engine` must outlive the routes.
void add_deletion_routes(Routes& routes, DeletionService& deletions, QueryEngine& engine);

}  // namespace wintrail
