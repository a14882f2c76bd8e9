#include "query/tie_history.h"

#include <gtest/gtest.h>

#include "part/service_key.h"
#include "support/known_bug.h"
#include "support/seeded_random.h"
#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

TEST(TieHistoryTest, CountIsExactOrUnknownAndKnownForFewContents) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SeededRandom random(seed);
    const auto content_count = random.draw_element<uint64_t>({1, 3, 128, 200, 1'000'000});
    const auto deleted_percent = random.draw_element<uint64_t>({0, 30, 99});
    std::vector<ResultLine> lines(random.draw_integer(2, 600));
    const size_t delivered_count = random.draw_integer(1, std::ssize(lines) - 1);
    std::vector<uint64_t> remaining_hashes;
    uint64_t expected_count = 0;
    for (size_t index = 0; index < lines.size(); ++index) {
      const uint64_t hash = hash_row_content({.message = std::to_string(seed + random.draw_index(content_count))});
      lines[index].key = {.ordinal = index + 1, .mask_position = Position(0), .row_hash = hash};
      if (hash % 100 < deleted_percent) continue;
      if (remaining_hashes.size() < delivered_count) remaining_hashes.push_back(hash);
      expected_count += index < delivered_count ? 1 : 0;
    }
    TieHistory history;
    const size_t first_page_size = random.draw_index(delivered_count);
    extend_tie_history(history, std::span(lines).first(first_page_size));
    extend_tie_history(history, std::span(lines).first(delivered_count).subspan(first_page_size));
    const std::optional<uint64_t> count = count_delivered_lines(history, remaining_hashes);
    if (count || content_count <= 128 || (content_count > 200 && deleted_percent <= 30)) {
      EXPECT_EQ(count, expected_count) << seed;
    }
  }
}

int parse_content(std::string_view text) { return std::stoi(std::string(text.substr(text.find("line ") + 5))); }

// Returns the contents of the lines of `tenant` in a forward scan.
std::vector<int> insert_tied_rows(TestShard& shard, SeededRandom& random, const std::string& tenant) {
  const auto content_count = random.draw_element<int>({300, 1'000'000});
  std::map<std::tuple<int64_t, int, std::string>, std::vector<int>> groups;
  int index = 0;
  for (int block = 0; block < 3; ++block) {
    std::vector<TestRow> rows(random.draw_element<size_t>({200, 2000, 2000, 10'000}));
    const uint64_t time_count = random.draw_element<uint64_t>({1, 1, 2});
    for (TestRow& row : rows) {
      const int content = index++ % content_count;
      const std::string service = random.draw_bool(0.9) ? "a" : "b";
      row = {static_cast<int64_t>(random.draw_index(time_count)), make_service_key(tenant, service),
             content % 5 == 0 ? "debug" : "info", fmt::format("line {}", content)};
      if (row.level == "info") groups[{row.timestamp_ns, block, service}].push_back(content);
    }
    shard.insert_rows(std::move(rows));
  }
  std::vector<int> contents;
  for (const auto& [key, group] : groups) contents.insert(contents.end(), group.begin(), group.end());
  return contents;
}

TEST(TieHistoryTest, CursorOutlivesAnyDeletionsAndMerges) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    TestShard shard;
    const std::string tenant = random.draw_element<std::string>({"", "other"});
    std::vector<int> unread_contents = insert_tied_rows(shard, random, tenant);
    LogScan scan{.query = R"({level="info"})", .is_forward = random.draw_bool(0.5)};
    if (!scan.is_forward) std::ranges::reverse(unread_contents);
    while (!unread_contents.empty()) {
      scan.limit = random.draw_element<uint32_t>({1, 30, 90, 90, 129, 400, 3000});
      const std::vector<ResultLine> lines = shard.run_scan(scan, tenant).lines;
      ASSERT_EQ(lines.size(), std::min<size_t>(scan.limit, unread_contents.size()));
      for (size_t index = 0; index < lines.size(); ++index)
        ASSERT_EQ(parse_content(lines[index].text.get_view()), unread_contents[index]);
      const int last_content = unread_contents[lines.size() - 1];
      unread_contents.erase(unread_contents.begin(), unread_contents.begin() + std::ssize(lines));
      scan.after = lines.back().key;
      extend_tie_history(scan.tie_history, lines);
      for (size_t count = random.draw_index(4); count > 0; --count) {
        const int distance = random.draw_element({0, 60, 140, 400});
        const int kept_period = random.draw_element({7, 200, INT_MAX});
        const auto is_deleted = [&](int content) {
          return std::abs(content - last_content) <= distance && content % kept_period != 1;
        };
        if (random.draw_bool(0.5)) {
          shard.delete_rows([&](std::string_view message) { return is_deleted(parse_content(message)); });
          std::erase_if(unread_contents, is_deleted);
        } else {
          const size_t first_index = random.draw_index(shard.get_part_count());
          shard.merge_parts(first_index, random.draw_integer(first_index + 1, shard.get_part_count()));
        }
      }
    }
    EXPECT_TRUE(shard.run_scan(scan, tenant).lines.empty());
  }
}

TEST(TieHistoryTest, CursorOutlivesADeletionAfterAnEarlierOneHasLoweredItsOrdinal) {
  TestShard shard;
  std::vector<TestRow> rows(300);
  for (int content = 0; TestRow & row : rows) row = {1, "a", "", fmt::format("line {}", content++)};
  shard.insert_rows(std::move(rows));
  LogScan scan{.query = "{}", .is_forward = true, .limit = 100};
  for (int page = 0; page < 2; ++page) {
    const std::vector<ResultLine> lines = shard.run_scan(scan).lines;
    scan.after = lines.back().key;
    extend_tie_history(scan.tie_history, lines);
    shard.delete_rows([&](std::string_view message) {
      return parse_content(message) >= 10 && parse_content(message) < 100 * (page + 1);
    });
  }
  EXPECT_EQ(parse_content(shard.run_scan(scan).lines.at(0).text.get_view()), 200);
}

TEST(TieHistoryTest, CursorOutlivesADeletionInAPartThatAnEarlierReleaseHasRewritten) {
  TestShard shard;
  std::vector<TestRow> rows(300);
  for (int content = 0; TestRow & row : rows) row = {1, "a", "", fmt::format("line {}", content++)};
  shard.insert_rows(std::move(rows));
  LogScan scan{.query = "{}", .is_forward = true, .limit = 200};
  const std::vector<ResultLine> lines = shard.run_scan(scan).lines;
  scan.after = lines.back().key;
  extend_tie_history(scan.tie_history, lines);
  shard.delete_rows([](std::string_view message) { return std::abs(parse_content(message) - 150) < 100; });
  shard.merge_all_parts();
  ASSERT_EQ(shard.run_scan(scan).lines.size(), 50);
  shard.add_unrecorded_deletion();
  const Result<LogScanResult> page = capture_failure([&] { return shard.run_scan(scan); });
  ASSERT_TRUE(page ? page->lines.size() == 50 : page.get_error().code == ErrorCode::kBadRequest);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(page), "page");
}

}  // namespace
}  // namespace wintrail
