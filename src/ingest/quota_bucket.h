// The token bucket of one tenant's ingest rate. No I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/time.h"

namespace wintrail {

struct QuotaGrant {
  // Positive if the request is refused: the time until the bucket is out of debt.
  Duration wait_time{};
  // Beyond the request, for the gateway's next ones.
  uint64_t leased_byte_count = 0;
};

// It holds one second of its rate, and starts full. A request passes whenever it is out of debt, and may put it in
// debt. So a request of any size can pass, and as easily as a small one.
class QuotaBucket {
 public:
  QuotaGrant acquire_bytes(uint64_t bytes_per_second, uint64_t byte_count, uint64_t max_leased_byte_count,
                           TimePoint now) {
    const auto rate = static_cast<double>(bytes_per_second);
    update_balance(rate, now);
    if (balance_ < 0) return {std::chrono::ceil<Duration>(std::chrono::duration<double>(-balance_ / rate))};
    balance_ -= static_cast<double>(byte_count);
    const uint64_t leased_byte_count = std::min(max_leased_byte_count, static_cast<uint64_t>(std::max(balance_, 0.0)));
    balance_ -= static_cast<double>(leased_byte_count);
    return {.leased_byte_count = leased_byte_count};
  }

  // Raises the debt to at least `byte_count`, unless that is 0, and returns it.
  uint64_t merge_debt(uint64_t bytes_per_second, uint64_t byte_count, TimePoint now) {
    update_balance(static_cast<double>(bytes_per_second), now);
    if (byte_count > 0) balance_ = std::min(balance_, -static_cast<double>(byte_count));
    return static_cast<uint64_t>(std::max(-balance_, 0.0));
  }

 private:
  void update_balance(double rate, TimePoint now) {
    balance_ = update_time_ ? std::min(rate, balance_ + (rate * convert_to_seconds(now - *update_time_))) : rate;
    update_time_ = now;
  }

  double balance_ = 0;
  std::optional<TimePoint> update_time_;
};

}  // namespace wintrail
