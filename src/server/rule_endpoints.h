// The read endpoints of Loki's ruler and of Prometheus's rules. Any node answers for the whole cluster.
#pragma once

#include "server/router.h"

namespace wintrail {

class Ruler;

// `ruler` must outlive the routes.
void add_rule_routes(Routes& routes, Ruler& ruler);

}  // namespace wintrail
