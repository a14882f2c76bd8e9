// Sends batches when they are due, whether or not earlier ones have been answered, and retries them until they are
// acknowledged.
#pragma once

#include "bench/load_context.h"

namespace wintrail::bench {

// A period in which senders run at a multiple of their rate. Times are relative to the start of the run.
struct Surge {
  Duration start{};
  Duration duration{};
  double factor = 1;
};

struct InsertOptions {
  // How long a request waits for a gateway that does not answer probes.
  Duration timeout = 1500ms;
  // Gives up a live gateway after `timeout` too, like a client that has no health checks.
  bool always_retries_on_timeout = false;
  // How long after it was due a batch is given up.
  Duration retry_period = 60s;
  // Above this, due batches wait; their latency still counts.
  uint64_t max_pending_bytes = uint64_t{4} << 30;
  // Likewise; each needs a connection.
  size_t max_pending_count = SIZE_MAX;
  bool sends_idempotency_keys = true;
  // Each sender sends its next batch as soon as the previous one is acknowledged.
  bool is_closed_loop = false;
  Surge burst;
};

struct SenderPlan {
  double lines_per_second = 0;
  size_t batch_line_count = 0;
  std::optional<ServiceIndex> service;
  size_t home_gateway = 0;
};

// `source` and `options` must outlive the task. `storm` is empty for regular senders; a storm's senders run only during
// that period, and their requests are reported separately.
Task<> run_insert_load(LoadContext context, const InsertOptions& options, std::vector<SenderPlan> plans,
                       BatchSource& source, std::optional<Surge> storm);

}  // namespace wintrail::bench
