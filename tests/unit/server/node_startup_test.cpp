#include <gmock/gmock.h>

#include "server/addresses.h"
#include "server/identity_file.h"
#include "server/node_options.h"
#include "support/memory_file_system.h"

namespace wintrail {
namespace {

NodeOptions make_options() {
  return {.record = {.name = "node-0"}, .data_directory = "/data", .store = {.endpoints = {"http://127.0.0.1:1"}}};
}

TEST(NodeOptionsTest, ListensBeyondLoopbackOnlyWithTlsAndTokens) {
  NodeOptions options = make_options();
  options.listen_address = "0.0.0.0:3100";
  EXPECT_THROW(complete_node_options(options), Failure);
  options.token_file = "tokens.toml";
  EXPECT_THROW(complete_node_options(options), Failure);
  options.peer_tls = {"node.pem", "key.pem", "ca.pem"};
  EXPECT_EQ(complete_node_options(options).record.url, "https://" + get_host_name() + ":3100");
  options.token_file.clear();
  EXPECT_THROW(complete_node_options(options), Failure);
}

TEST(NodeOptionsTest, PeerPortBeyondLoopbackRequiresMutualTls) {
  for (const char* address : {"0.0.0.0:3200", "[::]:3200", ":3200", "node.test:3200"}) {
    NodeOptions options = make_options();
    options.peer_listen_address = address;
    options.client_tls = {"public.pem", "key.pem"};
    EXPECT_THROW(complete_node_options(options), Failure) << address;
  }
}

TEST(NodeOptionsTest, AdvertisesTheListenAddressesByDefault) {
  const NodeRecord record = complete_node_options(make_options()).record;
  EXPECT_EQ(record.url, "http://127.0.0.1:3100");
  EXPECT_EQ(record.peer_address, "127.0.0.1:3200");
}

class IdentityFileTest : public testing::Test {
 protected:
  void SetUp() override {
    file_system.create_directories("/data");
    ASSERT_TRUE(*claim_directory(1, "node-0"));
  }
  Result<bool> claim_directory(uint64_t cluster, const std::string& name) {
    return capture_failure([&] { return claim_data_directory(file_system, "/data", ClusterId(cluster), name); });
  }

  MemoryFileSystem file_system;
};

TEST_F(IdentityFileTest, AcceptsItsOwnNodeOnAFullDisk) {
  replace_file(file_system, "/data", "identity.json",
               R"({"format_version":2,"cluster_id":"0000000000000001","node_name":"node-0"})");
  file_system.set_capacity(0);
  EXPECT_FALSE(*claim_directory(1, "node-0"));
}

TEST_F(IdentityFileTest, RefusesAnotherClusterOrNode) {
  EXPECT_EQ(claim_directory(2, "node-0").get_error().code, ErrorCode::kConflict);
  EXPECT_EQ(claim_directory(1, "node-1").get_error().code, ErrorCode::kConflict);
}

TEST_F(IdentityFileTest, RaisedFormatKeepsTheIdentity) {
  raise_directory_format(file_system, "/data");
  EXPECT_TRUE(read_whole_file(file_system, "/data/identity.json").starts_with(R"({"format_version":5,)"));
  EXPECT_FALSE(*claim_directory(1, "node-0"));
  EXPECT_EQ(claim_directory(1, "node-1").get_error().code, ErrorCode::kConflict);
}

TEST_F(IdentityFileTest, OnlyThePreviousReleaseOpensAClaimedDirectory) {
  for (const auto& [version, expected] : {std::pair(1, 4), {2, 4}, {3, 4}, {4, 4}, {5, 5}}) {
    const auto format_identity = [](int number) {
      return fmt::format(R"({{"format_version":{},"cluster_id":"0000000000000001","node_name":"node-0"}})", number);
    };
    replace_file(file_system, "/data", "identity.json", format_identity(version));
    EXPECT_FALSE(*claim_directory(1, "node-0"));
    EXPECT_TRUE(read_whole_file(file_system, "/data/identity.json").starts_with(format_identity(expected))) << version;
  }
}

TEST_F(IdentityFileTest, RefusesNewerVersionAndDamage) {
  replace_file(file_system, "/data", "identity.json", R"({"format_version": 6})");
  EXPECT_EQ(claim_directory(1, "node-0").get_error().code, ErrorCode::kUnsupported);
  replace_file(file_system, "/data", "identity.json", "{");
  EXPECT_EQ(claim_directory(1, "node-0").get_error().code, ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace wintrail
