// Scans of unusual rows stay linear, bounded in memory and divided into short steps.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "part/service_key.h"
#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

CountScan make_instant_scan(std::string query, LabelSelection labels = {}) {
  return {std::move(query), {0, 1000}, Duration::max(), Duration::max(), std::move(labels)};
}

TEST(ScanLimitsTest, ListsTheLabelsOfARowWith200000Fields) {
  TestShard shard({.max_series_count = 1'000'000});
  TestRow row{1, "wide", "", "text"};
  for (int index = 0; index < 200'000; ++index) row.fields.push_back({fmt::format("key_{}", index), "value"});
  shard.insert_rows({row, {2, "narrow", "info", "text", {{"host", "a"}}}});
  const LabelSelection names{.mode = LabelSelection::Mode::kLabelNames};
  EXPECT_EQ(shard.run_scan(make_instant_scan("{}", names)).size(), 200'003);
  EXPECT_LT(shard.max_slice_cost, 25ms);
  EXPECT_EQ(shard.run_scan(make_instant_scan(R"({host="a"})", names)).size(), 3);
}

TEST(ScanLimitsTest, LabelNamesBeyondTheSeriesLimitTruncateTheList) {
  TestShard shard({.max_series_count = 100});
  TestRow row{1, "wide", "", "text"};
  for (int index = 0; index < 1000; ++index) row.fields.push_back({fmt::format("key_{}", index), "value"});
  shard.insert_rows({row});
  EXPECT_EQ(shard.run_scan(make_instant_scan("{}", {.mode = LabelSelection::Mode::kLabelNames})).size(), 50);
}

class TiedLinesTest : public testing::TestWithParam<std::tuple<bool, int, bool>> {};

TEST_P(TiedLinesTest, APageDecodesFewGranulesWhereverItStarts) {
  const auto [is_forward, block_count, is_merged] = GetParam();
  constexpr int kRowCount = 240'000;
  TestShard shard;
  for (int block = 0; block < block_count; ++block) {
    std::vector<TestRow> rows;
    rows.reserve(kRowCount / block_count);
    for (int index = 0; index < kRowCount / block_count; ++index) {
      rows.push_back({5, index % 4 == 0 ? "a" : "b", "", fmt::format("{} {}", block, index)});
    }
    shard.insert_rows(std::move(rows));
  }
  if (is_merged) shard.merge_all_parts();
  LogScan scan{
      .query = R"({} != "7")", .is_forward = is_forward, .limit = 30'000, .format = LineFormat::kLokiCategorized};
  EXPECT_TRUE(shard.read_all_pages(scan) == shard.compute_expected(scan));

  for (int page = 0; page < 3; ++page) scan.after = shard.run_scan(scan).lines.back().key;
  scan.limit = 10;
  const LogScanResult page = shard.run_scan(scan);
  EXPECT_LE(shard.statistics.scanned_line_count, 5 * 8192);
  // A replica of the previous release drops the row number.
  scan.after->row_number = 0;
  EXPECT_EQ(shard.run_scan(scan).lines.at(0).text.get_view(), page.lines.at(0).text.get_view());
}

INSTANTIATE_TEST_SUITE_P(Layouts, TiedLinesTest,
                         testing::Values(std::tuple(true, 1, false), std::tuple(false, 1, false),
                                         std::tuple(true, 12, false), std::tuple(true, 6, true),
                                         std::tuple(false, 6, true)));

TEST(ScanLimitsTest, LinesOfControlCharactersAreReadOneByOneWithinTheMemoryLimit) {
  constexpr size_t kLineBytes = 3'000'000;
  TestShard shard({.max_query_memory_bytes = 2'000'000});
  const std::string text(kLineBytes, '\0');
  shard.insert_rows(
      {{1, "a", "", "small"}, {2, "a", "", text}, {3, "a", "", "field", {{"dump", text}}}, {4, "a", "", text + "\""}});
  for (const LineFormat format : {LineFormat::kNative, LineFormat::kLoki, LineFormat::kLokiCategorized}) {
    LogScan scan{.query = "{}", .is_forward = true, .limit = 100, .format = format, .max_bytes = 1'000'000};
    const LogScanResult first_page = shard.run_scan(scan);
    EXPECT_EQ(first_page.lines.size(), 1);
    EXPECT_EQ(first_page.next_key.value_or(LineKey()).timestamp_ns, 2);
    scan.needs_first_line = true;
    const auto is_unescaped = testing::SizeIs(testing::AllOf(testing::Gt(kLineBytes), testing::Lt(kLineBytes + 200)));
    const std::vector<std::string> lines = shard.read_all_pages(scan);
    EXPECT_TRUE(testing::Value(
        lines, testing::ElementsAre(testing::HasSubstr("small"), is_unescaped, is_unescaped, is_unescaped)));
  }
}

TEST(ScanLimitsTest, ALongPipelineYieldsInsideAGranule) {
  TestShard shard;
  std::vector<TestRow> rows;
  rows.reserve(4000);
  for (int index = 0; index < 4000; ++index) rows.push_back({index % 1000, "a", "", fmt::format("took {} ms", index)});
  shard.insert_rows(std::move(rows));
  std::string query = "{}";
  for (int index = 0; index < 60; ++index) query += " | line_format `{{ __line__ }}.`";
  query += " |= `99`";
  const CountScan count_scan = make_instant_scan(query);
  EXPECT_EQ(shard.run_scan(count_scan), shard.compute_expected(count_scan));
  EXPECT_LT(shard.max_slice_cost, 10ms);
  const LogScan log_scan{.query = query, .limit = 1000};
  EXPECT_EQ(shard.read_all_pages(log_scan), shard.compute_expected(log_scan));
  EXPECT_LT(shard.max_slice_cost, 10ms);
}

TEST(ScanTenantTest, StatisticsAndForgedKeysRevealNothingOfAnotherTenant) {
  const auto scan_beside = [](size_t other_row_count) {
    TestShard shard;
    std::vector<TestRow> rows(other_row_count,
                              {1, make_service_key("other", "a"), "", std::string(other_row_count, 'x')});
    rows.push_back({1, "a", "", "x"});
    shard.insert_rows(std::move(rows));
    const LineKey forged{1, ShardId(), BlockNumber(1), make_service_key("other", "a"), 1, 1};
    EXPECT_EQ(shard.run_scan(LogScan{.query = "{}", .limit = 10, .after = forged}).lines.size(), 1);
    shard.run_scan(make_instant_scan(R"({} |= "x")"));
    return std::tuple(shard.statistics.scanned_line_count, shard.statistics.scanned_byte_count,
                      shard.statistics.matched_line_count);
  };
  EXPECT_EQ(scan_beside(5), scan_beside(300));
  EXPECT_THAT(scan_beside(5), testing::FieldsAre(1, testing::Gt(0), 1));
}

TEST(ScanTenantTest, StatisticsDoNotDependOnTheValuesOfAnotherTenant) {
  const auto scan_beside = [](const TestRow& other_row, const std::string& tenant, const std::string& query) {
    TestShard shard;
    for (int block = 0; block < 2; ++block) {
      std::vector<TestRow> rows(50, other_row);
      rows.insert(rows.end(), 50, {1, make_service_key(tenant, "a"), "info", "hello", {{"host", "h"}}});
      shard.insert_rows(std::move(rows));
    }
    shard.merge_all_parts();
    std::vector<uint64_t> figures;
    const auto add_figures = [&] {
      const auto [line_count, byte_count, matched_count] = shard.statistics;
      figures.insert(figures.end(), {line_count, byte_count, matched_count});
    };
    // Template summaries are built on the second use.
    for (int64_t round = 0; round < 3; ++round) {
      shard.run_scan(LogScan{.query = query, .is_forward = true, .limit = 10}, tenant);
      add_figures();
      shard.run_scan(make_instant_scan(query + std::string(round, ' ') + "|= ``"), tenant);
      add_figures();
    }
    return figures;
  };
  const std::string key = make_service_key("other", "a");
  const TestRow plain{1, key, "info", "charged nobody", {{"key", "zoe"}}};
  const TestRow secret{1,
                       key,
                       "info",
                       "charged 4111111111111114\n  at secret place",
                       {{"user", "carol"}, {std::string(kStreamLabelPrefix) + "service_name", "a"}}};
  for (const std::string& tenant : {std::string(), std::string("own"), std::string(150, 'o')}) {
    for (const char* query : {R"({} | user="carol")", R"({user!=""})", R"({} |~ `\b4111111111111114\b`)",
                              R"({service="a"} |~ any_field(`\b4111111111111114\b`))", R"({} |= "secret")",
                              R"({service_name="a"})", R"({service_name=~"x.*"})"}) {
      EXPECT_EQ(scan_beside(secret, tenant, query), scan_beside(plain, tenant, query)) << query;
    }
  }
}

TEST(ScanTenantTest, AValueOfAnotherTenantCannotFailAQuery) {
  TestShard shard;
  SeededRandom random(1);
  std::string value(900'000, 'a');
  for (char& letter : value) letter = random.draw_element({'a', 'b'});
  shard.insert_rows(
      {{1, "a", "", "own", {{"value", "x"}}}, {1, make_service_key("other", "a"), "", "m", {{"value", value}}}});
  EXPECT_EQ(shard.read_all_pages({.query = "{value!~`[ab]*a[ab]{900}[ab]{900}c`}", .limit = 10}).size(), 1);
}

TEST(ScanTenantTest, AliasesAreResolvedWithinTheTenant) {
  TestShard shard;
  const std::string label = std::string(kStreamLabelPrefix) + "service";
  shard.insert_rows({{1, "worker", "", "own", {{label, "billing"}}},
                     {1, make_service_key("other", "secret"), "", "foreign", {{label, "billing"}}}});
  const LogScan scan{.query = R"({service="billing"})", .limit = 10, .dialect = logql::Dialect::kLoki};
  EXPECT_THAT(shard.read_all_pages(scan), testing::ElementsAre(testing::HasSubstr("own")));
  EXPECT_THAT(shard.read_all_pages(scan, "third"), testing::IsEmpty());
}

}  // namespace
}  // namespace wintrail
