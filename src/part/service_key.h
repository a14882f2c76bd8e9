// A service key names a service within its tenant. Rows are routed, sorted, indexed and cached by it, so each of those
// keeps tenants apart without knowing about them.
//
// The default tenant's name is empty, and its keys are plain service names, as in all parts of format version 1. Any
// other key is kTenantSeparator, the tenant, kTenantSeparator and the service. So each tenant's keys are one range.
#pragma once

#include <string>
#include <string_view>

namespace wintrail {

// It cannot occur in UTF-8, so no service name can pass for another tenant's key.
inline constexpr char kTenantSeparator = '\xff';

// A longer name stays a field, because services are the key of each part's index.
inline constexpr size_t kMaxServiceBytes = 1024;

// What precedes the service in each key of `tenant`.
inline std::string make_tenant_prefix(std::string_view tenant) {
  if (tenant.empty()) return {};
  return kTenantSeparator + std::string(tenant) + kTenantSeparator;
}

inline std::string make_service_key(std::string_view tenant, std::string_view service) {
  return make_tenant_prefix(tenant).append(service);
}

inline std::string_view get_key_tenant(std::string_view service_key) {
  if (!service_key.starts_with(kTenantSeparator)) return {};
  return service_key.substr(1, service_key.find(kTenantSeparator, 1) - 1);
}

inline std::string_view get_key_service(std::string_view service_key) {
  if (!service_key.starts_with(kTenantSeparator)) return service_key;
  return service_key.substr(service_key.find(kTenantSeparator, 1) + 1);
}

}  // namespace wintrail
