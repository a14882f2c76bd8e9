// A granule with a long row takes far more memory to decode than the usual few MiB.
#pragma once

#include <absl/cleanup/cleanup.h>

#include "part/reader.h"
#include "query/shard/scan_job.h"

namespace wintrail {

inline bool is_large_granule(const Granule& granule) { return estimate_decoded_bytes(granule) >= uint64_t{8} << 20; }

// While it exists, `reader` may decode `granule`. If that is large, it waits for the GranuleBudget and counts against
// the memory of all queries, and the reader's buffers are freed afterwards.
class GranuleCharge {
 public:
  GranuleCharge(ScanContext& context, const Granule& granule, GranuleReader& reader)
      : context_(context), reader_(reader) {
    if (!is_large_granule(granule)) return;
    byte_count_ = estimate_decoded_bytes(granule);
    GranuleBudget& budget = context.caches->large_granules;
    // Every stored line must be readable, so one that exceeds the budget counts only as that much.
    charged_bytes_ = std::min(byte_count_, budget.get_capacity_bytes());
    budget.acquire_bytes(byte_count_);
    absl::Cleanup release_budget = [&] { budget.release_bytes(byte_count_); };
    context.memory.add_node_bytes(charged_bytes_);
    std::move(release_budget).Cancel();
  }
  GranuleCharge(const GranuleCharge&) = delete;
  GranuleCharge& operator=(const GranuleCharge&) = delete;
  ~GranuleCharge() {
    if (!is_large()) return;
    reader_.free_buffers();
    context_.memory.release_node_bytes(charged_bytes_);
    context_.caches->large_granules.release_bytes(byte_count_);
  }

  bool is_large() const { return byte_count_ > 0; }

 private:
  ScanContext& context_;
  GranuleReader& reader_;
  uint64_t byte_count_ = 0;
  uint64_t charged_bytes_ = 0;
};

}  // namespace wintrail
