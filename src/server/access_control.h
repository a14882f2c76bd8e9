// Decides from a request's headers whether it may use a route.
#pragma once

#include <array>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "server/router.h"

namespace wintrail {

// Stored rows have the empty name instead.
inline constexpr std::string_view kDefaultTenantName = "default";
inline constexpr std::string_view kTenantSyntax = "1 to 150 ASCII letters, digits or characters of !-_.*'()";

// Loki's rule.
bool is_valid_tenant(std::string_view name);

struct Token {
  std::string name;
  // Digests have one length, so comparing them reveals nothing about a secret's length or prefix.
  std::array<unsigned char, 32> secret_digest{};
  std::set<Right> rights;
  // If there are any, the token serves only these, and the first where a request names none.
  std::vector<std::string> tenants;
};

// Throws Failure(kBadRequest) with a line number, and never quotes `text`. Returns at least one token.
std::vector<Token> parse_token_file(std::string_view text);

class AccessControl {
 public:
  // Without tokens, every request has all rights, unless it names a host other than loopback or that of
  // `advertised_url`: a web page could have sent it, directly or through DNS rebinding.
  AccessControl(std::vector<Token> tokens, std::string_view advertised_url);

  // Yields kUnauthorized or kForbidden.
  Status authorize_request(const HttpRequest& request, Right right) const;
  // For an authorized request, yields the tenant that it names or that its token implies; empty for the default one.
  Result<std::string> resolve_tenant(const HttpRequest& request, const Route& route) const;
  // Returns null if the request has no valid token.
  const Token* find_request_token(const HttpRequest& request) const;

 private:
  Status check_local_request(const HttpRequest& request) const;
  const Token* find_token(std::string_view secret) const;

  std::vector<Token> tokens_;
  bool has_bound_token_;
  std::string advertised_host_;
  // A header value that passed check_local_request, which spares most requests a regular expression.
  mutable std::string last_local_address_ = "localhost";
};

}  // namespace wintrail
