#include "replica/usage/usage_messages.h"

namespace wintrail {

StoredTotals& StoredTotals::operator+=(const StoredTotals& other) {
  line_count += other.line_count;
  local_byte_count += other.local_byte_count;
  remote_byte_count += other.remote_byte_count;
  return *this;
}

TenantUsage& TenantUsage::operator+=(const TenantUsage& other) {
  received += other.received;
  stored += other.stored;
  for (const auto& [service, totals] : other.services) services[service] += totals;
  return *this;
}

std::vector<std::pair<std::string, StoredTotals>> TenantUsage::list_largest_services(size_t max_count) const {
  std::vector<std::pair<std::string, StoredTotals>> largest(services.begin(), services.end());
  std::ranges::sort(largest, {}, [](const auto& service) {
    return std::pair(~service.second.get_byte_count(), std::string_view(service.first));
  });
  largest.resize(std::min(largest.size(), max_count));
  return largest;
}

}  // namespace wintrail
