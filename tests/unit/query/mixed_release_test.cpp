#include <gtest/gtest.h>

#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

Task<Result<ShardProgressReply>> report_version_1_progress() { co_return ShardProgressReply{}; }

// Matches no line, so that an answer tells which release gave it.
Task<Result<ShardQueryReply>> report_no_lines() {
  co_return ShardQueryReply{.results = {SharedBytes(encode_value(LogScanResult{}))}};
}

class MixedReleaseTest : public testing::Test {
 protected:
  static constexpr size_t kLineCount = 32;

  MixedReleaseTest() {
    for (size_t index = 0; index < kLineCount; ++index) {
      cluster.insert_rows({{1, fmt::format("service-{}", index), "", "", {{"error", "timeout"}}}});
    }
  }

  void set_format_version(uint32_t version) {
    ClusterMap map = *cluster.get_node(2).map;
    map.format_version = version;
    cluster.get_node(2).map = std::make_shared<const ClusterMap>(std::move(map));
  }

  void downgrade_node(uint32_t index) {
    Network& network = *cluster.get_node(index).network;
    serve_requests<ShardProgressRequest>(network, [](NodeId, auto) { return report_version_1_progress(); });
    serve_requests<ShardQueryRequest>(network, [](NodeId, auto) { return report_no_lines(); });
  }

  size_t count_lines(const std::string& query) {
    return cluster.run_query(cluster.get_gateway().query_logs({.query = query, .limit = 100}, {}))->lines.size();
  }

  size_t count_series(const std::string& query) {
    return cluster.run_query(cluster.get_gateway().query_metric({query, 1, 1}, {}))->series.size();
  }

  Result<ShardQueryReply> send_version_1_request(const std::string& query) {
    const ShardQueryRequest request{.timeout = 10s, .log_scan = LogScan{.query = query, .limit = 100}};
    return cluster.run_query(call_node(*cluster.get_node(0).network, NodeId(2), request));
  }

  TestCluster cluster;
};

TEST_F(MixedReleaseTest, EventWithoutAMessageHasAnEmptyLineUntilTheRaise) {
  for (const uint32_t version : {1, 2, 1}) {
    set_format_version(version);
    const size_t match_count = version == 1 ? 0 : kLineCount;
    EXPECT_EQ(count_lines(R"({} |= "timeout")"), match_count);
    EXPECT_EQ(count_lines(R"({} !~ "time.ut")"), kLineCount - match_count);
    EXPECT_EQ(count_series("bytes_over_time({}[1s]) > 0"), match_count);
  }
}

TEST_F(MixedReleaseTest, OldGatewayGetsItsOwnRulesOrAnErrorThatIsNotFinal) {
  const auto count_reply_lines = [this](const std::string& query) {
    return decode_value<LogScanResult>(send_version_1_request(query)->results.at(0)).lines.size();
  };
  EXPECT_GT(count_reply_lines("{}"), 0);
  EXPECT_EQ(count_reply_lines(R"({} |= "timeout")"), 0);
  for (const char* query : {"{} | logfmt | json", "{} | size > 1", R"({状態="失敗"})"}) {
    const Result<ShardQueryReply> reply = send_version_1_request(query);
    EXPECT_TRUE(!reply && !is_final_error(reply.get_error())) << query;
  }
}

TEST_F(MixedReleaseTest, OtherQueriesUseTheReleaseWithMoreReplicas) {
  const std::string query = R"({} |= "timeout" | logfmt)";
  set_format_version(1);
  downgrade_node(0);
  EXPECT_EQ(count_lines(query), kLineCount);
  cluster.freeze_node(1);
  EXPECT_EQ(count_lines(query), kLineCount);
}

TEST_F(MixedReleaseTest, UpgradedReplicaDoesNotStandInForOldOnes) {
  set_format_version(1);
  downgrade_node(0);
  downgrade_node(1);
  cluster.get_node(2).flow_control.health.record_refusal(ShardId(0), NodeId(0), ReplicaUse::kQuery);
  cluster.get_node(2).flow_control.health.record_refusal(ShardId(0), NodeId(1), ReplicaUse::kQuery);
  EXPECT_EQ(count_lines("{} | logfmt"), 0);
}

}  // namespace
}  // namespace wintrail
