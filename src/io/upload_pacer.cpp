#include "io/upload_pacer.h"

namespace wintrail {
namespace {

// The limit changes without a notification.
constexpr Duration kPollInterval = 100ms;

}  // namespace

// Pacing ends the congestion, and all uploads would bring it back at once if they resumed with it.
std::optional<uint64_t> UploadPacer::update_limit() {
  const TimePoint now = runtime_.get_time();
  const std::optional<uint64_t> limit = get_limit_();
  const bool is_lower = limit && (!held_limit_ || *limit <= *held_limit_);
  if (!is_lower && now < held_limit_end_) return held_limit_;
  held_limit_ = is_lower || !held_limit_ || uploads_.empty() ? limit : 2 * *held_limit_;
  held_limit_end_ = now + kLimitHoldTime;
  return held_limit_;
}

UploadPacer::Upload::~Upload() {
  if (entry_) pacer_.uploads_.erase(*entry_);
}

Task<Duration> UploadPacer::Upload::wait_for_turn(uint64_t body_bytes, uint64_t read_bytes) {
  Runtime& runtime = pacer_.runtime_;
  const TimePoint start = runtime.get_time();
  while (pacer_.get_limit_ && total_delay_ + (runtime.get_time() - start) < kMaxDelay) {
    const std::optional<uint64_t> limit = pacer_.update_limit();
    if (!limit || body_bytes <= *limit) break;
    if (!entry_) entry_ = pacer_.uploads_.insert(pacer_.uploads_.end(), this);
    if (pacer_.uploads_.front() == this) {
      co_await sleep_for(runtime, Duration(2s) * static_cast<int64_t>(read_bytes) / static_cast<int64_t>(*limit));
      break;
    }
    co_await sleep_for(runtime, kPollInterval);
  }
  const Duration delay = runtime.get_time() - start;
  total_delay_ += delay;
  co_return delay;
}

}  // namespace wintrail
