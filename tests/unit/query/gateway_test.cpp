#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "part/service_alias.h"
#include "query/series_key.h"
#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

// A regular expression without a literal, so that every message is read.
const LogScan kExpensiveScan{.query = R"({} |~ `\d{9}`)", .limit = 10};

void insert_lines(TestCluster& cluster, int batch_count, int row_count) {
  for (int batch = 0; batch < batch_count; ++batch) {
    std::vector<TestRow> rows;
    rows.reserve(row_count);
    for (int index = 0; index < row_count; ++index) {
      rows.push_back({index,
                      fmt::format("service-{}", index % 8),
                      "info",
                      std::string(100, 'x'),
                      {{"id", std::to_string(index)}}});
    }
    cluster.insert_rows(std::move(rows));
  }
}

Result<LogResult> query_all_lines(TestCluster& cluster, ReadOptions options = {}) {
  return cluster.run_query(cluster.get_gateway().query_logs({.query = "{}", .limit = 1000}, std::move(options)));
}

class GatewayTest : public testing::Test {
 protected:
  GatewayTest() { insert_lines(cluster, 6, 16); }

  Duration get_elapsed_time() const { return cluster.clock.get_time() - start_time; }

  TestCluster cluster;
  TimePoint start_time = cluster.clock.get_time();
};

TEST_F(GatewayTest, ServiceSelectorReadsOneGroup) {
  const auto result =
      cluster.run_query(cluster.get_gateway().query_logs({.query = R"({service="service-1"})", .limit = 99}, {}));
  EXPECT_EQ(result->lines.size(), 12);
  EXPECT_EQ(result->coverage.positions.size(), 2);
}

TEST_F(GatewayTest, ReportsAShardAsFailedOnlyWhileNoReplicaAnswers) {
  const auto count_failed_shards = [&] {
    const RecentRequests requests = cluster.get_gateway().get_outcomes().list_recent_requests(cluster.clock.get_time());
    return std::ranges::count_if(requests.outcomes, [](const auto& pair) { return pair.second.error.has_value(); });
  };
  cluster.freeze_node(0);
  ASSERT_TRUE(query_all_lines(cluster));
  EXPECT_EQ(count_failed_shards(), 0);
  cluster.freeze_node(1);
  cluster.get_node(2).refusal = ErrorCode::kReplicaBehind;
  ASSERT_FALSE(query_all_lines(cluster));
  EXPECT_GT(count_failed_shards(), 0);
  cluster.get_node(2).refusal.reset();
  ASSERT_TRUE(query_all_lines(cluster));
  EXPECT_EQ(count_failed_shards(), 0);
}

TEST_F(GatewayTest, FrozenReplicaCostsLessThan50Milliseconds) {
  cluster.freeze_node(0);
  EXPECT_EQ(query_all_lines(cluster)->lines.size(), 96);
  EXPECT_LT(get_elapsed_time(), 50ms);
  // The next query avoids the frozen node.
  const uint64_t hedge_count = cluster.get_gateway_statistics().hedged_request_count;
  EXPECT_EQ(query_all_lines(cluster)->lines.size(), 96);
  EXPECT_EQ(cluster.get_gateway_statistics().hedged_request_count, hedge_count);
}

TEST_F(GatewayTest, ScanRunsDuringTheFreshnessCheckAndIsRepeatedIfThatFindsMoreLines) {
  TestNode& node = cluster.get_node(0);
  node.probe_delay = 1s;
  TaskGroup<Result<LogResult>> client(cluster.clock);
  for (const size_t added_count : {0, 1}) {
    node.runtime.set_work_delays({.max_delay = 100ms});
    const uint64_t row_count = node.context.statistics.scanned_row_count;
    start_time = cluster.clock.get_time();
    client.spawn_task(node.gateway.query_logs({.query = fmt::format("{{}} != `y{}`", added_count), .limit = 1000},
                                              {.is_local = true}));
    cluster.clock.run_for(900ms);
    EXPECT_GT(node.context.statistics.scanned_row_count, row_count);
    if (added_count > 0) cluster.insert_rows({{1, "service-1", "info", "text"}});
    EXPECT_EQ(cluster.clock.run_task(client.wait_for_result()).value()->lines.size(), 96 + added_count);
    EXPECT_EQ(get_elapsed_time() < 1005ms, added_count == 0);
  }
}

TEST_F(GatewayTest, CountStaysWithItsCachedResultAfterOneMissedReply) {
  cluster.get_node(2).flow_control.health.record_missed_reply(NodeId(0));
  ASSERT_TRUE(cluster.run_query(cluster.get_gateway().query_metric({"sum(count_over_time({}[1s]))", 1, 1}, {})));
  EXPECT_EQ(cluster.get_node(0).context.statistics.shard_query_count, TestCluster::kShardCount);
}

TEST_F(GatewayTest, RebuildingNodeIsAskedLastForAWhile) {
  cluster.get_node(0).refusal = ErrorCode::kReplicaLost;
  EXPECT_EQ(query_all_lines(cluster)->lines.size(), 96);
  const uint64_t failover_count = cluster.get_gateway_statistics().failover_count;
  EXPECT_GT(failover_count, 0);
  EXPECT_EQ(query_all_lines(cluster)->lines.size(), 96);
  EXPECT_EQ(cluster.get_gateway_statistics().failover_count, failover_count);
}

TEST_F(GatewayTest, ExpensiveQueryIsNotHedged) {
  insert_lines(cluster, 4, 30'000);
  cluster.get_node(0).runtime.set_work_delays({.max_delay = 100ms});
  EXPECT_TRUE(cluster.run_query(cluster.get_gateway().query_logs(kExpensiveScan, {}))->lines.empty());
  EXPECT_GT(get_elapsed_time(), 100ms);
  EXPECT_EQ(cluster.get_gateway_statistics().hedged_request_count, 0);
}

TEST_F(GatewayTest, StarvedReplicaIsOvertakenAndThenAvoided) {
  insert_lines(cluster, 4, 30'000);
  cluster.get_node(0).runtime.set_work_delays({.max_delay = 1s});
  EXPECT_TRUE(cluster.run_query(cluster.get_gateway().query_logs(kExpensiveScan, {}))->lines.empty());
  EXPECT_LT(get_elapsed_time(), 1s);
  const uint64_t hedge_count = cluster.get_gateway_statistics().hedged_request_count;
  EXPECT_GT(hedge_count, 0);
  EXPECT_TRUE(cluster.run_query(cluster.get_gateway().query_logs(kExpensiveScan, {})));
  EXPECT_EQ(cluster.get_gateway_statistics().hedged_request_count, hedge_count);
}

TEST_F(GatewayTest, StalledReplicaIsHedged) {
  cluster.get_node(0).runtime.set_work_delays({.stall_probability = 1, .max_stall = 1000h});
  EXPECT_EQ(query_all_lines(cluster)->lines.size(), 96);
}

TEST_F(GatewayTest, CancellationStopsTheScan) {
  insert_lines(cluster, 8, 30'000);
  cluster.get_node(0).runtime.set_work_delays({.max_delay = 100ms});
  {
    TaskGroup<Result<LogResult>> client(cluster.clock);
    client.spawn_task(cluster.get_gateway().query_logs(kExpensiveScan, {}));
    cluster.clock.run_for(5ms);
  }
  cluster.clock.run_for(1min);
  EXPECT_EQ(cluster.get_node(0).context.statistics.scanned_row_count, 0);
  EXPECT_EQ(cluster.get_gateway_statistics().cancelled_query_count, 1);
  EXPECT_EQ(cluster.get_gateway_statistics().running_query_count, 0);
}

TEST_F(GatewayTest, CorruptPartIsReportedAndAnotherReplicaAnswers) {
  TestNode& node = cluster.get_node(0);
  node.file_system.truncate_file("parts/1", 10);
  EXPECT_EQ(query_all_lines(cluster)->lines.size(), 96);
  EXPECT_THAT(node.suspect_parts, testing::ElementsAre(PartId(1)));
}

TEST_F(GatewayTest, UnavailableShardFailsTheQueryUnlessPartialAnswersAreAllowed) {
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index)
    cluster.get_node(index).file_system.remove_path("parts/1");
  EXPECT_EQ(query_all_lines(cluster).get_error().code, ErrorCode::kDataUnavailable);
  const LogResult partial = *query_all_lines(cluster, {.allows_partial = true});
  ASSERT_EQ(partial.coverage.missing_shards.size(), 1);
  EXPECT_FALSE(partial.coverage.positions.contains(partial.coverage.missing_shards[0]));
  EXPECT_LT(partial.lines.size(), 96);
}

TEST_F(GatewayTest, ReplicasThatAreBrieflyBehindAreRiddenOut) {
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index)
    cluster.get_node(index).refusal = ErrorCode::kReplicaBehind;
  cluster.clock.schedule_timer(start_time + 2s, [&] { cluster.get_node(1).refusal.reset(); });
  EXPECT_EQ(query_all_lines(cluster)->lines.size(), 96);
}

TEST_F(GatewayTest, FuturePositionIsRefusedWithinASecond) {
  const ReadOptions options{
      .min_positions = {{ShardId(1), Position(99)}}, .allows_stale = true, .allows_partial = true};
  EXPECT_EQ(query_all_lines(cluster, options).get_error().code, ErrorCode::kReplicaBehind);
  EXPECT_LT(get_elapsed_time(), 1s);
}

TEST_F(GatewayTest, LocalQueryDoesNotFailOver) {
  cluster.get_node(2).refusal = ErrorCode::kReplicaLost;
  EXPECT_EQ(query_all_lines(cluster, {.shard = ShardId(0), .is_local = true}).get_error().code,
            ErrorCode::kReplicaLost);
  EXPECT_EQ(query_all_lines(cluster, {.shard = ShardId(0)})->coverage.positions.size(), 1);
  EXPECT_EQ(query_all_lines(cluster, {.shard = ShardId(4)}).get_error().code, ErrorCode::kBadRequest);
}

TEST_F(GatewayTest, TailWakesForANewBlock) {
  TailRequest request{.query = "{}", .history_limit = 5, .wait = 30s};
  const TailResult history = *cluster.run_query(cluster.get_gateway().tail_logs(request));
  EXPECT_EQ(history.lines.size(), 5);
  request.cursor = history.cursor;
  cluster.clock.schedule_timer(start_time + 3s, [&] { insert_lines(cluster, 1, 1); });
  EXPECT_EQ(cluster.run_query(cluster.get_gateway().tail_logs(request))->lines.size(), 1);
  EXPECT_LT(get_elapsed_time(), 3300ms);
}

TEST_F(GatewayTest, TenantsShareTheTailLimit) {
  cluster.get_node(2).context.options.max_concurrent_tails = 4;
  TailRequest request{.query = "{}", .wait = 30s};
  request.cursor = cluster.run_query(cluster.get_gateway().tail_logs(request))->cursor;
  std::map<std::string, TaskGroup<Result<TailResult>>> clients;
  for (const char* tenant : {"a", "b"}) {
    request.tenant = tenant;
    auto& polls = clients.try_emplace(tenant, cluster.clock).first->second;
    for (int index = 0; index < 5; ++index) polls.spawn_task(cluster.get_gateway().tail_logs(request));
    EXPECT_EQ(cluster.get_gateway_statistics().running_tail_count, 4);
  }
  for (auto& [tenant, polls] : clients) {
    int answer_count = 0;
    while (const auto result = cluster.clock.run_task(polls.wait_for_result())) answer_count += *result ? 1 : 0;
    EXPECT_EQ(answer_count, 2) << tenant;
  }
  EXPECT_EQ(cluster.get_gateway_statistics().running_tail_count, 0);
}

TEST_F(GatewayTest, CompilationAndReplacementsNeedAWorker) {
  cluster.get_node(2).runtime.set_work_delays({.stall_probability = 1, .max_stall = 1000h});
  // None of these reaches a shard.
  TaskGroup<Result<LogResult>> logs(cluster.clock);
  logs.spawn_task(cluster.get_gateway().query_logs({.query = R"({} | regexp "\x28?P<name>")", .limit = 1}, {}));
  TaskGroup<Result<MetricResult>> metrics(cluster.clock);
  metrics.spawn_task(cluster.get_gateway().query_metric({R"(label_replace(vector(1), "a", "b", "", ""))"}, {}));
  EXPECT_FALSE(cluster.clock.run_task(logs.wait_for_result(start_time + 1s)));
  EXPECT_FALSE(cluster.clock.run_task(metrics.wait_for_result(start_time + 2s)));
}

TEST_F(GatewayTest, GatewayWithAnOldMapFindsTheLinesOfNewShards) {
  const MetricRequest count{R"(sum(count_over_time({service="service-1"}[1h])))", 1000, 1000};
  cluster.change_routing({.shard_count = 12, .shards_per_group = 1});
  insert_lines(cluster, 1, 16);
  EXPECT_EQ(query_all_lines(cluster)->lines.size(), 112);
  cluster.change_routing({.spreads = {{compute_checksum("service-1"), ShardId(4), 8}}});
  insert_lines(cluster, 10, 16);
  EXPECT_EQ(cluster.run_query(cluster.get_gateway().query_metric(count, {}))->series[0].samples[0].value, 34);
}

TEST_F(GatewayTest, QueryButNoTailSkipsFormerShardsWhoseLinesPrecedeItsRange) {
  const uint64_t service_hash = compute_checksum("moved");
  cluster.change_routing({.spreads = {{service_hash, ShardId(0), 4}}});
  for (int index = 0; index < 20; ++index) cluster.insert_rows({{5000, "moved", "", "old"}});
  cluster.change_routing({.spreads = {{service_hash, ShardId(1), 1}}});
  cluster.insert_rows({{6000, "moved", "", "new"}});
  const auto count_lines_and_shards = [&](int64_t min_ns) {
    const LogScan scan{.query = R"({service="moved"})", .time_range = {.min_ns = min_ns}, .limit = 100};
    const LogResult result = *cluster.run_query(cluster.get_gateway().query_logs(scan, {}));
    return std::pair(result.lines.size(), result.coverage.positions.size());
  };
  EXPECT_THAT(count_lines_and_shards(5001), testing::Pair(1, 4));
  EXPECT_THAT(count_lines_and_shards(5001), testing::Pair(1, 1));
  EXPECT_THAT(count_lines_and_shards(5000), testing::Pair(21, 4));
  std::shared_ptr<const ClusterMap>& map = cluster.get_node(TestCluster::kNodeCount - 1).map;
  ClusterMap restored_map = *map;
  restored_map.epoch = map->epoch + 1;
  map = std::make_shared<const ClusterMap>(restored_map);
  EXPECT_THAT(count_lines_and_shards(5001), testing::Pair(1, 4));

  TailRequest request{.query = R"({service="moved"})", .history_limit = 100, .history_start_ns = 5001};
  request.cursor = cluster.run_query(cluster.get_gateway().tail_logs(request))->cursor;
  EXPECT_TRUE(cluster.run_query(cluster.get_gateway().tail_logs(request))->lines.empty());
}

TEST_F(GatewayTest, RepeatedQueryFindsTheAliasesOfOldAndNewParts) {
  const LogScan scan{.query = R"({service="alias"})", .limit = 100, .dialect = logql::Dialect::kLoki};
  for (size_t count = 1; count <= 10; ++count) {
    const std::string service = fmt::format("stored-{}", count);
    const std::string alias_key = make_alias_key("", "alias", service);
    cluster.insert_rows({{9000, service, "", "m", {{std::string(kStreamLabelPrefix) + "service", "alias"}}},
                         {.timestamp_ns = kAliasTimestampNs, .service = alias_key, .routing_key = service}});
    if (count % 3 == 0) cluster.merge_random_parts();
    EXPECT_EQ(cluster.run_query(cluster.get_gateway().query_logs(scan, {}))->lines.size(), count);
  }
}

TEST_F(GatewayTest, UnknownShardIsAClientErrorOnlyOnceTheMapIsKnownToBeCurrent) {
  cluster.change_routing({.shard_count = 8, .shards_per_group = 2});
  const ReadOptions added_shard{.min_positions = {{ShardId(7), Position(0)}}};
  TestNode& gateway_node = cluster.get_node(TestCluster::kNodeCount - 1);
  gateway_node.has_store_quorum = false;
  EXPECT_EQ(query_all_lines(cluster, added_shard).get_error().code, ErrorCode::kReplicaBehind);
  gateway_node.has_store_quorum = true;
  EXPECT_TRUE(query_all_lines(cluster, added_shard));
  EXPECT_EQ(query_all_lines(cluster, {.min_positions = {{ShardId(8), Position(0)}}}).get_error().code,
            ErrorCode::kBadRequest);
}

TEST_F(GatewayTest, RefusesTheRoutingOfAnEarlierLineageWhileTheStoreLacksTheGiveUp) {
  cluster.change_routing({.shard_count = 8, .shards_per_group = 2});
  ASSERT_TRUE(query_all_lines(cluster));
  TestNode& gateway_node = cluster.get_node(TestCluster::kNodeCount - 1);
  ClusterMap map = *gateway_node.map;
  map.lineage.kept_ids = {GiveUpId(1)};
  gateway_node.map = std::make_shared<const ClusterMap>(std::move(map));
  gateway_node.context.is_store_behind = [] { return false; };
  EXPECT_TRUE(query_all_lines(cluster));
  gateway_node.context.is_store_behind = [] { return true; };
  const auto result = query_all_lines(cluster);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.get_error().code, ErrorCode::kLogDiverged);
}

TEST_F(GatewayTest, TailContinuesAcrossRoutingChangesAtAnyGateway) {
  TailRequest request{.query = R"({service=~"service-1|service-2"})"};
  request.cursor = cluster.run_query(cluster.get_gateway().tail_logs(request))->cursor;
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
    insert_lines(cluster, 1, 16);
    cluster.change_routing({.shard_count = 8U << index, .shards_per_group = 2});
    insert_lines(cluster, 2, 16);
    const TailResult result = *cluster.run_query(cluster.get_node(index).gateway.tail_logs(request));
    EXPECT_EQ(result.lines.size(), 12);
    request.cursor = result.cursor;
  }
}

TEST_F(GatewayTest, RepeatedCountDecodesOnlyNewGranules) {
  const auto count_lines = [&] {
    const MetricRequest request{"sum(count_over_time({} |= `xx` [1h]))", 1000, 1000};
    return cluster.run_query(cluster.get_gateway().query_metric(request, {}))->series[0].samples[0].value;
  };
  EXPECT_EQ(count_lines(), 96);
  insert_lines(cluster, 1, 4);
  EXPECT_EQ(count_lines(), 100);
  EXPECT_EQ(cluster.get_node(0).context.statistics.scanned_row_count, 100);
}

TEST_F(GatewayTest, ProvenanceRenamesStoredFieldsOfTheSameName) {
  cluster.insert_rows({{1000, "a", "", "m", {{"_shard", "x"}, {"_block\xffid", "y"}, {"_block\xffname", "z"}}}});
  const LogScan scan{.query = "{}", .limit = 1, .format = LineFormat::kNativeWithProvenance};
  const LogResult result = *cluster.run_query(cluster.get_gateway().query_logs(scan, {}));
  EXPECT_THAT(std::string(result.lines.at(0).text.get_view()),
              HasSubstr(R"("m","_shard_extracted":"x","_block_extracted":{"id":"y","name":"z"},"_shard":)"));
}

TEST_F(GatewayTest, PartFilesStayOpenOnlyWhileQueriesUseThem) {
  // No result of a forward scan is cached.
  const auto count_lines = [&] {
    return cluster.run_query(cluster.get_gateway().query_logs({.query = "{}", .is_forward = true, .limit = 1000}, {}))
        ->lines.size();
  };
  ASSERT_EQ(count_lines(), 96);
  TestNode& node = cluster.get_node(0);
  node.file_system.remove_path("parts/1");
  EXPECT_EQ(count_lines(), 96);
  EXPECT_THAT(node.suspect_parts, testing::IsEmpty());
  cluster.clock.run_for(5s);
  EXPECT_EQ(count_lines(), 96);
  EXPECT_THAT(node.suspect_parts, testing::ElementsAre(PartId(1)));
}

class OverloadTest : public GatewayTest {
 protected:
  void start_queries(const std::string& query, int count) {
    for (; count > 0; --count) {
      clients.spawn_task(cluster.get_gateway().query_logs({.query = query, .limit = 1}, {}));
    }
  }

  // Waits for every started query.
  int count_answers() {
    int answer_count = 0;
    while (const auto result = cluster.clock.run_task(clients.wait_for_result())) {
      EXPECT_TRUE(*result || result->get_error().code == ErrorCode::kOverloaded);
      answer_count += *result ? 1 : 0;
    }
    return answer_count;
  }

  const std::string service_query = R"({service="service-1"})";
  TaskGroup<Result<LogResult>> clients{cluster.clock};
};

TEST_F(OverloadTest, ScanThatGetsNoCpuIsRefusedBeforeTheTimeLimit) {
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
    cluster.get_node(index).runtime.set_work_delays({.stall_probability = 1, .max_stall = 1000h});
  }
  const auto result = cluster.run_query(cluster.get_gateway().query_logs({.query = service_query, .limit = 1}, {}));
  EXPECT_EQ(result.get_error().code, ErrorCode::kOverloaded);
}

TEST_F(OverloadTest, QueryThatLosesItsTimeAfterARefusalIsNotBlamedForTheTimeLimit) {
  for (const uint32_t index : {0, 1}) cluster.get_node(index).refusal = ErrorCode::kOverloaded;
  cluster.get_network().set_interceptor([](const NetworkMessage& message) {
    return message.type == MessageType::kShardQuery && message.is_reply && !message.error ? 1h : 0h;
  });
  const auto result = cluster.run_query(cluster.get_gateway().query_logs({.query = service_query, .limit = 1}, {}));
  cluster.get_network().set_interceptor({});
  EXPECT_EQ(result.get_error().code, ErrorCode::kOverloaded);
}

// When every machine's replies come late, the gateway itself is slow, and a hedge would only add to its load.
TEST_F(OverloadTest, SlowGatewayHedgesLater) {
  MachineHealth& health = cluster.get_node(2).flow_control.health;
  for (uint32_t index = 0; index < 600; ++index) health.record_round_trip(NodeId(index % 3), index < 3 ? 1ms : 100ms);
  cluster.get_node(0).runtime.halt_process();
  start_queries(service_query, 1);
  cluster.clock.run_for(400ms);
  EXPECT_EQ(cluster.get_gateway_statistics().hedged_request_count, 0);
  EXPECT_EQ(count_answers(), 1);
}

TEST_F(OverloadTest, ProgressMessagesDoNotGrowWithTheWaitingQueries) {
  for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
    cluster.get_node(index).runtime.set_work_delays({.stall_probability = 1, .max_stall = 1000h});
  }
  int probe_count = 0;
  cluster.get_network().set_interceptor([&](const NetworkMessage& message) {
    if (message.type == MessageType::kShardProgress && !message.is_reply) ++probe_count;
    return 0s;
  });
  start_queries(service_query, 200);
  cluster.clock.run_for(1500ms);
  cluster.get_network().set_interceptor({});
  EXPECT_THAT(probe_count, testing::AllOf(testing::Gt(0), testing::Le(20 * TestCluster::kNodeCount)));
}

TEST_F(OverloadTest, IdenticalConcurrentQueriesScanOnce) {
  constexpr size_t kRowCount = 240'000;
  cluster.insert_rows(std::vector<TestRow>(kRowCount, {0, "service-1", "info", std::string(100, 'x')}));
  for (const uint32_t index : {0, 1, 2}) cluster.get_node(index).runtime.set_work_delays({.long_query_delay = 100ms});
  start_queries(service_query + " | logfmt --strict | absent = `1`", 12);
  EXPECT_EQ(count_answers(), 12);
  uint64_t row_count = 0;
  for (const uint32_t index : {0, 1, 2}) row_count += cluster.get_node(index).context.statistics.scanned_row_count;
  EXPECT_THAT(row_count, testing::AllOf(testing::Ge(kRowCount), testing::Lt(4 * kRowCount)));
}

TEST_F(OverloadTest, IdenticalQueriesThatWaitForEachOtherAreRefusedBeforeTheTimeLimit) {
  cluster.insert_rows(std::vector<TestRow>(240'000, {0, "service-1", "info", std::string(100, 'x')}));
  TestNode& node = cluster.get_node(0);
  node.runtime.set_work_delays({.long_query_delay = 1h});
  const std::string query = service_query + " | logfmt --strict | absent = `1`";
  for (int index = 0; index < 12; ++index) {
    clients.spawn_task(node.gateway.query_logs({.query = query, .limit = 1}, {.is_local = true}));
  }
  EXPECT_EQ(count_answers(), 0);
}

// Requests overtake each other in the queue, so one may start after another has cached a newer snapshot's counts.
TEST_F(OverloadTest, OvertakenRequestDoesNotCountEverythingAgain) {
  constexpr size_t kRowCount = 20'000;
  std::vector<TestRow> rows(kRowCount, {1, "service-1", "info", "text"});
  for (size_t index = 0; index < kRowCount; ++index) rows[index].fields = {{"host", std::to_string(index % 50)}};
  cluster.insert_rows(std::move(rows));
  TestNode& node = cluster.get_node(0);
  const MetricRequest request{"sum by (host) (count_over_time({service=`service-1`}[1ms]))", 1'000'000, 1'000'000};
  ASSERT_TRUE(cluster.run_query(node.gateway.query_metric(request, {.is_local = true})));
  const uint64_t old_row_count = node.context.statistics.scanned_row_count;
  node.runtime.set_work_delays({.stall_probability = 0.5, .max_stall = 100ms});
  TaskGroup<Result<MetricResult>> queries(cluster.clock);
  for (int index = 0; index < 20; ++index) {
    queries.spawn_task(node.gateway.query_metric(request, {.is_local = true}));
    cluster.clock.run_for(index % 2 == 0 ? 20ms : 1s);
    if (index % 2 == 0) cluster.insert_rows({{2, "service-1", "info", "text"}});
  }
  while (const auto result = cluster.clock.run_task(queries.wait_for_result())) EXPECT_TRUE(*result);
  EXPECT_LT(node.context.statistics.scanned_row_count - old_row_count, kRowCount);
}

TEST_F(OverloadTest, FewQueriesAreHedgedWhileTwoReplicasAreBehind) {
  for (const uint32_t index : {0, 1}) cluster.get_node(index).refusal = ErrorCode::kReplicaBehind;
  start_queries(service_query, 500);
  EXPECT_EQ(count_answers(), 500);
  EXPECT_THAT(cluster.get_gateway_statistics().hedged_request_count, testing::AllOf(testing::Gt(0), testing::Le(200)));
}

TEST_F(OverloadTest, FewQueriesAreHedgedWhileEveryMachineAnswersLate) {
  cluster.get_network().set_interceptor([](const NetworkMessage& message) { return message.is_reply ? 300ms : 0ms; });
  for (int step = 0; step < 100; ++step) {
    start_queries(service_query, 5);
    cluster.clock.run_for(20ms);
  }
  EXPECT_EQ(count_answers(), 500);
  cluster.get_network().set_interceptor({});
  EXPECT_LE(cluster.get_gateway_statistics().hedged_request_count, 200);
}

TEST_F(OverloadTest, ScansThatWaitForCpuFailNoCheapQuery) {
  for (int block = 0; block < 4; ++block) {
    cluster.insert_rows(std::vector<TestRow>(60'000, {0, "service-1", "info", std::string(100, 'x')}));
  }
  TestNode& node = cluster.get_node(0);
  node.runtime.set_work_delays({.long_query_delay = 1h});
  for (int index = 0; index < 32; ++index) {
    const std::string query = fmt::format("{} | logfmt --strict | absent = `{}`", service_query, index);
    clients.spawn_task(node.gateway.query_logs({.query = query, .limit = 1}, {.is_local = true}));
  }
  cluster.clock.run_for(10s);
  EXPECT_EQ(node.server.get_parked_query_count(), 32);
  start_time = cluster.clock.get_time();
  EXPECT_TRUE(cluster.run_query(
      node.gateway.query_logs({.query = R"({service="service-2"})", .limit = 1}, {.is_local = true})));
  EXPECT_LT(get_elapsed_time(), 100ms);
  node.runtime.set_work_delays({});
  EXPECT_EQ(count_answers(), 32);
}

TEST(LimitTest, LargePageTakesSeveralReplies) {
  constexpr int kRowCount = 900;
  TestCluster cluster;
  std::vector<TestRow> rows;
  rows.reserve(kRowCount);
  // The sample of the newest lines underestimates the rest.
  for (int index = 0; index < kRowCount; ++index) {
    rows.push_back({index, "api", "info", std::string(index < 800 ? 50'000 : 30'000, 'x')});
  }
  cluster.insert_rows(std::move(rows));
  const LogResult page = *cluster.run_query(cluster.get_gateway().query_logs({.query = "{}", .limit = 5000}, {}));
  ASSERT_EQ(page.lines.size(), kRowCount);
  for (int index = 0; index < kRowCount; ++index) {
    ASSERT_EQ(page.lines[index].key.timestamp_ns, kRowCount - 1 - index);
    ASSERT_GT(page.lines[index].text.size(), 30'000);
  }
  // After the first round, the remaining 42 MB take one reply for each QueryOptions::page_bytes.
  EXPECT_EQ(cluster.get_node(0).context.statistics.shard_query_count, TestCluster::kShardCount + 11);
}

TEST(LimitTest, LaterPageOutwaitsAnOverload) {
  TestCluster cluster;
  cluster.insert_rows(std::vector<TestRow>(300, {0, "api", "info", std::string(50'000, 'x')}));
  const std::unique_ptr<LogQuery> query = cluster.get_gateway().start_log_query({.query = "{}", .limit = 5000}, {});
  ASSERT_TRUE(cluster.run_query(query->read_page()));
  ASSERT_FALSE(query->is_finished());
  const auto set_refusal = [&](std::optional<ErrorCode> code) {
    for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) cluster.get_node(index).refusal = code;
  };
  set_refusal(ErrorCode::kOverloaded);
  cluster.clock.schedule_timer(cluster.clock.get_time() + 10s, [&] { set_refusal(std::nullopt); });
  EXPECT_TRUE(cluster.run_query(query->read_page()));
}

TEST(LimitTest, LaterPagesRetryWithABackoff) {
  constexpr uint64_t kQueryCount = 20;
  TestCluster cluster(1, {.page_bytes = 100'000});
  cluster.insert_rows(std::vector<TestRow>(300, {0, "api", "info", std::string(5'000, 'x')}));
  std::vector<std::unique_ptr<LogQuery>> queries;
  while (queries.size() < kQueryCount) {
    queries.push_back(cluster.get_gateway().start_log_query({.query = "{}", .limit = 500}, {}));
    ASSERT_TRUE(cluster.run_query(queries.back()->read_page()));
  }
  for (const uint32_t index : {0, 1, 2}) cluster.get_node(index).refusal = ErrorCode::kOverloaded;
  TaskGroup<Result<std::vector<ResultLine>>> pages(cluster.clock);
  for (const auto& query : queries) pages.spawn_task(query->read_page());
  cluster.clock.run_for(20s);
  EXPECT_THAT(cluster.get_gateway_statistics().failover_count,
              testing::AllOf(testing::Gt(kQueryCount), testing::Lt(300)));
}

TEST(LimitTest, EachLimitIsNamed) {
  const auto run_with = [](const QueryOptions& options, const std::string& query, Duration step = 1s) {
    TestCluster cluster(1, options);
    insert_lines(cluster, 1, 5000);
    const Error error =
        cluster.run_query(cluster.get_gateway().query_metric({query, 0, 1'000'000'000, step}, {})).get_error();
    cluster.clock.run_for(1s);
    for (uint32_t index = 0; index < TestCluster::kNodeCount; ++index) {
      EXPECT_EQ(*cluster.get_node(index).context.memory_total, 0);
    }
    return fmt::format("{}: {}", get_error_name(error.code), error.message);
  };
  const std::string query = "sum by (id) (count_over_time({}[1h]))";
  EXPECT_THAT(run_with({.max_series_count = 100}, query),
              HasSubstr("limit_exceeded: the answer has more than the limit of 100 series"));
  EXPECT_THAT(run_with({.max_query_memory_bytes = 100'000}, query), HasSubstr("limit_exceeded: the query needs more"));
  EXPECT_THAT(run_with({.max_total_memory_bytes = 1}, query), HasSubstr("overloaded"));
  EXPECT_THAT(run_with({.timeout = 10us}, query), HasSubstr("limit_exceeded: the query reached the time limit"));
  EXPECT_THAT(run_with({.max_concurrent_queries = 0}, query), HasSubstr("overloaded"));
  EXPECT_THAT(run_with({}, query, 1us), HasSubstr("limit_exceeded: the time range has 1000000 steps"));
}

}  // namespace
}  // namespace wintrail
