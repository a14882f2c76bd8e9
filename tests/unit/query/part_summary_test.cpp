// Counts of all services that summaries in memory answer, once earlier counts have read the same labels.

#include <gtest/gtest.h>

#include "part/service_key.h"
#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr int64_t kMinuteNs = 60 * kSecondNs;
constexpr int64_t kStartNs = 30'000'000 * kMinuteNs;
constexpr int64_t kBlockLengthNs = 50 * kSecondNs;
constexpr size_t kBlockCount = 6;
constexpr size_t kBlockRowCount = 4000;

// The parameter is QueryOptions::count_cache_bytes.
class PartSummaryTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Three blocks are merged. A twentieth of the rows is late or early, and some lie on whole minutes.
  PartSummaryTest() {
    for (size_t block = 0; block < kBlockCount; ++block) {
      std::vector<TestRow> rows(kBlockRowCount);
      for (TestRow& row : rows) {
        int64_t timestamp_ns = kStartNs + (block * kBlockLengthNs) + random.draw_index(kBlockLengthNs);
        if (random.draw_bool(0.05)) timestamp_ns += random.draw_index(120 * kMinuteNs) - (100 * kMinuteNs);
        row = draw_row(random.draw_bool(0.02) ? timestamp_ns / kMinuteNs * kMinuteNs : timestamp_ns);
      }
      shard.insert_rows(std::move(rows));
    }
    shard.merge_parts(0, 3);
  }

  TestRow draw_row(int64_t timestamp_ns) {
    TestRow row{timestamp_ns, fmt::format("s{}", random.draw_index(12)),
                random.draw_element<std::string>({"info", "info", "warn", "error"}),
                fmt::format("request {}", random.draw_index(10))};
    if (random.draw_bool(0.7)) {
      row.fields.push_back({"status", std::to_string(random.draw_element({200, 404, 500, 503})), FieldType::kJson});
      row.fields.push_back({"user", std::to_string(random.draw_index(1'000'000))});
    }
    if (row.service == "s1") row.fields.push_back({"state", random.draw_element<std::string>({"7", "ok", ""})});
    if (row.service == "s2") row.fields.push_back({fmt::format("{}app", kStreamLabelPrefix), "shop"});
    if (row.service == "s3") row.fields.push_back({"service_name", "alias"});
    if (row.service == "s4") row.service = make_service_key("other", "s4");
    return row;
  }

  static CountScan make_scan(std::string query, std::vector<std::string> names, int64_t min_ns, Duration step,
                             int64_t step_count) {
    return {
        std::move(query), {min_ns, min_ns + (step_count * step.count()) - 1}, step, step, {.names = std::move(names)}};
  }

  // Returns the number of rows that were decoded.
  uint64_t check_scan(const CountScan& scan, const std::string& tenant = {}) {
    const uint64_t old_count = shard.decoded_row_count;
    EXPECT_TRUE(shard.run_scan(scan, tenant) == shard.compute_expected(scan, tenant))
        << scan.query << " from " << scan.time_range.min_ns << " by " << scan.step.count();
    return shard.decoded_row_count - old_count;
  }

  // Each has another filter and window, so that no cached result applies.
  uint64_t check_status_scan(const std::string& tenant = {}) {
    ++scan_count;
    return check_scan(make_scan(fmt::format("{{}} | status >= {}", 300 + scan_count), {"service"},
                                kStartNs - (30 * kMinuteNs) - (scan_count * 1'234'567'891), 1h, 1),
                      tenant);
  }
  void build_status_summaries() {
    for (int index = 0; index < 20; ++index) check_status_scan();
  }

  SeededRandom random{1};
  TestShard shard{{.count_cache_bytes = GetParam()}};
  int64_t scan_count = 0;
};

TEST_P(PartSummaryTest, NewFiltersAndWindowsOnKnownLabelsDecodeNothing) {
  EXPECT_GT(check_status_scan(), 0);
  build_status_summaries();
  EXPECT_EQ(check_status_scan(), 0);
  EXPECT_EQ(
      check_scan(make_scan("{service=~`s1.*`} | status = 404 or status > 500", {"status"}, kStartNs + 1, 1min, 9)), 0);
  EXPECT_EQ(check_scan(make_scan("{}", {"service", "status"}, kStartNs - (90 * kMinuteNs), 2min, 60)), 0);
}

TEST_P(PartSummaryTest, AWindowScansOnlyThePartsThatItCuts) {
  build_status_summaries();
  const uint64_t row_count = check_scan(
      make_scan("{} | status < 500", {"service"}, kStartNs + (4 * kBlockLengthNs) + (25 * kSecondNs), 1h, 1));
  EXPECT_GT(row_count, 0);
  EXPECT_LT(row_count, 2 * kBlockRowCount);
}

TEST_P(PartSummaryTest, ServicesMayComeAndGo) {
  for (const size_t service_count : {20, 1500, 3, 40}) {
    std::vector<TestRow> rows(kBlockRowCount);
    for (TestRow& row : rows) {
      row = draw_row(kStartNs + random.draw_index(kBlockLengthNs));
      row.service = fmt::format("s{}", service_count + random.draw_index(service_count));
      row.level = "info";
    }
    shard.insert_rows(std::move(rows));
    for (int index = 0; index < 4; ++index) check_status_scan();
  }
  check_scan(make_scan("{service!=`s21`}", {"service", "status"}, kStartNs, 1min, 5));
}

TEST_P(PartSummaryTest, DeletionsAndOtherTenantsDoNotUseTheSummary) {
  build_status_summaries();
  EXPECT_GT(check_status_scan("other"), 0);
  shard.delete_rows([](std::string_view message) { return message == "request 3"; });
  EXPECT_GT(check_status_scan(), 0);
  shard.merge_all_parts();
  build_status_summaries();
}

TEST_P(PartSummaryTest, ALabelOfManyValuesIsTriedEverMoreRarely) {
  const auto check_user_scan = [&](int index) {
    return check_scan(make_scan(fmt::format("{{}} | user > {}", index), {}, kStartNs - (200 * kMinuteNs), 5h, 1));
  };
  constexpr int kScanCount = 40;
  const uint64_t first_count = check_user_scan(0);
  uint64_t row_count = 0;
  for (int index = 1; index <= kScanCount; ++index) row_count += check_user_scan(index);
  EXPECT_LT(row_count, first_count * (kScanCount + 5));
}

TEST_P(PartSummaryTest, RandomCountsGiveTheAnswerOfTheStages) {
  const std::vector<std::pair<std::vector<std::string>, std::vector<std::string>>> label_sets = {
      {{"{level=`error`}", "{level!~`e.*`, service=~`s1.*`}", "{service!=``} | level=`warn` or level=`info`"},
       {"level", "service"}},
      {{"{} | status >= 500", "{status!=`404`}", "{} | status=``", "{service_name=~`a.*|s5.*`} | status < 450"},
       {"service_name", "status"}},
      // In the Loki dialect, a value that is no number sets an error.
      {{"{} | state > 3", "{} | state != `ok` | state > 3", "{} | state > 3 or app = `shop`"}, {"app", "state"}},
      {{"{detected_level!=`info`}", "{} | service = `s2` or detected_level = `warn`"}, {"detected_level", "service"}}};
  for (int index = 0; index < 500; ++index) {
    const auto& [queries, names] = label_sets[random.draw_index(label_sets.size())];
    const int64_t offset_ns = random.draw_element<int64_t>({0, 1, 17'321'000'000});
    CountScan scan = make_scan(queries[random.draw_index(queries.size())], names,
                               kStartNs + ((random.draw_index(12) - 8) * kMinuteNs) + offset_ns,
                               random.draw_element<Duration>({20s, 1min, 2min, 1h}), 1 + random.draw_index(8));
    if (random.draw_bool(0.5)) scan.labels.names.erase(scan.labels.names.begin() + random.draw_index(2));
    scan.dialect = random.draw_element({logql::Dialect::kNative, logql::Dialect::kLoki});
    scan.fails_on_error = random.draw_bool(0.5);
    check_scan(scan, random.draw_bool(0.1) ? "other" : "");
  }
}

TEST(SummaryCacheTest, TablesThatDoNotFitTogetherAreNotBuiltAgainAndAgain) {
  constexpr size_t kPartCount = 24;
  constexpr size_t kRowCount = 600;
  constexpr int kScanCount = 40;
  TestShard shard({.index_cache_bytes = 300 << 10, .count_cache_bytes = 0});
  for (size_t part = 0; part < kPartCount; ++part) {
    std::vector<TestRow> rows(kRowCount);
    for (int64_t index = 0; TestRow & row : rows) {
      row = {
          kStartNs + ++index, fmt::format("s{}", index % 30), "info", "text", {{"status", std::to_string(index / 30)}}};
    }
    shard.insert_rows(std::move(rows));
  }
  for (int index = 0; index < kScanCount; ++index) {
    const CountScan scan{
        fmt::format("{{}} | status != {}", index), {kStartNs, kStartNs + kMinuteNs}, 1h, 1h, {.names = {"service"}}};
    EXPECT_TRUE(shard.run_scan(scan) == shard.compute_expected(scan));
  }
  // Three scans read every part, and the later ones only the fifth whose tables do not fit.
  EXPECT_LT(shard.decoded_row_count, kScanCount * kPartCount * kRowCount * 3 / 10);
}

INSTANTIATE_TEST_SUITE_P(CountCache, PartSummaryTest, testing::Values(0, 48 << 20));

}  // namespace
}  // namespace wintrail
