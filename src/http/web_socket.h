// The server side of a WebSocket, on Beast. Messages from the client are discarded.
#pragma once

#include "http/http.h"
#include "net/stream.h"

namespace wintrail {

// Answers the upgrade `request` (with 400 if it is invalid), and runs `handler` until it returns or the client leaves.
// A Failure from `handler` becomes the close reason. A client that accepts no byte for `send_timeout` is disconnected,
// and the send fails with kTimeout.
Task<> serve_web_socket(Stream& stream, const HttpRequest& request, std::function<Task<>(WebSocket&)> handler,
                        Duration send_timeout);

}  // namespace wintrail
