// Builds and merges random blocks, and compares every way of reading the result with a model.
#include <absl/strings/ascii.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/checksum.h"
#include "part/codec/simd.h"
#include "support/string_file.h"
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
    for (uint32_t row = run.first_row; row < next_row; ++row) ++expected_counts[rows[row].level];
    std::map<std::string_view, uint32_t> counts;
    for (const LevelCount& count : run.level_counts) counts[granule.levels[count.level_index]] = count.row_count;
    EXPECT_EQ(counts, expected_counts);
  }
  EXPECT_EQ(next_row, granule.row_count);
  EXPECT_EQ(granule.min_timestamp_ns, std::ranges::min(rows, {}, &OwnedRow::timestamp_ns).timestamp_ns);
  EXPECT_EQ(granule.max_timestamp_ns, std::ranges::max(rows, {}, &OwnedRow::timestamp_ns).timestamp_ns);
}

void check_field_columns(GranuleReader& reader, const Rows& rows) {
  std::vector<std::vector<OwnedField>> fields(rows.size());
  for (size_t row = 0; row < rows.size(); ++row) fields[row].resize(rows[row].fields.size(), {"missing"});
  const std::span<const FieldKey> keys = reader.read_field_keys();
  for (uint32_t key = 0; key < keys.size(); ++key) {
    const FieldColumn column = reader.read_field_column(key);
    std::set<std::string_view> distinct_values;
    for (const std::string_view value : column.values) {
      const bool is_id = value.size() >= 16 && value.find_first_not_of("0123456789abcdef") == std::string_view::npos;
      EXPECT_TRUE(distinct_values.insert(value).second || is_id) << value;
    }
    for (const FieldOccurrence& occurrence : column.occurrences) {
      fields.at(occurrence.row).at(occurrence.field_index) = {
          std::string(keys[key].path), std::string(column.values[occurrence.value_index]), keys[key].type};
    }
  }
  for (size_t row = 0; row < rows.size(); ++row) ASSERT_TRUE(fields[row] == rows[row].fields) << rows[row];
}

void check_substring_search(GranuleReader& reader, const Rows& rows, SeededRandom& random) {
  for (int iteration = 0; iteration < 12; ++iteration) {
    const std::string source = iteration == 0 ? draw_text(random, 2) : random.draw_element(rows).message;
    const bool ignores_case = iteration % 4 == 3;
    const auto fold = [&](const std::string& text) { return ignores_case ? absl::AsciiStrToLower(text) : text; };
    const std::string substring = fold(source.substr(random.draw_integer(0, source.size()), random.draw_index(24)));
    const uint32_t first_row = random.draw_bool(0.8) ? 0 : random.draw_index(rows.size());
    const uint32_t end_row = random.draw_bool(0.8) ? rows.size() : random.draw_integer(first_row, rows.size());
    std::vector<uint32_t> expected;
    for (uint32_t row = first_row; row < end_row; ++row) {
      if (fold(rows[row].message).find(substring) != std::string::npos) expected.push_back(row);
    }
    ASSERT_TRUE(std::ranges::equal(reader.find_message_rows(substring, first_row, end_row, ignores_case), expected))
        << substring;
  }
}

bool has_granule(const std::vector<GranuleMatch>& matches, uint32_t index) {
  return std::ranges::any_of(matches, [&](const GranuleMatch& match) { return match.granule->index == index; });
}

void check_filters(const PartReader& reader, const Granule& granule, const Rows& rows, SeededRandom& random) {
  for (int iteration = 0; iteration < 20; ++iteration) {
    const OwnedRow& row = random.draw_element(rows);
    std::vector<std::string_view> tokens = find_id_tokens(row.message);
    for (const OwnedField& field : row.fields)
      std::ranges::copy(find_id_tokens(field.value), std::back_inserter(tokens));
    ASSERT_TRUE(has_granule(reader.find_granules({.id_tokens = tokens, .tenant = std::nullopt}), granule.index)) << row;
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

void check_part(const BuiltPart& part, const Rows& expected, SeededRandom& random) {
  PartSummary summary{compute_checksum(part.bytes.get_view()), part.bytes.size(), expected.size()};
  if (!expected.empty()) {
    summary.min_timestamp_ns = std::ranges::min_element(expected, {}, &OwnedRow::timestamp_ns)->timestamp_ns;
    summary.max_timestamp_ns = std::ranges::max_element(expected, {}, &OwnedRow::timestamp_ns)->timestamp_ns;
  }
  summary.salt = make_part_input(part.bytes)->get_salt();
  EXPECT_EQ(part.summary, summary);
  OpenPart open_part(part.bytes);
  size_t row_count = 0;
  open_part.visit_granules({.tenant = std::nullopt}, [&](const GranuleMatch& match) {
    ASSERT_LE(row_count + match.granule->row_count, expected.size());
    const Rows rows(&expected[row_count], &expected[row_count] + match.granule->row_count);
    row_count += rows.size();
    // Lazy reads come first, while little is decoded.
    check_substring_search(open_part.granule_reader, rows, random);
    check_field_columns(open_part.granule_reader, rows);
    const Rows actual = open_part.read_granule_rows(*match.granule);
    for (size_t row = 0; row < rows.size(); ++row) ASSERT_EQ(actual[row], rows[row]);
    check_runs(*match.granule, rows);
    check_filters(open_part.reader, *match.granule, rows, random);
  });
  EXPECT_EQ(row_count, expected.size());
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
  }
  check_part(parts.front(), compute_expected_rows(std::span(blocks).first(1)), random);
  while (parts.size() > 1) {
    const size_t count = random.draw_integer(2, parts.size());
    const auto first = parts.begin() + random.draw_integer(0, parts.size() - count);
    *first = merge_in_memory({first, count});
    parts.erase(first + 1, first + count);
  }
  check_part(parts.front(), compute_expected_rows(blocks), random);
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
    const BuiltPart part = build_block(rows);
    OpenPart open_part(part.bytes);
    size_t granule_count = 0;
    open_part.visit_granules({.tenant = std::nullopt}, [&](const GranuleMatch&) {
      ASSERT_EQ(++granule_count, 1);
      for (int round = 0; round < 60; ++round) check_substring_search(open_part.granule_reader, rows, random);
    });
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
