#include "bench/batch_history.h"

namespace wintrail::bench {

BatchId BatchHistory::add_batch(int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  const BatchId batch = next_batch_++;
  Slot& slot = slots_[batch % slots_.size()];
  if (slot.acknowledged_ns == kNever) old_unacknowledged_batches_.insert(batch - slots_.size());
  slot.sent_ns = now_ns;
  slot.acknowledged_ns = kNever;
  return batch;
}

void BatchHistory::acknowledge_batch(BatchId batch, int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  if (has_slot(batch)) slots_[batch % slots_.size()].acknowledged_ns = now_ns;
}

bool BatchHistory::is_acknowledged_before(BatchId batch, int64_t time_ns) const {
  const int64_t acknowledged_ns = slots_[batch % slots_.size()].acknowledged_ns;
  if (has_slot(batch)) return acknowledged_ns < time_ns;
  const std::lock_guard lock(mutex_);
  return !old_unacknowledged_batches_.contains(batch);
}

int64_t BatchHistory::get_sent_ns(BatchId batch) const {
  const int64_t sent_ns = slots_[batch % slots_.size()].sent_ns;
  return has_slot(batch) ? sent_ns : 0;
}

}  // namespace wintrail::bench
