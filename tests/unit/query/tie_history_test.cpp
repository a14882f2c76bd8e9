#include "query/tie_history.h"

#include <gtest/gtest.h>

#include "support/seeded_random.h"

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

}  // namespace
}  // namespace wintrail
