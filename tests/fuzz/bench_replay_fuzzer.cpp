// The lines that wintrail-bench replays from a file.
#include <algorithm>

#include "bench/replay.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static wintrail::bench::Ledger ledger;  // Its construction takes far longer than a parse.
  wintrail::bench::Batch batch;
  batch.body.assign(reinterpret_cast<const char*>(data), size);
  wintrail::bench::LineParser(ledger).describe_batch(batch);
  const uint64_t max_line_count = 1 + std::ranges::count(batch.body, '\n');
  WINTRAIL_CHECK(batch.get_line_count() <= max_line_count, "{} lines were read from at most {}", batch.get_line_count(),
                 max_line_count);
  return 0;
}
