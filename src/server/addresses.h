// Listen addresses, URLs, and the rules for listening beyond loopback.
#pragma once

#include <string>
#include <string_view>

#include "http/url.h"
#include "net/tls.h"

namespace wintrail {

// True for "localhost" and for loopback IP addresses. Resolves no name.
bool is_loopback_host(const std::string& host);

std::string get_host_name();
// Replaces a wildcard host in `listen_address` with the host name.
std::string make_advertised_address(const std::string& listen_address);
// Throws Failure(kBadRequest) unless `tls` names all three files or none.
void check_tls_files(const TlsOptions& tls);
// Throws Failure(kBadRequest) unless `address` is host:port, and is on loopback or `is_secured`. The message names
// `flag` and `required_flags`.
void check_listen_address(std::string_view flag, const std::string& address, bool is_secured,
                          std::string_view required_flags);
// Throws Failure(kBadRequest) unless `address` has the form host:port.
void check_address_syntax(std::string_view flag, const std::string& address);

}  // namespace wintrail
