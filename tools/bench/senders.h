// Divides a line rate among simulated clients.
#pragma once

#include "bench/insert_load.h"
#include "bench/workload.h"

namespace wintrail::bench {

enum class ClientKind : uint8_t {
  kAgents,   // 4,000 senders, each with one mixed-service batch per interval.
  kDirect,   // One sender for each service.
  kOneLine,  // 60,000 senders, with one line per request.
  kLarge,    // 16 senders, with 10 MB batches.
  kShipper,  // One sender in a closed loop, with 1 MiB batches.
};

struct SenderOptions {
  ClientKind kind = ClientKind::kAgents;
  // Of all generators together.
  double lines_per_second = 100'000;
  Duration batch_interval = 1s;
  // Zero selects the default of `kind`. `batch_line_count` has priority over `batch_byte_count`, and both over
  // `batch_interval`.
  uint32_t sender_count = 0;
  uint64_t batch_line_count = 0;
  uint64_t batch_byte_count = 0;
};

// Returns `options` with the defaults of its kind filled in.
SenderOptions apply_client_defaults(SenderOptions options);

// Returns the senders of the generator that `workload` belongs to. `options` has its defaults filled in.
std::vector<SenderPlan> plan_senders(const SenderOptions& options, const Workload& workload);
std::vector<SenderPlan> plan_storm_senders(double lines_per_second, const Workload& workload);

}  // namespace wintrail::bench
