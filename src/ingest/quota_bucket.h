// The token bucket of one tenant's ingest rate. No I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/time.h"

namespace wintrail {

struct QuotaGrant {
  // Positive if the request is refused: the time until the bucket is out of debt.
  Duration wait_time{};
  // Beyond the request, for the gateway's next ones.
  uint64_t leased_byte_count = 0;
};

// A debt of over a second's bytes, or none if `id` is 0.
struct QuotaDebt {
  uint64_t id = 0;
  uint64_t byte_count = 0;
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
    debt_id_ = 0;
    const uint64_t leased_byte_count = std::min(max_leased_byte_count, static_cast<uint64_t>(std::max(balance_, 0.0)));
    balance_ -= static_cast<double>(leased_byte_count);
    return {.leased_byte_count = leased_byte_count};
  }

  // A debt gets `new_id` when it is first read.
  QuotaDebt read_debt(uint64_t bytes_per_second, uint64_t new_id, TimePoint now) {
    update_balance(static_cast<double>(bytes_per_second), now);
    if (-balance_ <= static_cast<double>(bytes_per_second)) return {};
    if (debt_id_ == 0) record_debt_id(debt_id_ = new_id);
    return {debt_id_, static_cast<uint64_t>(-balance_)};
  }

  // A report may have waited for any time, so only the first of a debt can raise the debt here. Later ones lower it.
  void merge_debt(uint64_t bytes_per_second, QuotaDebt debt, TimePoint now) {
    update_balance(static_cast<double>(bytes_per_second), now);
    const double balance = -static_cast<double>(debt.byte_count);
    if (debt.id == debt_id_) balance_ = std::max(balance_, balance);
    if (std::ranges::count(known_debt_ids_, debt.id) > 0) return;
    record_debt_id(debt.id);
    if (balance >= balance_) return;
    balance_ = balance;
    debt_id_ = debt.id;
  }

 private:
  // A debt that is passed on lasts over a second, so these cover a delay of at least as many seconds.
  static constexpr size_t kMaxKnownDebtCount = 256;

  void record_debt_id(uint64_t id) {
    if (known_debt_ids_.size() == kMaxKnownDebtCount) known_debt_ids_.erase(known_debt_ids_.begin());
    known_debt_ids_.push_back(id);
  }

  void update_balance(double rate, TimePoint now) {
    balance_ = update_time_ ? std::min(rate, balance_ + (rate * convert_to_seconds(now - *update_time_))) : rate;
    update_time_ = now;
  }

  double balance_ = 0;
  std::optional<TimePoint> update_time_;
  uint64_t debt_id_ = 0;
  std::vector<uint64_t> known_debt_ids_;
};

}  // namespace wintrail
