// Counts that come from the fragments of rollups must equal those of the lines.

#include <gtest/gtest.h>

#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

constexpr int64_t kEndNs = 1000;

class FragmentSummaryTest : public testing::Test {
 protected:
  // A `?` stands for a word that varies, a `#` for a number, and a `%` for a hex value.
  std::string render_statement(std::string_view statement) {
    std::string message;
    for (const char character : statement) {
      if (character == '?') {
        message += random.draw_element<std::string>({"timeout", "Timeout", "failed", "cart", "状態"});
      } else if (character == '#') {
        message += std::to_string(random.draw_index(200));
      } else if (character == '%') {
        message += random.draw_element<std::string>({"0123456789abcdfa", "ed34567890abcdef"});
      } else {
        message += character;
      }
    }
    return message;
  }

  void insert_statements(TestShard& shard, std::span<const std::string> statements, size_t row_count) {
    for (int block = 0; block < 2; ++block) {
      std::vector<TestRow> rows(row_count / 2);
      for (TestRow& row : rows) {
        row = {static_cast<int64_t>(random.draw_index(kEndNs)),
               random.draw_bool(0.8) ? "api" : fmt::format("small-{}", random.draw_index(6)),
               random.draw_element<std::string>({"info", "info", "error"}),
               render_statement(random.draw_element(statements))};
      }
      shard.insert_rows(std::move(rows));
      shard.merge_parts(block, block + 1);
    }
    shard.merge_options.min_rollup_source_row_count = random.draw_element<uint64_t>({0, UINT64_MAX});
    shard.merge_all_parts();
  }

  // Returns the number of rows that were decoded.
  static uint64_t check_count(TestShard& shard, const std::string& query) {
    const CountScan scan{
        query, {0, kEndNs}, Duration(kEndNs + 1), Duration(kEndNs + 1), {.names = {"level", "service"}}};
    const uint64_t old_count = shard.decoded_row_count;
    EXPECT_EQ(shard.run_scan(scan), shard.compute_expected(scan)) << query;
    return shard.decoded_row_count - old_count;
  }

  const std::string trace =
      "request % hit a ?" + std::string(500, '.') + "\n\tat Worker.run(Worker.java:#)\n\tat Pool.take";
  SeededRandom random{1};
};

TEST_F(FragmentSummaryTest, NewWordsAndPhrasesDecodeNothing) {
  TestShard shard({.count_cache_bytes = 0});
  insert_statements(
      shard, std::vector<std::string>{"GET /?/# took #.# ms", "task % ? on try #", R"({"status":#,"msg":"?"})", trace},
      60'000);
  for (const std::string filters : {"|= `timeout`", "|= `failed`", "!= `GET /cart`", "|~ `(?i)timeout`",
                                    "|= `状態` != `healthz`", "|= `took` != `cart`", "|= `absent` |~ `\\d+`"}) {
    EXPECT_EQ(check_count(shard, "{} " + filters), 0) << filters;
    EXPECT_EQ(check_count(shard, "{service=`small-1`, level=`error`} " + filters), 0) << filters;
  }
}

TEST_F(FragmentSummaryTest, RandomFiltersCountTheSameRowsAsTheStages) {
  const std::vector<std::string> all_statements = {"GET /?/# took #.# ms",
                                                   "? # ? # ?",
                                                   "?#?",
                                                   "%il%",
                                                   "% ? %",
                                                   "x # ----",
                                                   "",
                                                   "#",
                                                   "a\xfe? \xfd?",
                                                   "? and\n? #",
                                                   trace,
                                                   std::string(330, '-') + " ? # % ?",
                                                   R"({"status":#,"msg":"?","error":"?"})"};
  const std::vector<std::string> texts = {"timeout", "cart",   "failed", "imeout 1",     "1 cart", "x 1 ----",
                                          "took",    "Worker", "run(",   ".\n\tat",      "and\nc", "状態",
                                          "fail",    "absent", "T /",    "89abcdfa cart"};
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    TestShard shard({.count_cache_bytes = 0});
    std::vector<std::string> statements(random.draw_integer(1, 3));
    for (std::string& statement : statements) statement = random.draw_element(all_statements);
    insert_statements(shard, statements, round % 20 == 0 ? 30'000 : 600);
    for (int index = 0; index < 40; ++index) {
      std::string query = random.draw_element<std::string>({"{}", "{}", "{level=`error`}", "{service!=`api`}"});
      for (size_t count = random.draw_integer(1, 3); count > 0; --count) {
        const std::string& text = random.draw_element(texts);
        query += random.draw_bool(0.8)
                     ? fmt::format(" {} `{}`", random.draw_element({"|=", "!="}), text)
                     : random.draw_element({" |~ `(?i)timeout`", " !~ `cart \\d`", " |= `cart` or `took`"});
      }
      check_count(shard, query);
    }
  }
}

}  // namespace
}  // namespace wintrail
