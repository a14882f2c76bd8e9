// Records the batches that `insert` sends under a key, in the user's state directory. A batch's key covers its body, so
// a run that starts a batch with the same line as an earlier run, but ends it elsewhere, would store lines twice.
// Blocking.
#pragma once

#include <filesystem>

#include "cli/batch_reader.h"

namespace wintrail {

struct BatchClaim {
  uint64_t body_checksum = 0;
  int64_t first_attempt_seconds = 0;
  // As in LineBatch.
  uint64_t end_offset = 0;
  std::optional<FinalRecordsStart> final_records;
  bool is_repeated = false;
};

class BatchClaims {
 public:
  // `context` holds the tenant, the key and the decoding parameters. `run_id` differs in each run.
  BatchClaims(std::string context, uint64_t run_id);

  // Returns another run's claim if that has a different body, and then claims nothing. Of two concurrent runs, at least
  // one sees the other. Throws Failure(kInternal) if there is no such claim, but this one cannot be written.
  std::optional<BatchClaim> claim_batch(size_t input_index, const LineBatch& batch, int64_t now_seconds) const;
  // For a batch that this run has certainly not stored.
  void release_batch(size_t input_index, const LineBatch& batch) const;

 private:
  std::filesystem::path get_claim_path(size_t input_index, const LineBatch& batch) const;

  std::string context_;
  uint64_t run_id_;
};

}  // namespace wintrail
