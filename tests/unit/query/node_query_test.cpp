// Queries whose requests for one node share a message.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace wintrail {
namespace {

constexpr size_t kServiceCount = 20;
constexpr size_t kBatchCount = 10;

class NodeQueryTest : public testing::Test {
 protected:
  NodeQueryTest() {
    cluster.get_node(TestCluster::kNodeCount - 1).context.min_shared_request_count = 2;
    for (size_t batch = 0; batch < kBatchCount; ++batch) insert_batch();
    cluster.get_network().set_interceptor([this](const NetworkMessage& message) {
      request_counts[message.type] += message.is_reply ? 0 : 1;
      return 0s;
    });
  }
  ~NodeQueryTest() override { cluster.get_network().set_interceptor({}); }

  void insert_batch() {
    std::vector<TestRow> rows;
    for (size_t service = 0; service < kServiceCount; ++service) {
      const auto number = static_cast<int64_t>(cluster.get_rows().size() + service);
      rows.push_back({number, fmt::format("service-{}", service), "info", fmt::format("order abcdef{:010x}", number)});
    }
    cluster.insert_rows(std::move(rows));
  }

  size_t count_lines(std::string query, ReadOptions options = {}) {
    request_counts.clear();
    const auto result =
        cluster.run_query(cluster.get_gateway().query_logs({.query = std::move(query), .limit = 400}, options));
    EXPECT_TRUE(result) << result.get_error().message;
    return result ? result->lines.size() : SIZE_MAX;
  }

  TestCluster cluster{1, {.max_open_part_count = 1}};
  std::map<MessageType, size_t> request_counts;
};

TEST_F(NodeQueryTest, CheapQueryOfAllShardsTakesOneRequestAndSeesEachInsert) {
  for (size_t batch_count = kBatchCount; batch_count < kBatchCount + 2; ++batch_count, insert_batch()) {
    // The repetition is answered from the cache of replies.
    for (int repetition = 0; repetition < 2; ++repetition) {
      EXPECT_EQ(count_lines(R"({service=~"service-1.?"})"), 11 * batch_count);
      EXPECT_EQ(request_counts[NodeQueryRequest::kType], 1);
      EXPECT_EQ(request_counts[MessageType::kShardQuery], 0);
    }
  }
}

TEST_F(NodeQueryTest, ShardsWithoutAFreshSnapshotFailOver) {
  cluster.get_node(0).refusal = ErrorCode::kReplicaLost;
  EXPECT_EQ(count_lines("{}"), kServiceCount * kBatchCount);
  EXPECT_EQ(cluster.get_node(1).context.statistics.shard_query_count, TestCluster::kShardCount);
}

TEST_F(NodeQueryTest, FrozenNodeDelaysTheAnswerByUnderASecond) {
  cluster.freeze_node(0);
  const TimePoint start_time = cluster.clock.get_time();
  EXPECT_EQ(count_lines("{}"), kServiceCount * kBatchCount);
  EXPECT_LT(cluster.clock.get_time() - start_time, 1s);
}

TEST_F(NodeQueryTest, NodeOfThePreviousReleaseGetsSingleRequests) {
  cluster.get_node(0).network->set_handler(NodeQueryRequest::kType,
                                           [](NodeId, SharedBytes) -> Task<Result<ByteSegments>> {
                                             co_return Error{ErrorCode::kUnsupported, "the node has no handler"};
                                           });
  EXPECT_EQ(count_lines("{}"), kServiceCount * kBatchCount);
  EXPECT_EQ(cluster.get_node(0).context.statistics.shard_query_count, TestCluster::kShardCount);
}

TEST_F(NodeQueryTest, DamagedPartIsReportedAndOnlyItsShardFailsOver) {
  TestNode& node = cluster.get_node(0);
  const VisiblePart& damaged = node.snapshots[0].parts.at(0);
  node.file_system.remove_path(damaged.file->path);
  EXPECT_EQ(count_lines("{}"), kServiceCount * kBatchCount);
  EXPECT_EQ(node.suspect_parts, std::vector{damaged.part.id});
  EXPECT_EQ(cluster.get_node(1).context.statistics.shard_query_count, 1);
}

TEST_F(NodeQueryTest, RequestWithADemandedPositionIsSentByItself) {
  const Position position = cluster.get_node(0).snapshots[0].position;
  EXPECT_EQ(count_lines("{}", {.min_positions = {{ShardId(0), position}}}), kServiceCount * kBatchCount);
  EXPECT_EQ(request_counts[NodeQueryRequest::kType], 1);
  EXPECT_EQ(request_counts[MessageType::kShardQuery], 1);
}

TEST_F(NodeQueryTest, QueryWithALeaseSharesItsFirstRequests) {
  const auto result = cluster.run_query(cluster.get_gateway().query_logs({.query = "{}", .limit = 10'000}, {}));
  ASSERT_TRUE(result);
  EXPECT_EQ(result->lines.size(), kServiceCount * kBatchCount);
  EXPECT_EQ(request_counts[NodeQueryRequest::kType], 1);
  EXPECT_EQ(request_counts[MessageType::kShardQuery], 0);
}

TEST_F(NodeQueryTest, IdLookupOpensNoPartThatAnEarlierOneHasRead) {
  EXPECT_EQ(count_lines(R"({} |= "abcdef0000000007")"), 1);
  TestNode& node = cluster.get_node(0);
  for (const Snapshot& snapshot : node.snapshots) {
    for (const VisiblePart& visible : snapshot.parts) node.file_system.remove_path(visible.file->path);
  }
  EXPECT_EQ(count_lines(R"({} |= "abcdef9999999999")"), 0);
  EXPECT_TRUE(node.suspect_parts.empty());
}

}  // namespace
}  // namespace wintrail
