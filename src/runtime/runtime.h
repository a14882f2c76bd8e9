// Time, randomness and threads, injected so that the same code runs in production and in the seeded simulator.
//
// Threading model: a node has one event loop thread, which owns all protocol state and runs every coroutine.
// Blocking and CPU-heavy work runs on worker threads through submit_work.
#pragma once

#include <absl/functional/any_invocable.h>

#include <array>
#include <cstdint>

#include "common/time.h"

namespace wintrail {

using Callback = absl::AnyInvocable<void()>;
using TimerId = uint64_t;
using WorkId = uint64_t;

// Each class has a fixed priority and a limit on its threads; see work_scheduler.h.
enum class WorkClass : uint8_t {
  kHandshake,          // TLS handshakes, other than those of incoming HTTP connections.
  kClientHandshake,    // Those, which arrive in thousands after a restart.
  kSocket,             // Socket calls and TLS records for which the event loop has no time.
  kDecode,             // Parsing of insert requests.
  kSeal,               // Encoding of inserted parts, and loading of batch keys.
  kDisk,               // Writes and fsyncs that an acknowledgement waits for.
  kQuery,              // The first slices of each query.
  kGatewayQuery,       // Planning and merging of answers. Apart from scans, which a stalled disk blocks.
  kSmallMerge,         // Apart from large merges, so that those cannot let small parts pile up.
  kTransfer,           // File reads and writes of fetches and clones; file deletion; the scrub.
  kLongQuery,          // Later slices of expensive queries.
  kLongGatewayQuery,   // A kGatewayQuery with a large input.
  kDeferredHandshake,  // A kClientHandshake that starts while inserts are short of CPU.
  kRemoteRead,         // Slices of queries that wait for object storage.
  kObjectTransfer,     // Other requests to it: uploads, verification, collection, recovery and backups.
  kLargeMerge,
};
inline constexpr size_t kWorkClassCount = static_cast<size_t>(WorkClass::kLargeMerge) + 1;

// Where a work item queues.
struct WorkTag {
  // NOLINTNEXTLINE(google-explicit-constructor): most work needs only its class.
  WorkTag(WorkClass item_class, uint64_t item_flow = 0, uint64_t item_rank = 0)
      : work_class(item_class), flow(item_flow), rank(item_rank) {}

  WorkClass work_class;
  // The flows of a class, such as tenants or client hosts, get equal shares of its CPU time.
  uint64_t flow;
  // The items of a flow start in the order of their ranks, and then of their submission.
  uint64_t rank;
};

struct WorkClassStatistics {
  uint64_t queued_count = 0;
  uint64_t running_count = 0;
  Duration cpu_time{};
};
using WorkStatistics = std::array<WorkClassStatistics, kWorkClassCount>;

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
  virtual WorkId submit_work(WorkTag tag, Callback work, Callback on_done) = 0;
  // Destroys both callbacks without running them, or returns false if the work has started.
  virtual bool cancel_work(WorkId work) = 0;
  // While set, a finished WorkClass::kQuery item does not wake an event loop that has a timer due within about 10 ms.
  virtual void set_query_results_deferred(bool /*is_deferred*/) {}
  // True while the event loop's thread sleeps for half of the time. Short jobs then run on it, which saves two thread
  // switches and the cache misses; otherwise they belong on workers.
  virtual bool has_spare_time() { return true; }
  // The time since the event loop last had nothing to do.
  virtual Duration get_busy_time() const { return {}; }

  // The CPU time of the calling thread, which may be a worker. Always zero in a simulation.
  virtual Duration get_thread_cpu_time() const { return {}; }
};

}  // namespace wintrail
