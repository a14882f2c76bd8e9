// The queries that rollups answer without a granule, or with only those at the ends of their window.

#include <gtest/gtest.h>

#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

constexpr int64_t kMinuteNs = 60'000'000'000;
constexpr int64_t kStartNs = 30'000'000 * kMinuteNs;
constexpr int64_t kMinuteCount = 20;
constexpr size_t kBlockRowCount = 30'000;

// The parameter is MergeOptions::min_rollup_source_row_count.
class RollupCountTest : public testing::TestWithParam<uint64_t> {
 protected:
  RollupCountTest() {
    for (size_t block = 0; block < 4; ++block) {
      std::vector<TestRow> rows(kBlockRowCount);
      const int64_t length_ns = kMinuteCount / 4 * kMinuteNs;
      for (TestRow& row : rows) row = draw_row(kStartNs + (block * length_ns) + random.draw_index(length_ns));
      shard.insert_rows(std::move(rows));
      shard.merge_parts(block, block + 1);
    }
    shard.merge_options.min_rollup_source_row_count = GetParam();
    shard.merge_all_parts();
  }

  TestRow draw_row(int64_t timestamp_ns) {
    const int status = random.draw_element({200, 200, 404, 500});
    const std::string route = fmt::format("/a/{}", random.draw_index(4));
    const uint64_t duration = random.draw_index(200);
    TestRow row{timestamp_ns,
                random.draw_element<std::string>({"fields", "json", "logfmt", "pushed"}),
                status == 500 ? "error" : "info",
                fmt::format("{} after {} ms", status == 500 ? "timeout" : "done", duration),
                {{"host", fmt::format("h{}", random.draw_index(50))}}};
    if (row.service == "json") {
      row.message = fmt::format(R"({{"status":{},"route":"{}","took":{},"user":{}}})", status, route, duration,
                                random.draw_bits());
    } else if (row.service == "logfmt") {
      row.message = fmt::format("status={} route={} took={}ms", status, route, duration);
    } else if (row.service == "fields") {
      row.fields.push_back({"status", std::to_string(status), FieldType::kJson});
    } else {
      row.fields[0].path = fmt::format("{}pod", kStreamLabelPrefix);
      row.fields.push_back({fmt::format("{}app", kStreamLabelPrefix), "shop"});
    }
    return row;
  }

  static CountScan make_scan(std::string query, std::vector<std::string> names) {
    return {std::move(query),
            {kStartNs + 1, kStartNs + (kMinuteCount * kMinuteNs)},
            1min,
            1min,
            {.names = std::move(names)}};
  }

  // Returns the number of rows that were decoded.
  uint64_t check_scan(const CountScan& scan) {
    const uint64_t old_count = shard.decoded_row_count;
    const TestShard::Cells expected = shard.compute_expected(scan);
    EXPECT_FALSE(expected.empty()) << scan.query;
    EXPECT_TRUE(shard.run_scan(scan) == expected) << scan.query;
    return shard.decoded_row_count - old_count;
  }

  SeededRandom random{1};
  TestShard shard{{.count_cache_bytes = 0}};
};

TEST_P(RollupCountTest, CountsByKeysOfFewValuesDecodeNothing) {
  for (CountScan scan :
       {make_scan("{}", {"level", "service"}), make_scan("{level=`error`}", {"host"}),
        make_scan("{} | status >= 404", {"service"}), make_scan("{} | json | __error__=`` | status >= 500", {"route"}),
        make_scan("{service=`logfmt`} | logfmt", {"route", "status"}),
        make_scan("{app=`shop`}", {"detected_level", "pod"}),
        make_scan("{app=`shop`} |= `timeout`", {"service_name"})}) {
    for (const logql::Dialect dialect : {logql::Dialect::kNative, logql::Dialect::kLoki}) {
      scan.dialect = dialect;
      EXPECT_EQ(check_scan(scan), 0) << scan.query;
    }
  }
}

TEST(DividedMinuteTest, OnlyTheShorterSideOfEachMinuteIsScanned) {
  constexpr size_t kRowCount = 300'000;
  constexpr int64_t kLengthNs = 4 * kMinuteNs;
  SeededRandom random(1);
  std::vector<TestRow> rows(kRowCount);
  for (TestRow& row : rows) {
    // A rare route is only on one side of some minutes.
    const std::string route = fmt::format("/{}", random.draw_bool(0.00002) ? 9 : random.draw_index(3));
    row = {kStartNs + static_cast<int64_t>(random.draw_index(kLengthNs) / 1'000'000 * 1'000'000),
           random.draw_bool(0.01) ? "small" : "busy", "info",
           fmt::format(R"({{"route":"{}","took":{}}})", route, random.draw_index(50))};
  }
  for (const uint64_t cache_bytes : {0, 48 << 20}) {
    TestShard shard({.count_cache_bytes = cache_bytes});
    shard.insert_rows({rows.begin(), rows.begin() + (kRowCount / 2)});
    shard.insert_rows({rows.begin() + (kRowCount / 2), rows.end()});
    shard.merge_all_parts();
    for (const Duration offset : {Duration(1ms), Duration(7321ms), Duration(30s), Duration(55s)}) {
      const int64_t start_ns = kStartNs - kMinuteNs + offset.count();
      for (CountScan scan :
           {CountScan{"{} | json | took > 5", {}, 1min, 1min, {.names = {"route", "service"}}},
            CountScan{"{} |= `route`", {}, 1min, 2min}, CountScan{"{} | json", {}, 1min, 90s, {.names = {"route"}}},
            CountScan{.query = "{} | json | unwrap took",
                      .step = 1min,
                      .range = 1min,
                      .labels = {.names = {"route"}},
                      .accumulation = Accumulation::kDistribution}}) {
        SCOPED_TRACE(fmt::format("{} at {} ns", scan.query, offset.count()));
        scan.time_range = {start_ns + 1, start_ns + kLengthNs + scan.range.count()};
        const uint64_t old_count = shard.decoded_row_count;
        EXPECT_TRUE(shard.run_scan(scan) == shard.compute_expected(scan));
        if (cache_bytes > 0 || scan.range == 90s) continue;
        EXPECT_LT(shard.decoded_row_count - old_count, kRowCount * (offset == 30s ? 0.75 : 0.4));
        EXPECT_LE(shard.statistics.matched_line_count, kRowCount);
      }
    }
  }
}

TEST_P(RollupCountTest, PercentilesAndVolumesDecodeNothing) {
  for (CountScan scan : {make_scan("{service=`json`} | json | unwrap took", {"level"}),
                         make_scan("{service=`logfmt`} | logfmt | unwrap duration(took)", {})}) {
    scan.accumulation = Accumulation::kDistribution;
    EXPECT_EQ(check_scan(scan), 0) << scan.query;
  }
  CountScan volume = make_scan("{}", {"level", "service"});
  volume.counts_bytes = true;
  volume.time_range = {volume.time_range.min_ns - 1, volume.time_range.max_ns - 1};
  EXPECT_EQ(check_scan(volume), 0);
}

TEST_P(RollupCountTest, KeysOfManyValuesAreScanned) {
  EXPECT_GT(check_scan(make_scan("{} | json | user=~`.*77`", {"service"})), 0);
}

TEST_P(RollupCountTest, AnUnalignedWindowDecodesOnlyTheMinutesThatItCuts) {
  for (CountScan scan : {make_scan("{} |= `timeout`", {"level"}), make_scan("{service=`fields`}", {"host"})}) {
    scan.step = scan.range = 19min;
    scan.time_range = {kStartNs + 123'456'789, kStartNs + 123'456'788 + scan.range.count()};
    const uint64_t row_count = check_scan(scan);
    EXPECT_GT(row_count, 0) << scan.query;
    // Each of two services has four granules.
    EXPECT_LE(row_count, 4 * 8192) << scan.query;
  }
}

TEST_P(RollupCountTest, DeletedRowsAreNotCountedBeforeOrAfterTheirRewrite) {
  shard.delete_rows([](std::string_view message) { return message.starts_with("timeout after 1"); });
  const CountScan scan = make_scan("{} |= `timeout`", {"service"});
  EXPECT_GT(check_scan(scan), 0);
  shard.merge_all_parts();
  EXPECT_EQ(check_scan(scan), 0);
}

TEST(RollupSlotTest, ARowThatOnlyTheStagesDecideCostsAScanOfItsMinute) {
  for (const auto& [parser, regular, irregular] : {std::tuple("json", R"({"status":200})", R"({"status":500,"cut)"),
                                                   std::tuple("logfmt", "status=200", "a status=500")}) {
    std::vector<TestRow> rows(200'000);
    for (size_t index = 0; index < rows.size(); ++index) {
      const auto offset_ns = static_cast<int64_t>(index * kMinuteCount * kMinuteNs / rows.size());
      rows[index] = {kStartNs + 1 + offset_ns, "api", "info", index == 77'777 ? irregular : regular};
    }
    TestShard shard({.count_cache_bytes = 0});
    shard.insert_rows(std::move(rows));
    shard.merge_all_parts();
    const CountScan scan{fmt::format("{{}} | {}", parser),
                         {kStartNs + 1, kStartNs + (kMinuteCount * kMinuteNs)},
                         5min,
                         5min,
                         {.names = {"status"}}};
    EXPECT_EQ(shard.run_scan(scan), shard.compute_expected(scan)) << parser;
    EXPECT_GT(shard.decoded_row_count, 0) << parser;
    EXPECT_LE(shard.decoded_row_count, 3 * 8192) << parser;
  }
}

INSTANTIATE_TEST_SUITE_P(FromRollupsOrRows, RollupCountTest, testing::Values(0, UINT64_MAX));

}  // namespace
}  // namespace wintrail
