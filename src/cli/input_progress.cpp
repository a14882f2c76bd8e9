#include "cli/input_progress.h"

#include <ranges>

namespace wintrail {

InputProgress::InputProgress(ResumePoint earlier_point) : point_(std::move(earlier_point)) {
  for (const uint64_t end_offset : std::exchange(point_.batch_ends, {})) {
    batches_[end_offset] = {point_.first_attempt_seconds, /*is_repeated=*/true};
  }
  for (const auto& [end_offset, checksum] : std::exchange(point_.acknowledged_checksums, {})) {
    batches_[end_offset] = {.checksum = checksum, .outcome = Outcome::kAcknowledged};
  }
  for (const uint64_t end_offset : std::exchange(point_.refused_ends, {})) {
    batches_[end_offset] = {.outcome = Outcome::kRefused};
  }
  point_.first_attempt_seconds = 0;
}

std::optional<int64_t> InputProgress::record_attempt(const LineBatch& batch, int64_t now_seconds) {
  Batch& entry = batches_.try_emplace(batch.end_offset, Batch{now_seconds}).first->second;
  if (entry.outcome == Outcome::kRefused) entry = {now_seconds};
  entry.checksum = batch.checksum;
  if (batch.final_records) final_records_ = batch.final_records;
  return entry.is_repeated ? std::optional(entry.first_attempt_seconds) : std::nullopt;
}

void InputProgress::record_acknowledgement(uint64_t end_offset) {
  batches_.at(end_offset).outcome = Outcome::kAcknowledged;
  for (; !batches_.empty() && batches_.begin()->second.outcome == Outcome::kAcknowledged;
       batches_.erase(batches_.begin())) {
    point_.stored_offset = batches_.begin()->first;
    point_.stored_checksum = batches_.begin()->second.checksum;
  }
}

void InputProgress::record_saved_batch(const LineBatch& batch) {
  point_.saved_line_count += batch.line_count;
  record_acknowledgement(batch.end_offset);
}

void InputProgress::record_refusal(uint64_t end_offset) {
  Batch& batch = batches_.at(end_offset);
  if (!batch.is_repeated) batch.outcome = Outcome::kRefused;
}

ResumePoint InputProgress::get_resume_point() const {
  // The last refused batches need no repetition, and may end with a line that a growing input has completed since.
  auto end = batches_.end();
  while (end != batches_.begin() && std::prev(end)->second.outcome == Outcome::kRefused) --end;
  ResumePoint point = point_;
  std::optional<int64_t> first_attempt_seconds;
  for (const auto& [end_offset, batch] : std::ranges::subrange(batches_.begin(), end)) {
    point.batch_ends.insert(end_offset);
    if (batch.outcome == Outcome::kAcknowledged) {
      point.acknowledged_checksums[end_offset] = batch.checksum;
    } else if (batch.outcome == Outcome::kRefused) {
      point.refused_ends.insert(end_offset);
    } else {
      first_attempt_seconds = std::min(first_attempt_seconds.value_or(INT64_MAX), batch.first_attempt_seconds);
    }
  }
  point.first_attempt_seconds = first_attempt_seconds.value_or(0);
  const uint64_t sent_offset = point.get_sent_offset();
  if (final_records_ && final_records_->record_offset < sent_offset) {
    point.final_record_ends[final_records_->input_size] = sent_offset;
  }
  return point;
}

}  // namespace wintrail
