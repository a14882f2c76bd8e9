#include "server/addresses.h"

#include <arpa/inet.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "common/result.h"

namespace wintrail {

bool is_loopback_host(const std::string& host) {
  in_addr ipv4{};
  in6_addr ipv6{};
  if (host.find('\0') != std::string::npos) return false;
  if (inet_pton(AF_INET, host.c_str(), &ipv4) == 1) return ntohl(ipv4.s_addr) >> 24 == IN_LOOPBACKNET;
  if (inet_pton(AF_INET6, host.c_str(), &ipv6) == 1) return IN6_IS_ADDR_LOOPBACK(&ipv6);
  return host == "localhost";
}

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

std::string make_advertised_address(const std::string& listen_address) {
  const std::string host = extract_host(listen_address);
  if (!host.empty() && host != "0.0.0.0" && host != "::") return listen_address;
  return get_host_name() + listen_address.substr(listen_address.rfind(':'));
}

void check_tls_files(const TlsOptions& tls) {
  if (tls.ca_file.empty() != tls.certificate_file.empty() || tls.ca_file.empty() != tls.key_file.empty()) {
    throw_failure(ErrorCode::kBadRequest, "--tls-ca-file, --tls-cert-file and --tls-key-file must be given together");
  }
}

void check_address_syntax(std::string_view flag, const std::string& address) {
  if (address.find(':') == std::string::npos || address.find('/') != std::string::npos) {
    throw_failure(ErrorCode::kBadRequest, "invalid {} \"{}\": expected host:port", flag, address);
  }
}

void check_listen_address(std::string_view flag, const std::string& address, bool is_secured,
                          std::string_view required_flags) {
  check_address_syntax(flag, address);
  if (!is_secured && !is_loopback_host(extract_host(address))) {
    throw_failure(ErrorCode::kBadRequest,
                  "{} {} is not a loopback address, so it requires {}; `wintrail cluster init` creates these files",
                  flag, address, required_flags);
  }
}

}  // namespace wintrail
