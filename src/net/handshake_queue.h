// The order in which clients' TLS handshakes get the CPU. See journal/bugs/bug-collapse-when-short-of-cpu.md.
#pragma once

#include <functional>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace wintrail {

// Runs the work under `tag`, or yields false if it has not started by `start_deadline`.
using HandshakeRunner = std::function<Task<bool>(WorkTag tag, TimePoint start_deadline)>;

// Hosts take turns, so many hosts with one connection each are served in the order of arrival. Under overload, every
// handshake would then end just as its client times out. One that has waited for a second therefore joins a flow that
// all late ones share. Yields false at `deadline`.
Task<bool> queue_handshake(Runtime& runtime, WorkTag tag, TimePoint deadline, HandshakeRunner run);

}  // namespace wintrail
