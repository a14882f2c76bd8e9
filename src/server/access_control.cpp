#include "server/access_control.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/ranges.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>

#include "server/addresses.h"
#include "server/toml.h"

namespace wintrail {
namespace {

constexpr size_t kMinSecretLength = 16;
constexpr size_t kMaxTenantLength = 150;

std::array<unsigned char, 32> compute_digest(std::string_view secret) {
  std::array<unsigned char, 32> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), digest.data());
  return digest;
}

[[noreturn]] void throw_at_line(const toml::source_region& source, std::string_view message) {
  throw_failure(ErrorCode::kBadRequest, "line {}: {}", source.begin.line, message);
}

// A misspelled or misplaced restriction must not yield an unrestricted token. The key may be a secret.
void reject_unknown_keys(const toml::table& table, const std::set<std::string_view>& known_keys) {
  for (const auto& [key, value] : table) {
    if (known_keys.contains(key.str())) continue;
    throw_at_line(key.source(), fmt::format("unknown key; expected {}", fmt::join(known_keys, ", ")));
  }
}

Token parse_token(const toml::node& entry) {
  const toml::node_view<const toml::node> fields(entry);
  const std::string secret = fields["secret"].value_or("");
  if (secret.size() < kMinSecretLength) {
    throw_at_line(entry.source(), fmt::format("secret must be a string of at least {} characters", kMinSecretLength));
  }
  const toml::array* rights = fields["rights"].as_array();
  if (rights == nullptr) throw_at_line(entry.source(), "rights must be an array, such as [\"insert\"]");

  Token token{.name = fields["name"].value_or("unnamed"), .secret_digest = compute_digest(secret)};
  for (const toml::node& right : *rights) {
    const auto* const name = std::find(kRightNames.begin() + 1, kRightNames.end(), right.value_or(std::string()));
    if (name == kRightNames.end()) {
      throw_at_line(right.source(), R"(a right must be "insert", "query", "metrics" or "admin")");
    }
    token.rights.insert(static_cast<Right>(name - kRightNames.begin()));
  }
  // The status, which the query right covers, reveals more than the metrics.
  if (token.rights.contains(Right::kQuery)) token.rights.insert(Right::kMetrics);
  reject_unknown_keys(*entry.as_table(), {"name", "secret", "rights", "tenants"});
  if (!fields["tenants"]) return token;
  const toml::array* tenants = fields["tenants"].as_array();
  if (tenants == nullptr || tenants->empty())
    throw_at_line(entry.source(), "tenants must be an array, such as [\"team-a\"]");
  for (const toml::node& tenant : *tenants) {
    if (!is_valid_tenant(token.tenants.emplace_back(tenant.value_or("")))) {
      throw_at_line(tenant.source(), fmt::format("a tenant must be {}", kTenantSyntax));
    }
  }
  return token;
}

struct Credentials {
  std::string secret;
  bool is_basic = false;
};

Credentials parse_authorization(std::string_view header) {
  const absl::string_view text(header.data(), header.size());
  const absl::string_view value = absl::StripAsciiWhitespace(text.substr(std::min(text.find(' '), text.size())));
  if (absl::StartsWithIgnoreCase(text, "Bearer ")) return {std::string(value)};
  std::string decoded;
  if (!absl::StartsWithIgnoreCase(text, "Basic ") || !absl::Base64Unescape(value, &decoded)) return {};
  return {decoded.substr(decoded.find(':') + 1), true};
}

bool is_cross_origin(const HttpRequest& request) {
  const std::optional<std::string_view> origin = request.find_header("origin");
  // Sec-Fetch-Site stays right behind a proxy that rewrites Host.
  const std::optional<std::string_view> site = request.find_header("sec-fetch-site");
  // Images, scripts and links send no Origin.
  if (site == "cross-site" || site == "same-site") return true;
  if (!origin || site == "same-origin") return false;
  return !origin->ends_with(fmt::format("://{}", request.find_header("host").value_or("")));
}

}  // namespace

bool is_valid_tenant(std::string_view name) {
  return !name.empty() && name.size() <= kMaxTenantLength && std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("!-_.*'()").find(character) != std::string_view::npos;
  });
}

std::vector<Token> parse_token_file(std::string_view text) {
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw_at_line(error.source(), "invalid TOML");  // The parser's description may quote a secret.
  }
  const toml::array* entries = document["tokens"].as_array();
  if (entries == nullptr || entries->empty()) throw_failure(ErrorCode::kBadRequest, "no [[tokens]] table");
  reject_unknown_keys(document, {"tokens"});
  std::vector<Token> tokens;
  for (const toml::node& entry : *entries) {
    Token token = parse_token(entry);
    if (std::ranges::count(tokens, token.secret_digest, &Token::secret_digest) > 0) {
      throw_at_line(entry.source(), "an earlier token has the same secret");
    }
    tokens.push_back(std::move(token));
  }
  return tokens;
}

AccessControl::AccessControl(std::vector<Token> tokens, std::string_view advertised_url)
    : tokens_(std::move(tokens)),
      has_bound_token_(std::ranges::any_of(tokens_, [](const Token& token) { return !token.tenants.empty(); })),
      advertised_host_(extract_host(advertised_url)) {}

Status AccessControl::authorize_request(const HttpRequest& request, Right right) const {
  if (tokens_.empty()) return check_local_request(request);
  if (right == Right::kNone) return Ok{};

  const Credentials credentials = parse_authorization(request.find_header("authorization").value_or(""));
  // A browser attaches both to the requests of any page, and a sign-on proxy may have added the token for a cookie.
  if ((credentials.is_basic || request.find_header("cookie")) && is_cross_origin(request)) {
    return make_error(ErrorCode::kForbidden, "cross-origin requests cannot use basic authentication or cookies");
  }
  const Token* token = find_token(credentials.secret);
  if (token == nullptr) {
    return make_error(ErrorCode::kUnauthorized,
                      "{} token: send it as \"Authorization: Bearer TOKEN\" or as a basic authentication password",
                      credentials.secret.empty() ? "missing" : "invalid");
  }
  if (!token->rights.contains(right)) {
    return make_error(ErrorCode::kForbidden, "token \"{}\" lacks the {} right", token->name,
                      kRightNames[static_cast<size_t>(right)]);
  }
  return Ok{};
}

Result<std::string> AccessControl::resolve_tenant(const HttpRequest& request, const Route& route) const {
  if (route.right == Right::kNone) return std::string();
  const Token* token = has_bound_token_ ? find_request_token(request) : nullptr;
  const bool is_bound = token != nullptr && !token->tenants.empty();
  if (route.right != Right::kInsert && !route.is_tenant_scoped) {
    if (!is_bound) return std::string();
    return make_error(ErrorCode::kForbidden, "token \"{}\" is bound to tenants, and {} covers the whole cluster",
                      token->name, request.path);
  }

  std::string_view name;
  for (const auto& [header, value] : request.headers) {
    if (header != "x-scope-orgid") continue;
    if (value.empty()) return make_error(ErrorCode::kBadRequest, "X-Scope-OrgID is empty: expected {}", kTenantSyntax);
    // A proxy that appends its own header must not lose to the client's.
    if (!name.empty() && name != value) return make_error(ErrorCode::kBadRequest, "two X-Scope-OrgID headers differ");
    name = value;
  }
  if (name.empty()) name = is_bound ? token->tenants.front() : kDefaultTenantName;
  if (name.find('|') != std::string_view::npos) {
    return make_error(ErrorCode::kUnsupported, "several tenants in X-Scope-OrgID \"{}\" are not supported", name);
  }
  if (!is_valid_tenant(name)) {
    return make_error(ErrorCode::kBadRequest, "invalid X-Scope-OrgID \"{}\": expected {}", name, kTenantSyntax);
  }
  if (is_bound && std::ranges::count(token->tenants, name) == 0) {
    return make_error(ErrorCode::kForbidden, "token \"{}\" is not bound to tenant \"{}\"", token->name, name);
  }
  return std::string(name == kDefaultTenantName ? "" : name);
}

Status AccessControl::check_local_request(const HttpRequest& request) const {
  for (const auto& [name, value] : request.headers) {
    if ((name != "host" && name != "origin") || value == last_local_address_) continue;
    const std::string host = extract_host(value);
    if (!is_loopback_host(host) && (host.empty() || host != advertised_host_)) {
      return make_error(ErrorCode::kForbidden, "{} header \"{}\" is not loopback, and this node has no --token-file",
                        name, value);
    }
    last_local_address_ = value;
  }
  return Ok{};
}

const Token* AccessControl::find_request_token(const HttpRequest& request) const {
  return find_token(parse_authorization(request.find_header("authorization").value_or("")).secret);
}

const Token* AccessControl::find_token(std::string_view secret) const {
  const auto digest = compute_digest(secret);
  const Token* match = nullptr;
  for (const Token& token : tokens_) {
    if (CRYPTO_memcmp(digest.data(), token.secret_digest.data(), digest.size()) == 0) match = &token;
  }
  return match;
}

}  // namespace wintrail
