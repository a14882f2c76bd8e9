// Builds and merges random blocks, and compares every way of reading the result with a model.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/checksum.h"
#include "part/codec/simd.h"
#include "part/file/footer.h"
#include "part/file/index_page.h"
#include "part/service_key.h"
#include "support/string_file.h"
#include "unit/part/column_checks.h"
#include "unit/part/random_rows.h"

namespace wintrail::part_model {
namespace {

void check_runs(const Granule& granule, const Rows& rows) {
  uint32_t next_row = 0;
  for (const ServiceRun& run : granule.runs) {
    ASSERT_EQ(run.first_row, next_row);
    next_row += run.row_count;
    EXPECT_EQ(run.min_timestamp_ns, rows[run.first_row].timestamp_ns);
    EXPECT_EQ(run.max_timestamp_ns, rows[next_row - 1].timestamp_ns);
    std::map<std::string_view, uint32_t> expected_counts;
    uint32_t byte_count = 0;
    for (uint32_t row = run.first_row; row < next_row; ++row) {
      ++expected_counts[rows[row].level];
      byte_count += rows[row].message.size();
      EXPECT_TRUE(granule.traits.has_empty_message || !rows[row].message.empty());
    }
    EXPECT_EQ(run.message_byte_count, byte_count);
    std::map<std::string_view, uint32_t> counts;
    for (const LevelCount& count : run.level_counts) counts[granule.levels[count.level_index]] = count.row_count;
    EXPECT_EQ(counts, expected_counts);
  }
  EXPECT_EQ(next_row, granule.row_count);
  EXPECT_EQ(granule.min_timestamp_ns, std::ranges::min(rows, {}, &OwnedRow::timestamp_ns).timestamp_ns);
  EXPECT_EQ(granule.max_timestamp_ns, std::ranges::max(rows, {}, &OwnedRow::timestamp_ns).timestamp_ns);
}

bool has_granule(const std::vector<GranuleMatch>& matches, uint32_t index) {
  return std::ranges::any_of(matches, [&](const GranuleMatch& match) { return match.granule->index == index; });
}

void check_filters(const PartReader& reader, const Granule& granule, const Rows& rows, SeededRandom& random) {
  for (int iteration = 0; iteration < 20; ++iteration) {
    const OwnedRow& row = random.draw_element(rows);
    std::vector<std::string_view> tokens = find_id_tokens(row.message);
    std::vector<RequiredField> fields;
    for (const OwnedField& field : row.fields) {
      std::ranges::copy(find_id_tokens(field.value), std::back_inserter(tokens));
      if (random.draw_bool(0.3)) fields.push_back({compute_name_code(field.path), field.value});
    }
    if (iteration % 4 == 0) tokens.clear();
    ASSERT_TRUE(has_granule(
        reader.find_granules({.id_tokens = tokens, .tenant = std::nullopt, .required_fields = fields}), granule.index))
        << row;
    const auto matches = reader.find_granules({row.service, row.timestamp_ns, row.timestamp_ns});
    ASSERT_TRUE(has_granule(matches, granule.index)) << row;
    for (const GranuleMatch& match : matches) {
      ASSERT_EQ(match.runs.size(), 1);
      EXPECT_EQ(match.runs[0].service, row.service);
      EXPECT_TRUE(match.runs[0].min_timestamp_ns <= row.timestamp_ns &&
                  row.timestamp_ns <= match.runs[0].max_timestamp_ns);
    }
  }
}

void check_time_histogram(const PartReader& reader, const Rows& rows) {
  if (reader.load_time_histogram() == nullptr) return;
  std::map<std::string_view, std::map<std::string_view, uint64_t>> expected;
  for (const OwnedRow& row : rows) ++expected[get_key_tenant(row.service)][row.level];
  for (const auto& [tenant, expected_totals] : expected) {
    const std::shared_ptr<const TimeHistogram> histogram = reader.load_time_histogram(tenant);
    std::map<std::string_view, uint64_t> totals;
    for (const auto& [key, counts] : *histogram) {
      for (const auto& [time_slot, row_count] : counts) totals[get_key_service(key)] += row_count;
    }
    EXPECT_EQ(totals, expected_totals);
  }
}

void check_part(const BuiltPart& part, const Rows& expected, SeededRandom& random) {
  OpenPart open_part(part.bytes);
  const Rows actual = open_part.read_all_rows();
  ASSERT_EQ(actual.size(), expected.size());
  for (size_t row = 0; row < actual.size(); ++row) ASSERT_EQ(actual[row], expected[row]);
  check_time_histogram(open_part.reader, expected);

  PartSummary summary{compute_checksum(part.bytes.get_view()), part.bytes.size(), expected.size()};
  if (!expected.empty()) {
    summary.min_timestamp_ns = std::ranges::min_element(expected, {}, &OwnedRow::timestamp_ns)->timestamp_ns;
    summary.max_timestamp_ns = std::ranges::max_element(expected, {}, &OwnedRow::timestamp_ns)->timestamp_ns;
  }
  summary.salt = make_part_input(part.bytes)->get_salt();
  summary.format_version = columnar::read_footer(*make_part_input(part.bytes)).format_version;
  std::tuple<uint32_t, std::string, int64_t, uint32_t> previous_key{0, "", INT64_MIN, 0};
  std::map<std::pair<int64_t, uint32_t>, uint32_t> segments_by_time_and_block;
  open_part.visit_granules({.tenant = std::nullopt}, [&](const GranuleMatch& match) {
    const Granule& granule = *match.granule;
    const Rows rows = open_part.read_granule_rows(granule);
    if (granule.segment_index == summary.segments.size()) summary.segments.push_back({INT64_MAX, INT64_MIN});
    TimeSegment& segment = summary.segments.at(granule.segment_index);
    for (const OwnedRow& row : rows) {
      segment = {std::min(segment.min_timestamp_ns, row.timestamp_ns),
                 std::max(segment.max_timestamp_ns, row.timestamp_ns), segment.row_count + 1};
      const std::tuple key(granule.segment_index, row.service, row.timestamp_ns, row.block_index);
      ASSERT_LE(std::exchange(previous_key, key), key);
      ASSERT_EQ(segments_by_time_and_block.try_emplace({row.timestamp_ns, row.block_index}, granule.segment_index)
                    .first->second,
                granule.segment_index);
    }
    // Lazy reads start with nothing decoded.
    const auto reopen_granule = [&]() -> GranuleReader& {
      open_part.granule_reader.open_granule(open_part.reader, match.granule);
      return open_part.granule_reader;
    };
    check_substring_search(reopen_granule(), rows, random);
    check_random_rows(reopen_granule(), rows, random);
    check_field_columns(reopen_granule(), rows, random);
    check_field_search(reopen_granule(), rows, random);
    check_message_columns(reopen_granule(), rows, random);
    check_runs(granule, rows);
    check_filters(open_part.reader, granule, rows, random);
  });
  if (summary.segments.size() == 1) summary.segments.clear();
  EXPECT_EQ(part.summary, summary);
}

// Rewrites `part` without some of its rows.
void check_omission(const BuiltPart& part, SeededRandom& random) {
  OpenPart open_part(part.bytes);
  const auto omitted = std::make_shared<RowMask>();
  std::vector<Rows> kept_blocks;
  open_part.visit_granules({.tenant = std::nullopt}, [&](const GranuleMatch& match) {
    const double probability = random.draw_element({0.0, 0.01, 0.5, 1.0});
    // A second deletion adds to the rows of the first.
    std::array<std::vector<uint32_t>, 2> deletions;
    for (uint32_t index = 0; OwnedRow & row : open_part.read_granule_rows(*match.granule)) {
      kept_blocks.resize(std::max<size_t>(kept_blocks.size(), row.block_index + 1));
      if (random.draw_bool(probability)) {
        deletions[random.draw_index(2)].push_back(index);
      } else {
        kept_blocks[row.block_index].push_back(std::move(row));
      }
      ++index;
    }
    for (const auto& rows : deletions) omitted->add_rows(match.granule->index, rows);
  });
  const BuiltPart result = merge_in_memory({&part, 1}, {.omitted_rows = {omitted}});
  EXPECT_NE(result.summary.salt, part.summary.salt);
  EXPECT_EQ(result.summary.row_count + omitted->row_count, part.summary.row_count);
  check_part(result, compute_expected_rows(kept_blocks), random);
}

void check_merge_tree(uint64_t seed, size_t max_block_count, size_t max_row_count) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  SeededRandom random(seed);
  RowGenerator generator(random);
  std::vector<Rows> blocks(random.draw_integer(1, max_block_count));
  std::vector<BuiltPart> parts;
  for (Rows& block : blocks) {
    block = generator.draw_block(random.draw_integer(0, max_row_count));
    parts.push_back(build_block(block, random.draw_element<size_t>({1, 50, 100'000})));
    if (parts.size() == 1) check_part(parts[0], compute_expected_rows(std::span(blocks).first(1)), random);
  }
  while (parts.size() > 1) {
    const size_t count = random.draw_integer(2, parts.size());
    const auto first = parts.begin() + random.draw_integer(0, parts.size() - count);
    *first = merge_in_memory({first, count});
    parts.erase(first + 1, first + count);
  }
  check_part(parts.front(), compute_expected_rows(blocks), random);
  if (seed % 3 == 0) check_omission(parts.front(), random);
}

TEST(PartProperties, HoldForTinyParts) {
  for (uint64_t seed = 1; seed <= 300 && !testing::Test::HasFailure(); ++seed) check_merge_tree(seed, 12, 6);
}

TEST(PartProperties, HoldForManySources) {
  for (uint64_t seed = 1001; seed <= 1008 && !testing::Test::HasFailure(); ++seed) check_merge_tree(seed, 128, 200);
}

TEST(PartProperties, HoldForPartsWithFullGranules) {
  for (uint64_t seed = 2001; seed <= 2006 && !testing::Test::HasFailure(); ++seed) check_merge_tree(seed, 4, 20'000);
}

// A small alphabet makes most substrings occur in many rows, in numbers, hex values and literal text, and across them.
TEST(PartProperties, SubstringsOfVariablesAreFound) {
  const std::vector<std::string_view> alphabets = {"019 ",      "0019.v",     "0000000019-",
                                                   "0019aaff ", "afed01 ilx", "09a\xfe\xfd "};
  for (uint64_t seed = 4001; seed <= 4036 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SeededRandom random(seed);
    Rows rows(500);
    for (OwnedRow& row : rows) {
      row.service = "api";
      row.message.resize(random.draw_index(random.draw_bool(0.1) ? 200 : 24));
      for (char& byte : row.message) byte = random.draw_element(alphabets[seed % alphabets.size()]);
    }
    const auto check_searches = [&](const BuiltPart& part) {
      OpenPart open_part(part.bytes);
      size_t granule_count = 0;
      open_part.visit_granules({.tenant = std::nullopt}, [&](const GranuleMatch&) {
        ASSERT_EQ(++granule_count, 1);
        for (int round = 0; round < 60; ++round) check_substring_search(open_part.granule_reader, rows, random);
      });
    };
    check_searches(build_block(rows));
    // Merged, the variables are in columns and in a message table, beside messages with further lines.
    for (size_t index = 0; index < rows.size(); index += 2) {
      const std::string& message = rows[index].message;
      rows[index].message = index % 50 == 0  ? fmt::format("{0}\n{0}{1}", message, std::string(600, '.'))
                            : index % 4 == 0 ? fmt::format(R"({{"a":"{}","n":{}}})", message, random.draw_index(2000))
                                             : fmt::format(R"(n={} a="{}")", random.draw_index(2000), message);
    }
    check_searches(merge_in_memory(std::vector{build_block(rows)}));
  }
}

TEST(PartProperties, BytesDoNotDependOnTheInstructionSet) {
  using columnar::InstructionSet;
  const InstructionSet best = columnar::selected_instruction_set;
  for (uint64_t seed = 3001; seed <= 3008; ++seed) {
    SeededRandom random(seed);
    RowGenerator generator(random);
    const std::vector blocks{generator.draw_block(3000), generator.draw_block(3000)};
    std::set<uint64_t> checksums;
    for (const InstructionSet set : {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
      columnar::selected_instruction_set = std::min(set, best);
      checksums.insert(merge_in_memory(std::vector{build_block(blocks[0]), build_block(blocks[1])}).summary.checksum);
    }
    EXPECT_EQ(checksums.size(), 1) << "seed " << seed;
  }
}

// Run with --gtest_also_run_disabled_tests; --gtest_random_seed selects the seeds.
TEST(PartProperties, DISABLED_HoldInASoak) {
  const uint64_t first_seed = uint64_t{1000} * testing::UnitTest::GetInstance()->random_seed();
  for (uint64_t seed = first_seed; seed < first_seed + 300 && !testing::Test::HasFailure(); ++seed) {
    check_merge_tree(seed, 8, size_t{30'000} >> (seed % 8));
  }
}

}  // namespace
}  // namespace wintrail::part_model
