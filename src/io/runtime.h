// Time, randomness and threads, injected so that the same code runs in production and in the seeded simulator.
//
// Threading model: a node has one event loop thread, which owns all protocol state and runs every coroutine.
// Blocking and CPU-heavy work runs on worker threads through submit_work.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>

#include "common/time.h"

namespace wintrail {

using Callback = absl::AnyInvocable<void()>;
using TimerId = uint64_t;

// Each class has its own threads, so that one kind of work cannot queue behind another.
enum class WorkClass : uint8_t {
  kHandshake,        // TLS handshakes, other than those of incoming HTTP connections.
  kClientHandshake,  // Those, which arrive in thousands after a restart.
  kDecode,           // Parsing of insert requests.
  kSeal,             // Encoding of inserted parts, and loading of batch keys.
  kDisk,             // Writes and fsyncs that an acknowledgement waits for.
  kQuery,            // The first slices of each query.
  kLongQuery,        // Later slices of expensive queries, at a lower priority.
  kTransfer,         // File reads and writes of fetches and clones; file deletion.
  kSmallMerge,       // Reserved, so that large merges cannot let small parts pile up.
  kLargeMerge,       // Large merges and the scrub, at the lowest priority.
};

// Every method must be called on the event loop thread, unless it says otherwise.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // Worker threads may call this too.
  virtual TimePoint get_time() const = 0;
  // The wall clock, which may jump in either direction.
  virtual int64_t get_unix_time_ns() const = 0;
  // Uniform, and independent between nodes and between starts, so usable for unique ids.
  virtual uint64_t draw_random() = 0;

  // Runs `callback` on the event loop after the current callback returns, in FIFO order.
  virtual void post_callback(Callback callback) = 0;
  virtual TimerId schedule_timer(TimePoint deadline, Callback callback) = 0;
  // Does nothing if the timer has fired.
  virtual void cancel_timer(TimerId timer) = 0;
  // Runs `work` on a worker thread, then `on_done` on the event loop. Work items may run in any order.
  virtual void submit_work(WorkClass work_class, Callback work, Callback on_done) = 0;

  // True while the event loop persistently runs late, because it has too much work or too little CPU. Callers refuse
  // or defer new work then. One stall, however long, does not count.
  virtual bool is_saturated() const { return false; }
  // How late the event loop's recent timers have fired, on average.
  virtual Duration get_lag() const { return {}; }
  // The CPU time of the calling thread, which may be a worker. Always zero in a simulation.
  virtual Duration get_thread_cpu_time() const { return {}; }
};

}  // namespace wintrail
