// What rollups hold, and their limits. The tests of queries compare their counts with those of the rows.

#include <gmock/gmock.h>

#include "part/granule/limits.h"
#include "part/rollup/rollup_format.h"
#include "support/part_model.h"
#include "support/rollup_model.h"
#include "support/seeded_random.h"

namespace wintrail::part_model {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::Pair;

constexpr int64_t kMinuteNs = 60'000'000'000;
const MergeOptions kFromRollups{.min_rollup_source_row_count = 0};

BuiltPart build_merged_part(const Rows& rows) { return merge_in_memory(std::vector{build_block(rows)}); }

std::string draw_word(SeededRandom& random) {
  std::string word;
  while (word.size() < 12) word += static_cast<char>('g' + random.draw_index(20));
  return word;
}

TEST(RollupTest, SlotsTellAWholeMinuteFromTheTimeAroundIt) {
  for (const int64_t time_ns : {INT64_MIN, -kMinuteNs - 1, -kMinuteNs, int64_t{-1}, int64_t{0}, int64_t{1},
                                kMinuteNs - 1, kMinuteNs, INT64_MAX}) {
    const columnar::SlotTimes times = columnar::get_slot_times(columnar::find_minute_slot(time_ns));
    EXPECT_LE(times.min_ns, time_ns);
    EXPECT_GE(times.max_ns, time_ns);
    EXPECT_EQ(times.min_ns == times.max_ns, time_ns % kMinuteNs == 0) << time_ns;
  }
}

TEST(RollupTest, OnlyMergesOfTheNewestFormatWriteRollups) {
  const BuiltPart inserted = build_block({{1, "api", "info", "text"}});
  const BuiltPart portable = merge_in_memory({&inserted, 1}, {.format_version = kPartFormatVersion});
  for (const BuiltPart& part : {inserted, portable}) {
    EXPECT_EQ(part.summary.format_version, kPartFormatVersion);
    EXPECT_EQ(read_rollups(part.bytes).byte_count, 0);
  }
  const BuiltPart newest = merge_in_memory({&portable, 1}, kFromRollups);
  EXPECT_EQ(newest.summary.format_version, kMaxPartFormatVersion);
  EXPECT_THAT(read_rollups(newest.bytes).row_counts, ElementsAre(Pair("api", 1)));
}

TEST(RollupTest, KeysAreChosenByTheirCardinality) {
  SeededRandom random(1);
  std::vector<BuiltPart> parts;
  for (int part = 0; part < 2; ++part) {
    Rows rows;
    for (int64_t index = 0; index < 50'000; ++index) {
      rows.push_back({index * 1'000'000,
                      "api",
                      "info",
                      fmt::format(R"({{"request_id":{},"status":{}}})", random.draw_index(1000), random.draw_bits()),
                      {{"trace_id", fmt::format("t{}", random.draw_index(3))},
                       {"host", draw_word(random)},
                       {"part", std::to_string(part)}}});
    }
    parts.push_back(build_merged_part(rows));
  }
  for (const BuiltPart& part : {parts[0], merge_in_memory(parts), merge_in_memory(parts, kFromRollups)})
    EXPECT_THAT(read_rollups(part.bytes).covered_paths["api"],
                testing::IsSupersetOf({"request_id", "trace_id", "part"}));
  EXPECT_EQ(read_rollups(merge_in_memory(parts, kFromRollups).bytes).covered_paths["api"].size(), 3);
}

TEST(RollupTest, AFieldNeedsThreeRowsOfAGranuleForEachValue) {
  constexpr int64_t kMaxValueCount = columnar::kMaxGranuleRows / 3;
  Rows rows;
  for (int64_t index = 0; std::cmp_less(index, 4 * columnar::kMaxGranuleRows); ++index) {
    rows.push_back({index + 1,
                    "api",
                    "info",
                    "text",
                    {{"at_limit", std::to_string(index % kMaxValueCount)},
                     {"over_limit", std::to_string(index % (kMaxValueCount + 1))}}});
  }
  EXPECT_THAT(read_rollups(build_merged_part(rows).bytes).covered_paths["api"], ElementsAre("at_limit"));
}

TEST(RollupTest, NothingOfOmittedRowsRemains) {
  Rows rows;
  for (int64_t index = 0; index < 20'000; ++index)
    rows.push_back({index, "api", "info", "kept text", {{"key", "kept"}}});
  for (int64_t index = 0; index < 100; ++index) {
    rows.push_back({index,
                    "secret-service",
                    "secret-level",
                    "secret text" + std::string(600, '.') + "\n\tat secret.frame(Native Method)",
                    {{"secret_key", "kept"}, {"key", "secret value"}}});
  }
  rows[9000].message = "a secret among kept rows";
  rows[9001].fields[0].value = "secret";
  const BuiltPart part = build_merged_part(rows);
  EXPECT_THAT(read_rollups(part.bytes).text, HasSubstr("\nsecret value\n"));
  EXPECT_THAT(read_rollups(part.bytes).text, HasSubstr("a secret among"));

  const auto mask = std::make_shared<RowMask>();
  OpenPart open(part.bytes);
  open.visit_granules({}, [&](const GranuleMatch& match) {
    std::vector<uint32_t> secret_rows;
    for (uint32_t index = 0; const OwnedRow& row : open.read_granule_rows(*match.granule)) {
      if (testing::PrintToString(row).find("secret") != std::string::npos) secret_rows.push_back(index);
      ++index;
    }
    mask->add_rows(match.granule->index, secret_rows);
  });
  const RollupContent content =
      read_rollups(merge_in_memory({&part, 1}, {.omitted_rows = {mask}, .min_rollup_source_row_count = 0}).bytes);
  EXPECT_THAT(content.text, Not(HasSubstr("secret")));
  EXPECT_THAT(content.row_counts, ElementsAre(Pair("api", 19'998)));
}

TEST(RollupTest, AServiceOfDistinctTextsCostsTheOthersNothing) {
  SeededRandom random(1);
  Rows rows;
  for (int64_t index = 0; index < 40'000; ++index) {
    rows.push_back(
        {index, "distinct", "info", draw_word(random) + " " + draw_word(random), {{draw_word(random), "1"}}});
    rows.push_back({index, "regular", "info", fmt::format("took {} ms", index), {{"host", "a"}}});
  }
  const BuiltPart part = build_merged_part(rows);
  const RollupContent content = read_rollups(part.bytes);
  EXPECT_THAT(content.services_with_fragments, ElementsAre("regular"));
  EXPECT_THAT(content.covered_paths, ElementsAre(Pair("regular", ElementsAre("host"))));
  EXPECT_THAT(content.row_counts, ElementsAre(Pair("distinct", 40'000), Pair("regular", 40'000)));
  EXPECT_LT(content.byte_count, part.bytes.size() / 10);
}

TEST(RollupTest, SizesAreBoundedOnRowsThatShareNothing) {
  SeededRandom random(1);
  const std::vector<std::function<OwnedRow(int64_t)>> generators = {
      [&](int64_t index) { return OwnedRow{index, draw_word(random), "info", draw_word(random)}; },
      [&](int64_t index) { return OwnedRow{index, fmt::format("\xff{}\xffs", index), "info", "text"}; },
      [&](int64_t index) { return OwnedRow{index, "api", draw_word(random), "text"}; },
      [&](int64_t index) { return OwnedRow{index * kMinuteNs, "api", "info", "a 1 b 2 c 3 d 4 e", {{"key", "1"}}}; },
      [&](int64_t index) {
        return OwnedRow{index, std::to_string(index % 500), "info", fmt::format(R"({{"{}":1}})", draw_word(random))};
      }};
  for (const auto& make_row : generators) {
    Rows rows;
    for (int64_t index = 0; index < 60'000; ++index) rows.push_back(make_row(index));
    const BuiltPart inserted = build_block(rows);
    const BuiltPart part = merge_in_memory({&inserted, 1});
    const size_t size = std::max(inserted.bytes.size(), part.bytes.size());
    EXPECT_LT(read_rollups(part.bytes).byte_count, (20 << 10) + (size / 8) + (size / 25)) << rows[0];
    EXPECT_TRUE(OpenPart(merge_in_memory({&part, 1}, kFromRollups).bytes).read_all_rows() ==
                compute_expected_rows({&rows, 1}));
  }
}

}  // namespace
}  // namespace wintrail::part_model
