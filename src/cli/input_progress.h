// Follows the batches of one input to their outcomes, and tells where another run would resume it.
#pragma once

#include <optional>

#include "cli/batch_reader.h"

namespace wintrail {

class InputProgress {
 public:
  explicit InputProgress(ResumePoint earlier_point = {});

  // Call this for each batch in order, before it is sent. Returns the Unix time from which an earlier run may have
  // stored it.
  std::optional<int64_t> record_attempt(const LineBatch& batch, int64_t now_seconds);
  void record_acknowledgement(uint64_t end_offset);
  // The batch is in a file, so no later run sends it.
  void record_saved_batch(const LineBatch& batch);
  // No attempt of this run has stored the batch.
  void record_refusal(uint64_t end_offset);
  ResumePoint get_resume_point() const;

 private:
  enum class Outcome : uint8_t { kUnknown, kAcknowledged, kRefused };

  struct Batch {
    int64_t first_attempt_seconds = 0;
    bool is_repeated = false;
    uint32_t checksum = 0;
    Outcome outcome = Outcome::kUnknown;
  };

  // Without the batches, which batches_ has.
  ResumePoint point_;
  // From the first one that is not acknowledged, by end offset.
  std::map<uint64_t, Batch> batches_;
  // The final records of this run: the input's size, and where they start.
  std::optional<FinalRecordsStart> final_records_;
};

}  // namespace wintrail
