// A refresh of a sliding window must be exact, and read little more than the new rows.

#include <gtest/gtest.h>

#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr int64_t kStartNs = 1'800'000'000 * kSecondNs;
constexpr int64_t kBlockSeconds = 15;
constexpr int64_t kBlockRowCount = 200;
constexpr int64_t kWindowBlockCount = 160;

class WindowCacheTest : public testing::Test {
 protected:
  WindowCacheTest() {
    while (block_count < kWindowBlockCount) insert_block();
  }

  // One row in 20 is up to two hours early or late. Every eight blocks are merged.
  void insert_block() {
    std::vector<TestRow> rows;
    for (int64_t index = 0; index < kBlockRowCount; ++index) {
      const int64_t skew_seconds = index % 20 == 0 ? static_cast<int64_t>(random.draw_index(14'400)) - 7200 : 0;
      rows.push_back({get_end_ns() + (index * kBlockSeconds * kSecondNs / kBlockRowCount) + (skew_seconds * kSecondNs),
                      fmt::format("service-{}", random.draw_index(5)),
                      "info",
                      "done",
                      {{"host", fmt::format("host-{}", random.draw_index(40))}, {"took", std::to_string(index % 7)}}});
    }
    shard.insert_rows(std::move(rows));
    if (++block_count % 8 == 0) shard.merge_parts(shard.get_part_count() - 8, shard.get_part_count());
  }

  int64_t get_end_ns() const { return kStartNs + (block_count * kBlockSeconds * kSecondNs); }

  // With 40 series, the counts of single granules are not cached. Returns the number of rows that were counted.
  uint64_t refresh_scan(CountScan scan, int64_t delay_ns = 0) {
    scan.labels.names = {"host"};
    const int64_t end_ns = get_end_ns() + delay_ns;
    scan.time_range = {end_ns - (kWindowBlockCount * kBlockSeconds * kSecondNs) + 1, end_ns};
    EXPECT_TRUE(shard.run_scan(scan) == shard.compute_expected(scan)) << "after block " << block_count;
    return shard.statistics.matched_line_count;
  }

  // Returns the mean number of rows that a refresh counts, as a multiple of the new rows.
  double measure_refreshes(const CountScan& scan, const std::function<int64_t()>& draw_delay_ns) {
    constexpr int kWarmupCount = 3;
    constexpr int kRefreshCount = 24;
    uint64_t row_count = 0;
    for (int refresh = -kWarmupCount; refresh < kRefreshCount; ++refresh, insert_block()) {
      const uint64_t counted_row_count = refresh_scan(scan, draw_delay_ns());
      row_count += refresh < 0 ? 0 : counted_row_count;
    }
    return static_cast<double>(row_count) / (kRefreshCount * kBlockRowCount);
  }

  const CountScan range_scan{.query = "{}", .step = 15s, .range = 60s};
  const CountScan instant_scan{.query = "{}", .step = 2400s, .range = 2400s};
  TestShard shard;
  SeededRandom random{1};
  int64_t block_count = 0;
};

TEST_F(WindowCacheTest, AlignedRangeQueryCountsLittleMoreThanTheNewRows) {
  EXPECT_LT(measure_refreshes(range_scan, [] { return 0; }), 2.5);
}

TEST_F(WindowCacheTest, PercentilesAreCachedToo) {
  const CountScan scan{
      .query = "{} | unwrap took", .step = 15s, .range = 60s, .accumulation = Accumulation::kDistribution};
  EXPECT_LT(measure_refreshes(scan, [] { return 0; }), 2.5);
}

TEST_F(WindowCacheTest, InstantQueryAtRegularTimesCountsLittleMoreThanTheNewRows) {
  EXPECT_LT(measure_refreshes(instant_scan, [] { return 0; }), 4);
}

TEST_F(WindowCacheTest, InstantQueryAtArbitraryTimesAlsoCountsItsEdge) {
  EXPECT_LT(measure_refreshes(instant_scan, [&] { return static_cast<int64_t>(random.draw_index(3 * kSecondNs)); }), 8);
}

TEST_F(WindowCacheTest, CountsOfAnotherHistoryOrOfDroppedBlocksAreNotReused) {
  const uint64_t row_count = refresh_scan(range_scan);
  EXPECT_EQ(refresh_scan(range_scan), 0);
  shard.change_history();
  EXPECT_EQ(refresh_scan(range_scan), row_count);
  shard.drop_first_part();
  EXPECT_GT(refresh_scan(range_scan), row_count / 2);
}

TEST_F(WindowCacheTest, RepeatedLogQueryReadsOnlyNewParts) {
  const LogScan scan{
      .query = "{host=`host-7`} | took > 5", .time_range = {kStartNs, get_end_ns() + (600 * kSecondNs)}, .limit = 50};
  const auto count_decoded_rows = [&] {
    const uint64_t old_count = shard.decoded_row_count;
    EXPECT_EQ(shard.run_scan(scan).lines.size(), scan.limit);
    return shard.decoded_row_count - old_count;
  };
  EXPECT_GT(count_decoded_rows(), 20 * kBlockRowCount);
  EXPECT_EQ(count_decoded_rows(), 0);
  insert_block();
  EXPECT_LE(count_decoded_rows(), 2 * kBlockRowCount);
  shard.change_history();
  EXPECT_GT(count_decoded_rows(), 20 * kBlockRowCount);
}

// Timestamps are few, so that the end of a page often falls among equal ones.
TEST(LineCacheTest, RepeatedLogQueriesReturnTheLinesOfAFreshScan) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SeededRandom random(seed);
    TestShard shard;
    const uint64_t time_count = random.draw_element<uint64_t>({8, 60, 1000});
    const auto draw_time = [&] { return static_cast<int64_t>(random.draw_index(time_count)) * kSecondNs; };
    for (int block = 0; block < 12; ++block) {
      std::vector<TestRow> rows(random.draw_element<size_t>({1, 10, 80}));
      for (TestRow& row : rows) {
        row = {draw_time(), random.draw_element<std::string>({"api", "db"}), "info",
               std::to_string(random.draw_index(1000))};
      }
      shard.insert_rows(std::move(rows));
      if (const size_t count = shard.get_part_count(); count > 2 && random.draw_bool(0.4))
        shard.merge_parts(count - 3, count);
      if (shard.get_part_count() > 1 && random.draw_bool(0.05)) shard.drop_first_part();
      for (size_t count = random.draw_index(4); count > 0; --count) {
        const LogScan scan{.query = random.draw_element<std::string>({"{}", "{} |= `1`"}),
                           .time_range = {draw_time() / 4, (draw_time() / 4) + std::max(draw_time(), draw_time())},
                           .limit = random.draw_element<uint32_t>({3, 10, 10, 100}),
                           .format = LineFormat::kNativeWithProvenance,
                           .sufficient_line_count = random.draw_element<uint32_t>({2, UINT32_MAX}),
                           .max_bytes = random.draw_element<uint64_t>({700, 100'000}),
                           .needs_first_line = true};
        EXPECT_EQ(shard.read_all_pages(scan), shard.compute_expected(scan)) << "seed " << seed;
      }
    }
  }
}

TEST(CheckpointTest, RepetitionsOfACancelledScanContinueIt) {
  TestShard shard;
  for (int64_t block = 0; block < 10; ++block) {
    std::vector<TestRow> rows;
    rows.reserve(1000);
    for (int64_t index = 0; index < 1000; ++index) {
      rows.push_back({kStartNs + ((block + (index % 3)) * kSecondNs), "api", "info",
                      fmt::format("n={} {:20000}", index % 50, "")});
    }
    shard.insert_rows(std::move(rows));
  }
  const CountScan scan{
      "{} | logfmt --strict | n != `7`", {kStartNs, kStartNs + (20 * kSecondNs) - 1}, 1s, 1s, {.names = {"n"}}};
  shard.cost_limit = 200ms;
  int attempt_count = 1;
  const auto run_scan = [&] { return capture_failure([&] { return shard.run_scan(scan); }); };
  Result<TestShard::Cells> cells = run_scan();
  for (; !cells && attempt_count < 10; ++attempt_count) cells = run_scan();
  EXPECT_GT(attempt_count, 1);
  ASSERT_TRUE(cells);
  EXPECT_EQ(*cells, shard.compute_expected(scan));
}

// The pipeline is expensive enough to get cells. Its windows never share a bound with an earlier one.
TEST(WindowCellTest, RangeQueryAtArbitraryTimesScansOnlyTheCellsThatItsStepsCut) {
  constexpr int64_t kBlockNs = 5 * kSecondNs;
  constexpr int64_t kRowCount = 100;
  for (const bool is_distribution : {false, true}) {
    TestShard shard;
    SeededRandom random(1);
    int64_t end_ns = kStartNs;
    const auto insert_block = [&] {
      std::vector<TestRow> rows;
      rows.reserve(kRowCount);
      for (int64_t index = 0; index < kRowCount; ++index) {
        const auto delay_ns = static_cast<int64_t>(index == 0 ? random.draw_index(900 * kSecondNs) : 0);
        rows.push_back({end_ns + (index * kBlockNs / kRowCount) - delay_ns, "api", "info",
                        fmt::format("n={} v={} {:2000}", random.draw_index(40), index % 5, "")});
      }
      shard.insert_rows(std::move(rows));
      end_ns += kBlockNs;
    };
    for (int block = 0; block < 144; ++block) insert_block();
    CountScan scan{.query = is_distribution ? "{} | logfmt --strict | unwrap v" : "{} | logfmt --strict | v > 0",
                   .step = 60s,
                   .range = is_distribution ? 60s : 90s,
                   .labels = {.names = {"n"}},
                   .accumulation = is_distribution ? Accumulation::kDistribution : Accumulation::kCount};
    std::vector<uint64_t> row_counts;
    for (int refresh = 0; refresh < 14; ++refresh, insert_block()) {
      if (refresh % 5 == 4) shard.merge_parts(shard.get_part_count() - 4, shard.get_part_count());
      const int64_t max_ns = end_ns - static_cast<int64_t>(random.draw_index(kBlockNs));
      scan.time_range = {max_ns - (600 * kSecondNs) - scan.range.count() + 1, max_ns};
      EXPECT_TRUE(shard.run_scan(scan) == shard.compute_expected(scan)) << "refresh " << refresh;
      row_counts.push_back(shard.statistics.matched_line_count);
    }
    EXPECT_LT(std::ranges::max(std::span(row_counts).subspan(2)), row_counts[0] / 2);
  }
}

// The cache sizes select the timestamps of all rows, of those at the ends, and of none.
TEST(RowTimesTest, WindowsAtArbitraryTimesAreExactAndScanOnlyNewRows) {
  for (const auto& [cache_bytes, step] :
       {std::pair(48 << 20, 60s), {48 << 20, 600s}, {1 << 20, 600s}, {50'000, 600s}}) {
    SCOPED_TRACE(fmt::format("{} bytes, step {}", cache_bytes, step.count()));
    TestShard shard({.count_cache_bytes = static_cast<uint64_t>(cache_bytes)});
    SeededRandom random(1);
    int64_t now_ns = kStartNs;
    const auto insert_block = [&](int64_t row_count) {
      std::vector<TestRow> rows(row_count);
      for (TestRow& row : rows) {
        // Whole seconds fall on the bounds of cells, and repeat.
        const int64_t offset_ns = random.draw_index(random.draw_bool(0.05) ? 2000 * kSecondNs : 10 * kSecondNs);
        row = {now_ns + (random.draw_bool(0.05) ? -offset_ns : offset_ns), fmt::format("s{}", random.draw_index(9)),
               random.draw_bool(0.5) ? "error" : "info"};
        if (random.draw_bool(0.3)) row.timestamp_ns -= row.timestamp_ns % kSecondNs;
      }
      shard.insert_rows(std::move(rows));
      now_ns += 10 * kSecondNs;
      if (random.draw_bool(0.2) && shard.get_part_count() > 3)
        shard.merge_parts(shard.get_part_count() - 3, shard.get_part_count());
    };
    for (int block = 0; block < 60; ++block) insert_block(200);
    CountScan scan{.query = "{level=`error`}", .step = step, .range = step, .labels = {.names = {"service"}}};
    int scanless_count = 0;
    for (int refresh = 0; refresh < 120; ++refresh) {
      // The burst exceeds every estimate but that of the largest cache.
      if (refresh % 4 == 0) insert_block(refresh == 100 ? 20'000 : 200);
      const int64_t end_ns = now_ns - static_cast<int64_t>(random.draw_index(2 * kSecondNs));
      scan.time_range = {end_ns - (600 * kSecondNs) + 1, end_ns};
      ASSERT_TRUE(shard.run_scan(scan) == shard.compute_expected(scan)) << "refresh " << refresh;
      scanless_count += shard.statistics.scanned_line_count == 0 ? 1 : 0;
    }
    if (cache_bytes >= 1 << 20) EXPECT_GT(scanless_count, 60);
  }
}

TEST(WindowLimitTest, SeriesAfterTheWindowDoNotCountAgainstTheLimit) {
  TestShard shard({.max_series_count = 10});
  std::vector<TestRow> rows = {{kStartNs + 1, "inside"}};
  for (int index = 0; index < 20; ++index)
    rows.push_back({kStartNs + (1001 * kSecondNs), fmt::format("later-{}", index)});
  shard.insert_rows(std::move(rows));
  const CountScan scan{"{}", {kStartNs + 1, kStartNs + (1000 * kSecondNs)}, 1s, 1s, {.names = {"service"}}};
  EXPECT_EQ(shard.run_scan(scan), shard.compute_expected(scan));
}

}  // namespace
}  // namespace wintrail
