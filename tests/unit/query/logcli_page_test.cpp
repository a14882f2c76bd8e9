#include "query/gateway/logcli_page.h"

#include <gtest/gtest.h>

#include <set>

#include "support/seeded_random.h"

namespace wintrail {
namespace {

// Pages forward as logcli does. Returns the number of printed lines, or nothing if logcli exits with an error.
std::optional<size_t> export_lines(const std::vector<ResultLine>& stored, uint32_t batch_size) {
  size_t printed_count = 0;
  std::multiset<std::string> last_entries;
  for (int64_t start_ns = 0;;) {
    LogcliPage page({.time_range = {start_ns, INT64_MAX}, .is_forward = true, .limit = batch_size});
    std::vector<ResultLine> lines;
    for (const ResultLine& line : stored) {
      if (line.key.timestamp_ns >= start_ns && lines.size() < page.get_scan_limit()) lines.push_back(line);
    }
    if (!page.select_lines(lines)) return std::nullopt;
    const auto new_count = std::ranges::count_if(
        lines, [&](const ResultLine& line) { return !last_entries.contains(std::string(line.text.get_view())); });
    if (new_count == 0) return printed_count;
    printed_count += new_count;
    start_ns = lines.back().key.timestamp_ns;
    last_entries.clear();
    for (const ResultLine& line : lines) {
      if (line.key.timestamp_ns == start_ns) last_entries.emplace(line.text.get_view());
    }
    if (last_entries.size() >= batch_size) return std::nullopt;
  }
}

TEST(LogcliPage, ExportIsWholeAndFailsOnlyIfATimestampFillsABatch) {
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    SeededRandom random(seed);
    const auto batch_size = static_cast<uint32_t>(random.draw_integer(2, 12));
    const uint64_t max_tied_count = random.draw_integer(1, 15);
    const uint64_t text_count = random.draw_element({1, 2, 5, 1000});
    std::vector<ResultLine> stored;
    for (int64_t timestamp_ns = 1; timestamp_ns <= 8; ++timestamp_ns) {
      for (uint64_t count = random.draw_integer(1, max_tied_count); count > 0; --count) {
        stored.push_back({{.timestamp_ns = timestamp_ns},
                          SharedBytes(fmt::format(R"(["{}","\"{}"])", timestamp_ns, random.draw_index(text_count)))});
      }
    }
    const std::optional<size_t> count = export_lines(stored, batch_size);
    if (count || max_tied_count < batch_size) ASSERT_EQ(count, stored.size()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace wintrail
