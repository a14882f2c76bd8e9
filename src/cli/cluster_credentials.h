// Generates a cluster's keys, certificates and token secrets. Every function throws Failure.
#pragma once

#include <string>
#include <vector>

namespace wintrail {

// Both are PEM.
struct Credentials {
  std::string certificate;
  std::string private_key;
};

Credentials create_certificate_authority(const std::string& common_name);
// Valid both as a server and as a client, for `hosts`: DNS names or IP addresses.
Credentials issue_certificate(const Credentials& authority, const std::string& common_name,
                              const std::vector<std::string>& hosts);
// From the system's cryptographic generator, as 2 * byte_count hexadecimal digits.
std::string generate_random_hex(size_t byte_count);

}  // namespace wintrail
