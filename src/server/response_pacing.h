// Makes streamed responses take link credit, so that exports cannot fill the queues that inserts cross.
#pragma once

#include "flow_control/link_window.h"
#include "http/http.h"

namespace wintrail {

HttpHandler pace_responses(LinkWindow& link, HttpHandler handler);

}  // namespace wintrail
