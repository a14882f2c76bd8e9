// Serves the web UI under /ui/. Its files hold no data, so they need no token.
#pragma once

#include "server/router.h"

namespace wintrail {

void add_ui_routes(Routes& routes);

}  // namespace wintrail
