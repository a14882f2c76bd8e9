#include "server/access_control.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

namespace wintrail {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kTokenFile = R"(
[[tokens]]
name = "shipper"
secret = "insert-secret-0123456789"
rights = ["insert"]

[[tokens]]
secret = "admin:secret-0123456789"
rights = ["query", "admin"]
)";

// Returns "ok", or the name of the error.
std::string_view authorize_headers(const AccessControl& access, NameValuePairs headers, Right right) {
  const Status status = access.authorize_request({.headers = std::move(headers)}, right);
  return status ? "ok" : get_error_name(status.get_error().code);
}

TEST(AccessControlTest, TokenHasOnlyItsOwnRights) {
  const AccessControl access(parse_token_file(kTokenFile), "");
  const NameValuePairs headers = {{"authorization", "bearer  insert-secret-0123456789"}};
  EXPECT_EQ(authorize_headers(access, headers, Right::kInsert), "ok");
  EXPECT_EQ(authorize_headers(access, headers, Right::kQuery), "forbidden");
  EXPECT_EQ(authorize_headers(access, headers, Right::kAdmin), "forbidden");
}

class TenantTest : public testing::Test {
 protected:
  // Returns the tenant, or the name of the error.
  std::string resolve_tenant(std::string_view secret, std::initializer_list<std::string> names) const {
    HttpRequest request{.headers = {{"authorization", fmt::format("Bearer {}-secret-0123456789", secret)}}};
    for (const std::string& name : names) request.headers.emplace_back("x-scope-orgid", name);
    const Result<std::string> tenant = access.resolve_tenant(request, route);
    return tenant ? *tenant : std::string(get_error_name(tenant.get_error().code));
  }

  static std::string make_token_file(std::string_view binding) {
    return fmt::format("{}[[tokens]]\nsecret = 'bound-secret-0123456789'\nrights = ['query']\n{}", kTokenFile, binding);
  }

  const AccessControl access{parse_token_file(make_token_file("tenants = ['a', 'b']")), ""};
  Route route{.right = Right::kQuery, .is_tenant_scoped = true};
};

TEST_F(TenantTest, UnboundTokenReachesEveryTenant) {
  EXPECT_EQ(resolve_tenant("insert", {}), "");
  EXPECT_EQ(resolve_tenant("insert", {"default"}), "");
  EXPECT_EQ(resolve_tenant("insert", {"c"}), "c");
  EXPECT_EQ(resolve_tenant("insert", {"c", "d"}), "bad_request");
}

TEST_F(TenantTest, BoundTokenReachesOnlyItsTenants) {
  EXPECT_EQ(resolve_tenant("bound", {}), "a");
  EXPECT_EQ(resolve_tenant("bound", {""}), "bad_request");
  EXPECT_EQ(resolve_tenant("bound", {"b"}), "b");
  for (const char* name : {"c", "A", "default"}) EXPECT_EQ(resolve_tenant("bound", {name}), "forbidden");
  route.is_tenant_scoped = false;
  EXPECT_EQ(resolve_tenant("bound", {"a"}), "forbidden");
}

TEST_F(TenantTest, InvalidBindingIsRefused) {
  for (const char* binding : {"tenant = 'a'", "tenants = 'a'", "tenants = []", "tenants = ['']", "tenants = [1]"}) {
    EXPECT_THROW(parse_token_file(make_token_file(binding)), Failure) << binding;
  }
}

TEST(AccessControlTest, MissingOrWrongTokenIsUnauthorized) {
  const AccessControl access(parse_token_file(kTokenFile), "");
  EXPECT_EQ(authorize_headers(access, {}, Right::kNone), "ok");
  EXPECT_EQ(authorize_headers(access, {}, Right::kInsert), "unauthorized");
  for (const char* value : {"", "Bearer", "Bearer ", "Bearer insert-secret-012345678", "insert-secret-0123456789",
                            "Bearer insert-secret-01234567890", "Basic !!!", "Basic Og=="}) {
    EXPECT_EQ(authorize_headers(access, {{"authorization", value}}, Right::kInsert), "unauthorized") << value;
  }
}

TEST(AccessControlTest, BasicPasswordIsTheTokenExceptAcrossOrigins) {
  const AccessControl access(parse_token_file(kTokenFile), "");
  NameValuePairs headers = {{"authorization", "Basic " + absl::Base64Escape("anyone:admin:secret-0123456789")},
                            {"host", "logs.test:3100"},
                            {"origin", "https://logs.test:3100"}};
  EXPECT_EQ(authorize_headers(access, headers, Right::kAdmin), "ok");
  headers.back().second = "https://other-logs.test:3100";
  EXPECT_EQ(authorize_headers(access, headers, Right::kAdmin), "forbidden");
}

TEST(AccessControlTest, LoopbackModeRejectsForeignHostAndOrigin) {
  const AccessControl access({}, "http://proxy.test:80");
  for (const char* host : {"127.0.0.1:3100", "LOCALHOST", "[::1]:3100", "127.8.9.1", "proxy.test"}) {
    EXPECT_EQ(authorize_headers(access, {{"host", host}}, Right::kAdmin), "ok") << host;
  }
  for (const char* host : {"foreign.test", "127.0.0.1.foreign.test", "localhost@foreign.test", "", "0.0.0.0"}) {
    EXPECT_EQ(authorize_headers(access, {{"host", host}}, Right::kNone), "forbidden") << host;
  }
  EXPECT_EQ(authorize_headers(access, {{"host", "localhost"}, {"origin", "http://localhost:3100"}}, Right::kAdmin),
            "ok");
  for (const char* origin : {"https://foreign.test", "null"}) {
    EXPECT_EQ(authorize_headers(access, {{"host", "localhost"}, {"origin", origin}}, Right::kQuery), "forbidden");
  }
}

TEST(AccessControlTest, TokenFileErrorNamesTheLineButNotTheSecret) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "no [[tokens]]"},
      {"\n\u00e9 = 1", "line 2"},
      {"[[tokens]]\nsecret = hunter2-0123456789\n", "line 2"},
      {"[[tokens]]\nsecret = 'hunter2'\nrights = []", "at least 16"},
      {"[[tokens]]\nsecret = 'hunter2-0123456789'\nrights = ['none']", "line 3"},
      {"[[tokens]]\nsecret = 'hunter2-0123456789'", "rights must be an array"}};
  for (const auto& [text, expected_message] : cases) {
    const auto tokens = capture_failure([&] { return parse_token_file(text); });
    ASSERT_FALSE(tokens) << text;
    EXPECT_THAT(tokens.get_error().message, testing::AllOf(HasSubstr(expected_message), Not(HasSubstr("hunter2"))));
  }
}

}  // namespace
}  // namespace wintrail
