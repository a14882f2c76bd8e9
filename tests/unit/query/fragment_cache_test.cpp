// Searches through the FragmentCache must give the answers of the lines, whatever it holds, within its capacity.

#include <gtest/gtest.h>

#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

constexpr int64_t kEndNs = 1000;

class FragmentCacheTest : public testing::Test {
 protected:
  std::string draw_word() {
    std::string word(8, ' ');
    for (char& letter : word) letter = static_cast<char>('g' + random.draw_index(20));
    return word;
  }

  // The ids make a part large enough to have room for its fragments. Each part has 300 services of 100 rows, with the
  // same 3,000 statements unless `is_text_new`.
  void insert_parts(TestShard& shard, size_t part_count, bool is_text_new = false) {
    for (size_t part = 0; part < part_count; ++part) {
      if (is_text_new || words.empty())
        std::ranges::generate(words = std::vector<std::string>(3000),
                              [this] { return draw_word() + " " + draw_word(); });
      std::vector<TestRow> rows;
      for (size_t index = 0; index < 30'000; ++index) {
        const size_t service = index / 100;
        rows.push_back({static_cast<int64_t>(random.draw_index(kEndNs)), fmt::format("service-{:03}", service), "info",
                        fmt::format("{} {} for {:016x}{:016x}{:016x}", words[(10 * service) + (index % 10)],
                                    index % 100 < 3 ? "timeout" : "done", random.draw_bits(), random.draw_bits(),
                                    random.draw_bits())});
      }
      shard.insert_rows(std::move(rows));
      shard.merge_parts(shard.get_part_count() - 1, shard.get_part_count());
    }
  }

  static CountScan make_scan(const std::string& query) {
    return {query, {0, kEndNs}, Duration(kEndNs + 1), Duration(kEndNs + 1), {.names = {"service"}}};
  }

  // Returns the number of rows that were decoded.
  static uint64_t check_count(TestShard& shard, const std::string& query) {
    const uint64_t old_count = shard.decoded_row_count;
    EXPECT_EQ(shard.run_scan(make_scan(query)), shard.compute_expected(make_scan(query))) << query;
    return shard.decoded_row_count - old_count;
  }

  static Duration measure_cost(TestShard& shard, const std::string& query) {
    check_count(shard, query);
    return shard.total_cost;
  }

  SeededRandom random{1};
  std::vector<std::string> words;
};

TEST_F(FragmentCacheTest, PartsShareTheirTextAndANewWordReusesIt) {
  TestShard shard({.count_cache_bytes = 0});
  insert_parts(shard, 1);
  check_count(shard, "{} |= `timeout`");
  const uint64_t first_part_bytes = shard.get_caches().indexes.get_used_bytes();
  insert_parts(shard, 3);
  const Duration cold_cost = measure_cost(shard, "{} |= `timeout`");
  EXPECT_LT(shard.get_caches().indexes.get_used_bytes(), 2 * first_part_bytes);
  EXPECT_LT(measure_cost(shard, "{} |= `" + words[5] + "`"), cold_cost / 2);
}

TEST_F(FragmentCacheTest, SearchesOfOneServiceFillIt) {
  TestShard shard({.count_cache_bytes = 0});
  insert_parts(shard, 2);
  EXPECT_GT(check_count(shard, "{service=`service-007`} |= `timeout`"), 0);
  for (int index = 0; index < 8; ++index) shard.run_scan(make_scan("{service=`service-100`} |= `" + draw_word() + "`"));
  EXPECT_EQ(check_count(shard, "{service=`service-201`} |= `timeout` != `absent`"), 0);
}

TEST_F(FragmentCacheTest, ASearchOfOneServiceSkipsTheTextOfTheOthers) {
  TestShard shard({.count_cache_bytes = 0});
  insert_parts(shard, 2);
  check_count(shard, "{} |= `timeout`");
  const Duration unindexed_cost = measure_cost(shard, "{service=`service-007`} |= `timeout`");
  for (const std::string service : {"000", "001", "150", "298", "299"})
    EXPECT_EQ(check_count(shard, "{service=`service-" + service + "`} |= `timeout` != `" + words[0] + "`"), 0);
  EXPECT_LT(measure_cost(shard, "{service=`service-008`} |= `timeout`"), unindexed_cost / 2);
}

TEST_F(FragmentCacheTest, ASearchLargerThanTheCacheKeepsSomeHitsWithinTheCapacity) {
  constexpr uint64_t kCapacityBytes = 2 << 20;
  TestShard shard({.index_cache_bytes = kCapacityBytes, .count_cache_bytes = 0});
  insert_parts(shard, 5, /*is_text_new=*/true);
  const Duration cold_cost = measure_cost(shard, "{} |= `timeout`");
  EXPECT_LT(measure_cost(shard, "{} != `timeout`"), cold_cost * 9 / 10);
  EXPECT_LE(shard.get_caches().indexes.get_used_bytes(), kCapacityBytes);
}

TEST_F(FragmentCacheTest, TheTextOfDroppedPartsIsEvicted) {
  constexpr uint64_t kCapacityBytes = 2 << 20;
  TestShard shard({.index_cache_bytes = kCapacityBytes, .count_cache_bytes = 0});
  for (int round = 0; round < 6; ++round) {
    insert_parts(shard, 1, /*is_text_new=*/true);
    const Duration cold_cost = measure_cost(shard, "{} |= `timeout`");
    EXPECT_LT(measure_cost(shard, "{} |= `" + words[5] + "`"), cold_cost / 2) << round;
    EXPECT_LE(shard.get_caches().indexes.get_used_bytes(), kCapacityBytes);
    shard.drop_first_part();
  }
}

TEST_F(FragmentCacheTest, DeletedRowsAreNotCounted) {
  TestShard shard({.count_cache_bytes = 0});
  insert_parts(shard, 2);
  check_count(shard, "{} |= `timeout`");
  shard.delete_rows([&](std::string_view message) { return message.starts_with(words[0]); });
  check_count(shard, "{} |= `timeout`");
  check_count(shard, "{service=`service-000`} |= `timeout`");
  shard.merge_all_parts();
  check_count(shard, "{} |= `" + words[0] + "`");
}

}  // namespace
}  // namespace wintrail
