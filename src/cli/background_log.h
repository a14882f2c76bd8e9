// A node logs on a thread of its own, so that a standard error that blocks, such as a stalled journal or disk, does not
// stop the event loop.
#pragma once

namespace wintrail {

// Replaces the default logger. Call it before any other thread logs.
void start_background_log();

// Waits until the queued messages are written, for at most five seconds.
void flush_background_log();

}  // namespace wintrail
