// Rollups and the words of lines spare a search some granules, and must not change its lines.

#include <gtest/gtest.h>

#include "part/rollup/line_words.h"
#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

constexpr int64_t kMinuteNs = 60'000'000'000;

class LogPruningTest : public testing::Test {
 protected:
  // Returns the number of rows that were decoded.
  static uint64_t check_lines(TestShard& shard, const LogScan& scan) {
    const uint64_t old_count = shard.decoded_row_count;
    std::vector<std::string> lines;
    for (const ResultLine& line : shard.run_scan(scan).lines) lines.emplace_back(line.text.get_view());
    std::vector<std::string> expected = shard.compute_expected(scan);
    expected.resize(std::min<size_t>(expected.size(), scan.limit));
    EXPECT_EQ(lines, expected) << scan.query;
    return shard.decoded_row_count - old_count;
  }

  static void insert_merged_rows(TestShard& shard, std::vector<TestRow> rows) {
    shard.insert_rows(std::move(rows));
    shard.merge_parts(shard.get_part_count() - 1, shard.get_part_count());
  }

  SeededRandom random{1};
};

TEST_F(LogPruningTest, ASparseRunAroundTheStartOfAScanIsNotDecoded) {
  TestShard shard({.count_cache_bytes = 0});
  std::vector<TestRow> rows;
  for (int64_t minute = 0; minute < 400; minute += 10)
    rows.push_back({(minute * kMinuteNs) + 1, "api", "info", "skewed"});
  insert_merged_rows(shard, rows);
  insert_merged_rows(shard, {{(195 * kMinuteNs) + 1, "api", "info", "present"}});
  EXPECT_LT(check_lines(shard, {"{service=`api`}", {0, 199 * kMinuteNs}, false, 1}), rows.size());
  EXPECT_LT(check_lines(shard, {"{service=`api`}", {192 * kMinuteNs, 400 * kMinuteNs}, true, 1}), rows.size());
  EXPECT_GT(check_lines(shard, {"{service=`api`}", {0, 199 * kMinuteNs}, false, 2}), rows.size());
}

TEST_F(LogPruningTest, AGranuleWhoseMatchesAreOldIsNotDecoded) {
  TestShard shard({.count_cache_bytes = 0});
  std::vector<TestRow> rows;
  for (int64_t minute = 0; minute < 10; ++minute) {
    rows.push_back({(minute * kMinuteNs) + 1, "api", "info", "a timeout"});
    rows.push_back({(minute * kMinuteNs) + 2, "api", "error", minute < 3 ? "a timeout" : "a conflict"});
  }
  insert_merged_rows(shard, rows);
  insert_merged_rows(shard, {{(5 * kMinuteNs) + 1, "api", "error", "a timeout"}});
  LogScan scan{"{service=`api`, level=`error`} |= `timeout`", {0, 10 * kMinuteNs}, false, 1};
  EXPECT_LT(check_lines(shard, scan), rows.size());
  scan.limit = 2;
  EXPECT_GT(check_lines(shard, scan), rows.size());
  // The rollups of a tiered part would take more requests than its granule.
  scan.limit = 1;
  shard.tier_parts({});
  EXPECT_GT(check_lines(shard, scan), rows.size());
}

TEST_F(LogPruningTest, RandomPagesOfSkewedRowsEqualThoseOfTheStages) {
  const std::string trace = std::string(520, '.') + "\n\tat Worker.run(Worker.java:12)\n\tat Pool.take: ";
  for (int round = 0; round < 30 && !HasFailure(); ++round) {
    TestShard shard({.count_cache_bytes = round % 2 == 0 ? 0U : 1U << 20});
    for (int64_t part = 0; part < 6; ++part) {
      std::vector<TestRow> rows(random.draw_integer(1, 60));
      for (TestRow& row : rows) {
        const auto minute = static_cast<int64_t>(random.draw_bool(0.3) ? random.draw_index(200) : 90 + part);
        row = {(minute * kMinuteNs) + random.draw_element<int64_t>({0, 0, 1, kMinuteNs / 2, kMinuteNs - 1}),
               random.draw_element<std::string>({"api", "api", "db"}),
               random.draw_element<std::string>({"info", "error"}),
               (random.draw_bool(0.2) ? trace : "") +
                   random.draw_element<std::string>({"timeout 7", "Timeout", "failed", "done", "状態"})};
      }
      random.draw_bool(0.7) ? insert_merged_rows(shard, std::move(rows)) : shard.insert_rows(std::move(rows));
    }
    for (int index = 0; index < 30; ++index) {
      const auto start_ns = static_cast<int64_t>(random.draw_index(200)) * kMinuteNs / 2;
      const LogScan scan{random.draw_element<std::string>(
                             {"{service=`api`}", "{service=`api`, level=`error`}", "{service=~`api|db`}"}) +
                             random.draw_element({"", "", " |= `timeout`", " |= `take: f`", " |~ `(?i)WORKER`",
                                                  " |= `状態`", " != `Pool`", " |= `12)\n\tat`", " |= `out 7`"}),
                         {start_ns, start_ns + (static_cast<int64_t>(random.draw_index(200)) * kMinuteNs / 2)},
                         random.draw_bool(0.5),
                         random.draw_element({1U, 3U, 20U})};
      check_lines(shard, scan);
      EXPECT_EQ(shard.read_all_pages(scan), shard.compute_expected(scan)) << scan.query;
    }
  }
}

TEST(LineWordsTest, RuleOutOnlyWhatNoLineHas) {
  columnar::ByteBuffer lines;
  for (int index = 0; index < 2000; ++index)
    lines.append(fmt::format("\n\tat AbstractWorker.run(Worker.java:{})\n\tat AbstractWriter.状態", index));
  const columnar::LineWords words(lines.get_view());
  EXPECT_LT(words.estimate_memory_bytes(), 100);
  for (const std::string_view text : {"Worker.run(", "tWriter", "java:17", "状態", "17", "x\n"})
    EXPECT_TRUE(words.may_contain(text, /*ignores_ascii_case=*/false)) << text;
  EXPECT_TRUE(words.may_contain("abstractwriter", /*ignores_ascii_case=*/true));
  for (const std::string_view text : {"abstractwriter", "timeout", "runWorker"})
    EXPECT_FALSE(words.may_contain(text, /*ignores_ascii_case=*/false)) << text;
}

TEST_F(LogPruningTest, LinesWithManyWordsRuleOutNothing) {
  columnar::ByteBuffer lines;
  for (int index = 0; index < 20'000; ++index) lines.push_back(index % 8 == 0 ? '\n' : 'a' + random.draw_index(26));
  const columnar::LineWords words(lines.get_view());
  EXPECT_EQ(words.estimate_memory_bytes(), 0);
  EXPECT_TRUE(words.may_contain("Absent", /*ignores_ascii_case=*/false));
}

}  // namespace
}  // namespace wintrail
