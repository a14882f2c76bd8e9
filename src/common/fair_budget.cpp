#include "common/fair_budget.h"

namespace wintrail {

FairBudget::Reservation FairBudget::reserve_bytes(uint64_t service_hash, uint64_t byte_count) {
  if (!has_capacity(service_hash, byte_count)) return {};
  const bool is_overdraft = needs_overdraft(byte_count);
  (is_overdraft ? overdraft_bytes_ : used_bytes_) += byte_count;
  used_bytes_by_service_[service_hash] += byte_count;
  return {this, Releaser{service_hash, byte_count, is_overdraft}};
}

bool FairBudget::has_capacity(uint64_t service_hash, uint64_t byte_count) const {
  // Small requests would keep the overdraft of a full budget occupied.
  if (needs_overdraft(byte_count) && (overdraft_bytes_ > 0 || byte_count <= capacity_bytes_ / 8)) return false;
  return 2 * get_service_bytes(service_hash) < capacity_bytes_ - used_bytes_;
}

uint64_t FairBudget::get_service_bytes(uint64_t service_hash) const {
  const auto service = used_bytes_by_service_.find(service_hash);
  return service == used_bytes_by_service_.end() ? 0 : service->second;
}

void FairBudget::Releaser::operator()(FairBudget* budget) const {
  (is_overdraft ? budget->overdraft_bytes_ : budget->used_bytes_) -= byte_count;
  uint64_t& service_bytes = budget->used_bytes_by_service_[service_hash];
  service_bytes -= byte_count;
  if (service_bytes == 0) budget->used_bytes_by_service_.erase(service_hash);
}

}  // namespace wintrail
