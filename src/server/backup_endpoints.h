// The endpoints under /api/v1/admin/backup, which only `wintrail admin backup` uses. Their bodies are binary.
#pragma once

#include "coordination/cluster_directory.h"
#include "replica/read/backup_source.h"
#include "server/router.h"

namespace wintrail {

void add_backup_routes(Routes& routes, ClusterDirectory& directory, BackupSource& source);

}  // namespace wintrail
