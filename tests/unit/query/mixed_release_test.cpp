#include <gtest/gtest.h>

#include "part/service_alias.h"
#include "query/metric/metric_plan.h"
#include "support/known_bug.h"
#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

Task<Result<ShardProgressReply>> report_version_1_progress() { co_return ShardProgressReply{}; }

// Matches no line, so that an answer tells which release gave it.
Task<Result<ShardQueryReply>> report_no_lines(bool is_log_scan) {
  co_return ShardQueryReply{
      .results = {SharedBytes(is_log_scan ? encode_value(LogScanResult{}) : encode_value(CountScanResult{}))}};
}

Task<Result<ShardQueryReply>> return_reply(ShardQueryReply reply) { co_return reply; }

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
    serve_requests<ShardQueryRequest>(
        network, [](NodeId, const auto& request) { return report_no_lines(request.log_scan.has_value()); });
  }

  size_t count_lines(const std::string& query) {
    return cluster.run_query(cluster.get_gateway().query_logs({.query = query, .limit = 100}, {}))->lines.size();
  }

  size_t count_series(const std::string& query) {
    return cluster.run_query(cluster.get_gateway().query_metric({query, 1, 1}, {}))->series.size();
  }

  // Returns the lines without their timestamps, as a gateway that sets no rules gets them from upgraded replicas.
  Result<std::string> read_as_old_gateway(const LogScan& scan) {
    std::string text;
    for (ShardId shard; shard.value < TestCluster::kShardCount; shard = shard + 1) {
      const ShardQueryRequest request{.shard = shard, .timeout = 10s, .log_scan = scan};
      const auto reply = cluster.run_query(call_node(*cluster.get_node(0).network, NodeId(2), request));
      if (!reply) return reply.get_error();
      for (const ResultLine& line : decode_value<LogScanResult>(reply->results.at(0)).lines) {
        text += line.text.get_view().substr(line.text.get_view().find(',') + 1);
      }
    }
    return text;
  }

  // `shard` has only a replica of an earlier release, and the other shards have only upgraded ones.
  void downgrade_shard(ShardId shard) {
    ClusterMap map = *cluster.get_node(2).map;
    for (ShardPlacement& placement : map.shards) placement.replicas = {NodeId(1), NodeId(2)};
    map.shards[shard.value].replicas = {NodeId(0)};
    cluster.get_node(2).map = std::make_shared<const ClusterMap>(std::move(map));
    downgrade_node(0);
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

// The expected lines are those of release 0.1.0.
TEST_F(MixedReleaseTest, Version1GatewayGetsTheResultsOfItsOwnStages) {
  struct Case {
    std::string message;
    std::string stages;
    std::string expected_labels;
  };
  const std::vector<Case> cases = {
      {R"({"a":1,"a":2," b":3,"é":4})", "| json", R"(,"a":"2","_b":"3","_":"4")"},
      {R"({"service_name":"x"})", "| json", R"(,"service_name_extracted":"x")"},
      {R"({"a":"\q"})", "| json", R"(,"__error__":"JSONParserErr")"},
      {"a=1 a=2d", "| logfmt | a > 1h", R"(,"a":"2d")"},
      {"a=1_000", "| logfmt | a > 5 or a=`1_000` | label_format a=`1`, b=`{{.a}}`", R"(,"a":"1","b":"1")"},
      {"é", "| label_format a=`{{upper __line__}}{{default 1.50 .b}}`", R"(,"a":"é1.50")"}};
  for (size_t index = 0; const auto& [message, stages, expected_labels] : cases) {
    const std::string service = fmt::format("parsed-{}", index++);
    cluster.insert_rows({{1, service, "", message}});
    EXPECT_EQ(*read_as_old_gateway(
                  {.query = fmt::format("{{service=`{}`}} {} | line_format ``", service, stages), .limit = 1}),
              fmt::format(R"("service":"{}","message":""{}}})", service, expected_labels));
  }
  EXPECT_EQ(*read_as_old_gateway({.query = "{} | logfmt | a = 1000", .limit = 1}), "");
}

TEST_F(MixedReleaseTest, FieldDoesNotReplaceABuiltInLabelInVersion1) {
  cluster.insert_rows({{1, "stored", "", "text", {{"service_name", "alias"}}}});
  set_format_version(1);
  EXPECT_EQ(count_lines("{} | logfmt | service_name=`stored` | service_name_extracted=`alias`"), 1);
}

TEST_F(MixedReleaseTest, ParserNeedsNoReleaseWithAReplicaOfEveryShard) {
  set_format_version(1);
  downgrade_shard(ShardId(0));
  EXPECT_EQ(count_lines("{} | json | __error__=`JSONParserErr`"),
            kLineCount - std::ranges::count(cluster.get_rows(), ShardId(0), &TestRow::shard));
}

TEST_F(MixedReleaseTest, StageThatVersion1LacksUsesOnlyUpgradedReplicas) {
  const std::string query = R"({} |= "timeout" | unpack)";
  set_format_version(1);
  downgrade_node(0);
  EXPECT_EQ(count_lines(query), kLineCount);
  cluster.freeze_node(1);
  EXPECT_EQ(count_lines(query), kLineCount);
  downgrade_shard(ShardId(0));
  EXPECT_FALSE(cluster.run_query(cluster.get_gateway().query_logs({.query = query, .limit = 100}, {})));
}

TEST_F(MixedReleaseTest, FirstVersion2GatewayGetsItsOwnRules) {
  cluster.insert_rows({{1, "api", "", "text", {{"note", "a\nb"}}}});
  const LogScan scan{.query = "{} | note=~`a.b`", .limit = 1, .max_bytes = 1000, .dialect = logql::Dialect::kLoki};
  EXPECT_NE(*read_as_old_gateway(scan), "");
  EXPECT_TRUE(cluster.run_query(cluster.get_gateway().query_logs(scan, {}))->lines.empty());
}

TEST_F(MixedReleaseTest, OneReplicaOfTheFirstVersion2SelectsItsRulesForAllShards) {
  cluster.insert_rows({{1, "api", "", R"({"note":"a\nalice"})"}});
  const std::string query = R"({} |~ any_field(`\balice`))";
  ASSERT_EQ(count_lines(query), 1);
  ASSERT_EQ(count_series("count_over_time(" + query + "[1s])"), 1);
  downgrade_shard(ShardId((cluster.get_rows().back().shard.value + 1) % TestCluster::kShardCount));
  EXPECT_EQ(count_lines(query), 0);
  EXPECT_EQ(count_series("count_over_time(" + query + "[1s])"), 0);
  EXPECT_EQ(count_lines("{} |= `alice`"), 1);
  EXPECT_EQ(count_series("count_over_time({} | json |= `alice` [1s]) == 1"), 1);
}

TEST_F(MixedReleaseTest, FieldReplacesTheServiceBesideAReplicaOfTheFirstVersion2) {
  cluster.insert_rows(
      {{1, "shop", "", "text", {{"service", "payments"}}},
       {.timestamp_ns = kAliasTimestampNs, .service = make_alias_key("", "payments", "shop"), .routing_key = "shop"}});
  const std::string query = "count_over_time({service=~`pay.+`}[1s])";
  EXPECT_EQ(count_series(query), 0);
  EXPECT_EQ(count_series("count_over_time({service_raw=`payments`}[1s])"), 1);
  downgrade_shard(ShardId((cluster.get_rows().back().shard.value + 1) % TestCluster::kShardCount));
  EXPECT_EQ(count_series(query), 1);
}

TEST_F(MixedReleaseTest, GatewayGroupsByTheRulesOfItsShards) {
  cluster.insert_rows({{1, "api", "", "text", {{"名前", "a"}}}, {1, "api", "", "text", {{"名前", "b"}}}});
  const std::string query = "max without (__) (count_over_time({} |= `text` [1s]))";
  EXPECT_EQ(count_series(query), 1);
  downgrade_shard(ShardId((cluster.get_rows().back().shard.value + 1) % TestCluster::kShardCount));
  EXPECT_EQ(count_series(query), 2);
}

TEST_F(MixedReleaseTest, GatewayExcludesANonAsciiNameThatVersion1Folds) {
  cluster.insert_rows({{1, "api", "", "text", {{"año", "a"}}}, {1, "api", "", "text", {{"año", "b"}}}});
  set_format_version(1);
  EXPECT_EQ(count_series("max without (año) (count_over_time({} |= `text` [1s]))"), 1);
}

TEST_F(MixedReleaseTest, GatewayReadsANonAsciiNameThatVersion1Folds) {
  cluster.insert_rows({{1, "api", "", "text", {{"año", "a"}}}, {1, "api", "", "text", {{"año", "b"}}}});
  const std::string counts = "max without (host) (count_over_time({} |= `text` [1s]))";
  for (const uint32_t version : {2, 1}) {
    set_format_version(version);
    EXPECT_EQ(count_series("sum by (year) (label_replace(" + counts + ", `year`, `$1`, `año`, `(.*)`))"), 2) << version;
  }
}

// The id index of 1eb9553 rules this line out, so its replica reports no line, as the one here does.
TEST_F(MixedReleaseTest, ReplicaOfTheFirstVersion2FindsAnIdAfterAnEscapeOrIsRefused) {
  cluster.insert_rows({{1, "api", "", "", {{"error", "failed:\norder_48213"}}}});
  const LogScan scan{.query = R"({} |~ `\bnorder_48213\b`)", .limit = 100};
  ASSERT_EQ(count_lines(scan.query), 1);
  downgrade_shard(cluster.get_rows().back().shard);
  const auto result = cluster.run_query(cluster.get_gateway().query_logs(scan, {}));
  const bool is_line_missed = result && result->lines.empty();
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_line_missed), "is_line_missed");
}

// A replica of 1eb9553 may accumulate tied samples in any order. The one here takes them in reverse.
TEST_F(MixedReleaseTest, ReplicaOfTheFirstVersion2OrdersTiedSamplesOrIsRefused) {
  std::vector<TestRow> rows = {{1, "api", "", "text", {{"n", "1"}}}, {1, "api", "", "text", {{"n", "2"}}}};
  const MetricRequest request{R"(last_over_time({service="api"} | unwrap n [1s]) by ())", 1, 1};
  const auto run_query = [&] { return cluster.run_query(cluster.get_gateway().query_metric(request, {})); };
  cluster.insert_rows(rows);
  ASSERT_EQ(run_query()->series.at(0).samples.at(0).value, 2);
  TestCluster reversed;
  reversed.insert_rows({rows[1], rows[0]});
  const ShardQueryRequest scan{
      .shard = reversed.get_rows().back().shard, .timeout = 10s, .count_scans = make_metric_plan(request).scans};
  ShardQueryReply reply = *reversed.run_query(call_node(*reversed.get_node(0).network, NodeId(2), scan));
  reply.has_requested_rules = false;
  downgrade_shard(cluster.get_rows().back().shard);
  serve_requests<ShardQueryRequest>(*cluster.get_node(0).network,
                                    [&reply](NodeId, const auto&) { return return_reply(reply); });
  const Result<MetricResult> result = run_query();
  const bool is_misordered = result && result->series.at(0).samples.at(0).value == 1;
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_misordered), "is_misordered");
}

TEST_F(MixedReleaseTest, AnswerThatHasBegunSkipsAReplicaWithOtherRules) {
  cluster.get_node(2).context.options.page_bytes = 512;
  const std::unique_ptr<LogQuery> query = cluster.get_gateway().start_log_query({.query = "{}", .limit = 100}, {});
  size_t line_count = cluster.run_query(query->read_page())->size();
  ASSERT_LT(line_count, kLineCount / 2);
  downgrade_node(0);
  downgrade_node(1);
  while (!query->is_finished()) line_count += cluster.run_query(query->read_page())->size();
  EXPECT_EQ(line_count, kLineCount);
}

}  // namespace
}  // namespace wintrail
