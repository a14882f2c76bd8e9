// What `wintrail admin recover-quarantine` asks of a node. The bodies are binary, and not a public interface.
#pragma once

#include "ingest/gateway.h"
#include "server/router.h"

namespace wintrail {

void add_quarantine_routes(Routes& routes, NodeEnvironment environment, IngestGateway& gateway);

}  // namespace wintrail
