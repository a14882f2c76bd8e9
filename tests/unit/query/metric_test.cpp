#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "query/series_key.h"
#include "unit/query/test_cluster.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

constexpr int64_t kSecond = 1'000'000'000;

// Returns "name=value,:sample sample; ..." at the times 10 s and 20 s.
std::string evaluate_query(TestCluster& cluster, const std::string& query, int64_t start_ns = 10'000'000'000,
                           logql::Dialect dialect = logql::Dialect::kNative) {
  const Result<MetricResult> result = cluster.run_query(cluster.get_gateway().query_metric(
      {query, start_ns, 20'000'000'000, 10s, dialect == logql::Dialect::kLoki, dialect}, {}));
  if (!result) return result.get_error().message;
  std::vector<std::string> texts;
  for (const Series& series : result->series) {
    std::string& text = texts.emplace_back();
    visit_key_labels(series.key, [&](auto name, auto value) { text += fmt::format("{}={} ", name, value); });
    for (const Sample& sample : series.samples) text += fmt::format("[{}]{}", sample.point_index, sample.value);
  }
  return fmt::to_string(fmt::join(texts, "; "));
}

TEST(MetricTest, OperatorsFollowLoki) {
  TestCluster cluster;
  cluster.insert_rows({{0, "a", "info", "outside every window"},
                       {1 * kSecond, "a", "info", "n=1", {{"host", "x"}}},
                       {10 * kSecond, "a", "error", "n=2", {{"host", "y"}}},
                       {10 * kSecond, "b", "info", "n=2"},
                       {11 * kSecond, "b", "info", "n=1"},
                       {12 * kSecond, "b", "info", "n=1"}});
  const std::string all = "count_over_time({}[10s])";
  const std::string by_service = "sum by (service) (" + all + ")";
  const std::string errors = R"(sum by (service) (count_over_time({level="error"}[10s])))";
  const std::pair<std::string, std::string> cases[] = {
      {all, "level=error service=a [0]1; level=info service=a [0]1; level=info service=b [0]1[1]2"},
      {"sum(rate({}[10s]))", "[0]0.3[1]0.2"},
      {"sum(" + all + ") by (service_name)", "service_name=a [0]2; service_name=b [0]1[1]2"},
      {"sum without (level, service_name) (" + all + ")", "[0]1[1]2; host=x [0]1; host=y [0]1"},
      {"max by (host) (" + all + ")", "[0]1[1]2; host=x [0]1; host=y [0]1"},
      {"sum by (n) (count_over_time({}[10s] | logfmt))", "n=1 [0]1[1]2; n=2 [0]2"},
      {"sum by (level) (count_over_time({} | drop level [10s]))", "[0]3[1]2"},
      {"count_over_time({service=`a`} | keep host [10s])", "host=x [0]1; host=y [0]1"},
      {"topk(1, " + by_service + ")", "service=a [0]2; service=b [1]2"},
      {"bottomk(1, " + by_service + ")", "service=b [0]1[1]2"},
      {"avg(" + by_service + ")", "[0]1.5[1]2"},
      {"min(" + by_service + ")", "[0]1[1]2"},
      {"count(" + by_service + ")", "[0]2[1]1"},
      {"100 * " + errors + " / " + by_service, "service=a [0]50"},
      {by_service + " > 1", "service=a [0]2; service=b [1]2"},
      {"1 < bool " + by_service, "service=a [0]1; service=b [0]0[1]1"},
      {by_service + " unless " + errors, "service=b [0]1[1]2"},
      {all + " and on (service) " + errors, "level=error service=a [0]1; level=info service=a [0]1"},
      {"sum(" + errors + ") or vector(0)", "[0]1[1]0"},
      {"vector(1)+vector(1)", "[0]2[1]2"},
      {"1 + 2 * 2 ^ 3 ^ 0 - -1", "[0]6[1]6"}};
  for (const auto& [query, expected] : cases) EXPECT_EQ(evaluate_query(cluster, query), expected) << query;
  EXPECT_EQ(evaluate_query(cluster, "topk(2, sum by (level) (count_over_time({}[1m])))", 20 * kSecond),
            "level=info [0]5; level=error [0]1");
}

TEST(MetricTest, VectorsMatchPointByPoint) {
  TestCluster cluster;
  cluster.insert_rows({{1 * kSecond, "a", "", "m", {{"host", "x"}, {"zone", "east"}}},
                       {2 * kSecond, "a", "", "m", {{"host", "x"}, {"zone", "east"}}},
                       {3 * kSecond, "a", "", "m", {{"host", "x"}, {"zone", "east"}}},
                       {4 * kSecond, "a", "", "m", {{"host", "y"}, {"zone", "east"}}},
                       {11 * kSecond, "a", "", "m", {{"host", "y"}, {"zone", "west"}}}});
  const std::string hosts = "sum by (host) (count_over_time({}[10s]))";
  const std::string zones = "sum by (zone) (count_over_time({}[10s]))";
  const std::pair<std::string, std::string> cases[] = {
      {hosts + " / on () group_left " + zones, "host=x [0]0.75; host=y [0]0.25[1]1"},
      {zones + " - ignoring (host, zone) group_right (zone) " + hosts,
       "host=x zone=east [0]1; host=y zone=east [0]3; host=y zone=west [1]0"},
      {zones + " > on () group_right " + hosts, "host=x [0]4; host=y [0]4"},
      {zones + " + on () vector(1)", "[0]5[1]2"},
      {"label_replace(" + zones + ", `area`, `${1}ern`, `zone`, `(e.*)`)",
       "area=eastern zone=east [0]4; zone=west [1]1"},
      {"label_replace(" + zones + ", `zone`, ``, `none`, ``)", "[0]4[1]1"},
      {"sum by (h) (label_replace(count_over_time({}[10s]), `h`, `$1`, `host`, `(.*)`))", "h=x [0]3; h=y [0]1[1]1"},
      {"stdvar(" + hosts + " * 2)", "[0]4[1]0"},
      {"stddev(" + hosts + " * 2)", "[0]2[1]0"},
      {"approx_count_distinct(host, {}[10s]) by (service)", "service=a [0]2[1]1"},
      {"absent_over_time({host=`x`, zone=~`.+`, service=`a`, service!=`b`} | n=`` [10s])", "host=x [1]1"},
      {"absent_over_time({host=`y`}[10s])", ""}};
  for (const auto& [query, expected] : cases) EXPECT_EQ(evaluate_query(cluster, query), expected) << query;
  EXPECT_THAT(evaluate_query(cluster, hosts + " / on () " + zones), HasSubstr("needs group_left"));
  EXPECT_THAT(evaluate_query(cluster, zones + " / on () group_left " + hosts),
              HasSubstr("duplicate series for {} on the right"));
  EXPECT_THAT(evaluate_query(cluster, hosts + " / on () group_left (host) " + zones),
              HasSubstr("keep the series distinct"));
  EXPECT_EQ(evaluate_query(cluster, "sort(sum by (host) (count_over_time({}[1m]))) * -1", 20 * kSecond),
            "host=y [0]-2; host=x [0]-3");
}

TEST(MetricTest, DistinctCountHasTheSeriesOfALineCount) {
  TestCluster cluster;
  for (int index = 0; index < 12; ++index) {
    cluster.insert_rows({{15 * kSecond,
                          "a",
                          "",
                          fmt::format("zone={}", index / 10),
                          {{"user", std::to_string(index % 3)}, {"host", std::to_string(index / 11)}}}});
  }
  const std::pair<std::string, std::string> cases[] = {
      {"approx_count_distinct(user, {}[10s])", "service=a [1]3"},
      {"approx_count_distinct(user, {} | logfmt [10s])", "service=a zone=0 [1]3; service=a zone=1 [1]2"},
      {"max by (host) (approx_count_distinct(user, {}[10s]))", "host=0 [1]3; host=1 [1]1"},
      {"approx_count_distinct(user, {}[10s]) without (service)", "host=0 [1]3; host=1 [1]1"}};
  for (const auto& [query, expected] : cases) EXPECT_EQ(evaluate_query(cluster, query), expected) << query;
}

// Shards evaluate `sum GROUPING (X)`, and the gateway evaluates `sum GROUPING (1 * X)`.
TEST(MetricTest, ShardsAndTheGatewayGroupAlike) {
  const auto make_label = [](std::string_view name, std::string value) {
    return TestField{fmt::format("{}{}", kStreamLabelPrefix, name), std::move(value)};
  };
  TestCluster cluster;
  cluster.insert_rows({{15 * kSecond, "a", "info", "m"},
                       {15 * kSecond, "b", "error", "m", {{"größe", "1"}}},
                       {15 * kSecond, "b", "", "m", {{"service_name", "b"}, {"detected_level", "own"}}},
                       {15 * kSecond, "c", "info", "m", {make_label("app", "c")}},
                       {15 * kSecond, "d", "warn", "m", {make_label("service", "d"), make_label("level", "WARN")}},
                       {15 * kSecond, "e", "", "m", {make_label("service", "e"), make_label("service_name", "e")}},
                       {15 * kSecond, "f", "", "m", {make_label("service_name", "f")}}});
  for (const logql::Dialect dialect : {logql::Dialect::kNative, logql::Dialect::kLoki}) {
    const auto evaluate = [&](const std::string& query) {
      return evaluate_query(cluster, query, 20 * kSecond, dialect);
    };
    for (const char* stage : {"", "| drop service", "| drop service_name", "| label_format s=service",
                              "| label_format s=service_name", "| drop level", "| keep service"}) {
      for (const char* keyword : {"by", "without"}) {
        for (const char* name : {"service", "service_name", "level", "detected_level", "gr__e"}) {
          const std::string query =
              fmt::format("sum {} ({}) ({{}}count_over_time({{{{}}}} {} [10s]))", keyword, name, stage);
          EXPECT_EQ(evaluate(fmt::format(fmt::runtime(query), "1 * ")), evaluate(fmt::format(fmt::runtime(query), "")))
              << query << " in dialect " << fmt::underlying(dialect);
        }
      }
    }
  }
  const std::string counts = "count_over_time({service=~`a|b`} | keep service [10s])";
  const std::pair<std::string, std::string> loki_cases[] = {
      {"max without (service) (" + counts + ")", "[0]2"},
      {"topk without (service) (1, " + counts + ")", "service_name=b [0]2"},
      {"max without (service) (sum without (host) (" + counts + "))", "[0]2"},
      {"max without (service) (" + counts + " + sum by (service_name) (" + counts + "))", "[0]4"},
      {"max without (service) (label_replace(" + counts + ", `s`, `$1`, `service_name`, `(.*)`))",
       "s=a [0]1; s=b [0]2"}};
  for (const auto& [query, expected] : loki_cases) {
    EXPECT_EQ(evaluate_query(cluster, query, 20 * kSecond, logql::Dialect::kLoki), expected) << query;
  }
}

TEST(MetricTest, ShardsAndTheGatewayGroupAnEmptyLabelAlike) {
  TestCluster cluster;
  cluster.insert_rows(
      {{15 * kSecond, "a", "", R"({"path":"/a","n":1,"user":""})"}, {15 * kSecond, "a", "", R"({"path":"/b","n":2})"}});
  const auto evaluate = [&](const std::string& query) {
    return evaluate_query(cluster, query, 20 * kSecond, logql::Dialect::kLoki);
  };
  const std::pair<std::string, std::string> cases[] = {
      {"sum without (path, n) ({}count_over_time({{}} | json [10s]))", "service_name=a [0]2"},
      {"sum without (path) ({}sum_over_time({{}} | json | unwrap n [10s]))", "service_name=a [0]3"},
      {"min without (path) ({}min_over_time({{}} | json | unwrap n [10s]))", "service_name=a [0]1"},
      {"max without (path) ({}max_over_time({{}} | json | unwrap n [10s]))", "service_name=a [0]2"},
      {"count(sum without (path, n) ({}rate({{}} | json [10s])))", "[0]1"}};
  for (const auto& [format, expected] : cases) {
    // A factor prevents the shards from grouping.
    for (const char* factor : {"", "1 * "}) {
      const std::string query = fmt::format(fmt::runtime(format), factor);
      EXPECT_EQ(evaluate(query), expected) << query;
    }
  }
  // As in Loki, the series of a range aggregation keep an empty label.
  EXPECT_EQ(evaluate("max_over_time({} | json | unwrap n [10s]) without (path)"),
            "service_name=a [0]2; service_name=a user= [0]1");
}

TEST(MetricTest, WithoutThatShardsComputeDoesNotHoldEveryPointOfEverySeries) {
  TestCluster cluster(1, {.max_query_memory_bytes = 8 << 20});
  std::vector<TestRow> rows;
  for (int index = 0; index < 1000; ++index) {
    rows.push_back({kSecond, "a", "", fmt::format(R"({{"path":"/a","user":"u{}"}})", index)});
    rows.push_back({kSecond, "a", "", fmt::format(R"({{"path":"/b","user":"u{}","zone":""}})", index)});
  }
  cluster.insert_rows(std::move(rows));
  const std::string query = "topk(5, sum without (path) (count_over_time({} | json [1h])))";
  const Result<MetricResult> result = cluster.run_query(
      cluster.get_gateway().query_metric({query, kSecond, 1000 * kSecond, 1s, true, logql::Dialect::kLoki}, {}));
  ASSERT_TRUE(result) << result.get_error().message;
  ASSERT_EQ(result->series.size(), 5U);
  for (const Series& series : result->series)
    EXPECT_THAT(series.samples,
                testing::AllOf(testing::SizeIs(1000), testing::Each(testing::Field(&Sample::value, 2))));
}

TEST(MetricTest, OnlyTheOperandOfAWithoutLosesItsEmptyLabels) {
  TestCluster cluster;
  cluster.insert_rows({{15 * kSecond, "a", "", R"({"n":1,"user":""})"}, {15 * kSecond, "a", "", R"({"n":2})"}});
  const std::string merged = "count(max without (path) (max_over_time({} | json | unwrap n [10s])))";
  const std::string separate = "count(max_over_time({} | json | unwrap n [10s]) without (path))";
  EXPECT_EQ(evaluate_query(cluster, merged + " - " + separate, 20 * kSecond, logql::Dialect::kLoki), "[0]-1");
  EXPECT_EQ(evaluate_query(cluster, separate + " - " + merged, 20 * kSecond, logql::Dialect::kLoki), "[0]1");
}

TEST(MetricTest, EveryGroupingKnowsTheOtherSpellingsOfALabel) {
  TestCluster cluster;
  for (const char* value : {"a", "b"})
    cluster.insert_rows({{15 * kSecond, "a", "", fmt::format(R"({{"message":"{0}","größe":"{0}"}})", value)}});
  const std::pair<std::string, std::string> cases[] = {{"sum by (message_extracted) (sum without (n) ({}))", "[0]2"},
                                                       {"sum by (gr__e) (sum without (n) ({}))", "[0]2"},
                                                       {"sum without (message_extracted, gr__e) ({})", "[0]1"},
                                                       {"max without (message_extracted, gr__e) ({})", "[0]1"}};
  for (const auto& [format, expected] : cases) {
    const std::string query = "count(" + fmt::format(fmt::runtime(format), "count_over_time({} | json [10s])") + ")";
    EXPECT_EQ(evaluate_query(cluster, query, 20 * kSecond, logql::Dialect::kNative), expected) << query;
  }
}

TEST(MetricTest, RenamedNullHasNoSample) {
  TestCluster cluster;
  for (const char* value : {"null", "5"})
    cluster.insert_rows({{15 * kSecond, "a", "", "m", {{"size", value, FieldType::kJson}}}});
  EXPECT_EQ(evaluate_query(cluster, "sum(sum_over_time({} | label_format other=size | unwrap other [10s]))",
                           20 * kSecond, logql::Dialect::kNative),
            "[0]5");
}

TEST(MetricTest, ParsedNonAsciiNameWorksLikeAnAsciiOne) {
  const auto evaluate = [](std::string_view format, const std::string& name) {
    TestCluster cluster;
    for (const char* value : {"north", "south", "south"})
      cluster.insert_rows({{15 * kSecond, "a", "", fmt::format(R"({{"{}":"{}"}})", name, value)}});
    const std::string query = fmt::format(fmt::runtime(format), name, "count_over_time({} | json", "[10s])");
    return absl::StrReplaceAll(evaluate_query(cluster, query, 20 * kSecond, logql::Dialect::kLoki), {{name, "NAME"}});
  };
  for (const char* format :
       {"max by ({0}) ({1}{2})", "sum without ({0}) ({1}{2})", "max without ({0}) ({1}{2})", "{1} | drop {0} {2}",
        "{1} | keep {0} {2}", "label_replace({1}{2}, `a`, `$1`, `{0}`, `(.*)`)", "{1} | {0} = `north` {2} / {1}{2}"}) {
    EXPECT_EQ(evaluate(format, "région"), evaluate(format, "region")) << format;
  }
}

TEST(MetricTest, JsonGivesAnEventWithoutAMessageTheSeriesOfItsText) {
  TestCluster events;
  TestCluster messages;
  for (int index = 1; index <= 4; ++index) {
    const std::string route = index < 4 ? "a" : "b";
    events.insert_rows(
        {{15 * kSecond, "s", "", "", {{"route", route}, {"took", std::to_string(index), FieldType::kJson}}}});
    messages.insert_rows({{15 * kSecond, "s", "", fmt::format(R"({{"route":"{}","took":{}}})", route, index)}});
  }
  EXPECT_EQ(evaluate_query(events, "avg_over_time({} | json | unwrap took [10s])"),
            "route=a service=s [1]2; route=b service=s [1]4");
  for (const char* query : {"count_over_time({} | json [10s])", "count_over_time({} | json | drop took [10s])",
                            "sum without (took) (count_over_time({} | json [10s]))"}) {
    EXPECT_EQ(evaluate_query(events, query), evaluate_query(messages, query)) << query;
  }
}

TEST(MetricTest, ANullFieldIsNoQuantity) {
  TestCluster cluster;
  cluster.insert_rows({{15 * kSecond, "a", "", "m", {{"n", "null", FieldType::kJson}}},
                       {16 * kSecond, "a", "", "m", {{"n", "7", FieldType::kJson}}}});
  for (const logql::Dialect dialect : {logql::Dialect::kNative, logql::Dialect::kLoki}) {
    EXPECT_EQ(evaluate_query(cluster, "avg_over_time({} | unwrap n [10s]) by ()", 20 * kSecond, dialect), "[0]7");
    EXPECT_EQ(evaluate_query(cluster, "sum(count_over_time({} | n > 1 [10s]))", 20 * kSecond, dialect), "[0]1");
  }
}

TEST(MetricTest, SeriesOfAVeryWideLineHasAllItsLabels) {
  TestCluster cluster;
  TestRow row{15 * kSecond, "a", "", "m"};
  for (int index = 0; index < 200'000; ++index) row.fields.push_back({fmt::format("key{}", index), "1"});
  cluster.insert_rows({row});
  EXPECT_EQ(std::ranges::count(evaluate_query(cluster, "sum without (key0) (count_over_time({}[10s]))"), '='), 200'000);
}

TEST(MetricTest, UnwrappedSamplesFollowLoki) {
  TestCluster cluster;
  cluster.insert_rows({{2 * kSecond, "a", "", "v=10 d=1m"},
                       {6 * kSecond, "a", "", "v=30 n=NaN"},
                       {15 * kSecond, "a", "", "v=7 d=soon"}});
  cluster.insert_rows({{4 * kSecond, "a", "", "v=20 n=2"},
                       {8 * kSecond, "a", "", "v=4 n=1e300"},
                       {9 * kSecond, "a", "", "none"},
                       {12 * kSecond, "a", "", "n=1"}});
  const auto make_query = [](std::string_view prefix, std::string_view name, std::string_view range = "10s") {
    return fmt::format("{}{{}} | logfmt | keep {} | unwrap {} [{}])", prefix, name, name, range);
  };
  const std::pair<std::string, std::string> cases[] = {
      {make_query("rate(", "v"), "[0]6.4[1]0.7"},
      {make_query("avg_over_time(", "v"), "[0]16[1]7"},
      {make_query("first_over_time(", "v", "15s"), "[0]10[1]30"},
      {make_query("last_over_time(", "v"), "[0]4[1]7"},
      {make_query("quantile_over_time(0.5, ", "v", "15s"), "[0]15[1]7"},
      {make_query("quantile_over_time(2, ", "v"), "[0]inf[1]inf"},
      // An increase of 24 in 6 s, with one reset, extends by 2 s at each end.
      {make_query("rate_counter(", "v"), "[0]4[1]0"},
      {make_query("min_over_time(", "n"), "[0]2[1]1"},
      {make_query("sum_over_time(", "n"), "[0]nan[1]1"}};
  for (const auto& [query, expected] : cases) EXPECT_EQ(evaluate_query(cluster, query), expected) << query;

  const std::string durations = "sum(sum_over_time({} | logfmt | unwrap duration(d)";
  EXPECT_THAT(evaluate_query(cluster, durations + " [10s]))"), HasSubstr("pipeline error: 'SampleExtractionErr'"));
  EXPECT_EQ(evaluate_query(cluster, durations + " | __error__=`` [10s]))"), "[0]60");
  // A filter before unwrap does not make a sample of 0 from a value that is no duration.
  EXPECT_THAT(evaluate_query(cluster, "min_over_time({} | logfmt | __error__=`` | unwrap duration(d) [10s]) by ()"),
              HasSubstr("pipeline error: 'SampleExtractionErr'"));
  // The line with the error lies between the two windows.
  EXPECT_EQ(evaluate_query(cluster, durations + " [2s]))"), "");
  EXPECT_THAT(evaluate_query(cluster, "rate({} | label_format t=`{{now}}` [1s])"), HasSubstr("'now' is not supported"));
}

}  // namespace
}  // namespace wintrail
