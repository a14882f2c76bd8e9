#include "part/file/id_index.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>

#include "part/file/id_filter.h"
#include "part/granule/id_hash.h"
#include "support/string_file.h"
#include "unit/part/random_rows.h"

namespace wintrail::columnar {
namespace {

// The granules of each token.
using TokenGranules = std::map<std::string, std::set<uint32_t>>;

struct IndexFile {
  std::unique_ptr<PartInput> input;
  Footer footer;
};

IndexFile write_index(const std::function<void(IdIndexWriter&)>& add_entries) {
  SectionWriter output(nullptr, 0);
  IdIndexWriter writer(output, Effort::kHigh);
  add_entries(writer);
  Footer footer;
  footer.id_segments = writer.finish();
  for (IdSegment& segment : footer.id_segments)
    std::partial_sum(segment.page_bounds.begin(), segment.page_bounds.end(), segment.page_bounds.begin());
  // make_part_input reads the salt from the trailer.
  write_footer(output, {});
  return {make_part_input(share_bytes(std::move(output.get_buffer()))), std::move(footer)};
}

void check_index(const IndexFile& file, const TokenGranules& expected) {
  size_t false_positive_count = 0;
  for (const auto& [token, expected_granules] : expected) {
    const std::string_view tokens[] = {token};
    const std::vector<uint32_t> granules =
        find_indexed_granules(*file.input, file.footer, {.id_tokens = tokens}, {0, UINT32_MAX})
            .value_or(std::vector<uint32_t>());
    ASSERT_TRUE(std::ranges::includes(granules, expected_granules)) << token;
    false_positive_count += static_cast<size_t>(granules.size() > expected_granules.size());
  }
  EXPECT_LE(false_positive_count, 2 + (expected.size() / 50));
  if (!IdFilter::estimate_lookup_cost(file.footer)) return;
  const IdFilter filter(*file.input, file.footer);
  for (const auto& [token, expected_granules] : expected)
    ASSERT_TRUE(expected_granules.empty() || filter.may_contain_hash(hash_id_token(token))) << token;
  size_t passed_count = 0;
  for (int index = 0; index < 1000; ++index)
    passed_count += filter.may_contain_hash(hash_id_token(fmt::format("absent_{:06}", index))) ? 1 : 0;
  EXPECT_LT(passed_count, 100);
}

TEST(IdIndex, FindsTokensOfAnyFrequencyAndKeepsThoseOfCopiedGranules) {
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    const auto granule_count = std::array<uint32_t, 6>{1, 2, 17, 300, 4096, 9000}[(seed / 2) % 6];
    const size_t max_token_count = std::max<size_t>(2, (seed <= 12 ? 10 : 20'000) / granule_count);
    const auto vocabulary_size = random.draw_element<size_t>({3, 500, 1'000'000});
    const auto copyable_probability = random.draw_element<double>({0, 0.3, 1, 1});
    std::vector<bool> is_copyable(granule_count);
    TokenGranules expected;
    const IndexFile source = write_index([&](IdIndexWriter& writer) {
      for (uint32_t granule = 0; granule < granule_count; ++granule) {
        std::vector<uint32_t> hashes(random.draw_integer(1, max_token_count));
        for (uint32_t& hash : hashes) {
          const std::string token = fmt::format("token_{:06}", random.draw_index(vocabulary_size));
          expected[token].insert(granule);
          hash = hash_id_token(token);
        }
        is_copyable[granule] = random.draw_bool(copyable_probability);
        writer.add_granule(granule, hashes, is_copyable[granule]);
      }
    });
    check_index(source, expected);

    std::vector<uint32_t> granule_map(granule_count);
    for (uint32_t granule = 0; granule < granule_count; ++granule)
      granule_map[granule] = !is_copyable[granule] || random.draw_bool(0.3) ? kDroppedGranule : 2 * granule;
    for (auto& [token, granules] : expected) {
      for (const uint32_t granule : std::exchange(granules, {})) {
        if (granule_map[granule] != kDroppedGranule) granules.insert(granule_map[granule]);
      }
    }
    const IndexFile copy = write_index([&](IdIndexWriter& writer) {
      for (const IdSegment& segment : source.footer.id_segments)
        writer.copy_segment(*source.input, segment, granule_map);
    });
    check_index(copy, expected);
  }
}

// A merge finds these from templates and variables, without the messages.
TEST(IdIndex, HasEveryTokenOfMessagesThatShareATemplate) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SeededRandom random(seed);
    std::string pattern;
    for (size_t count = random.draw_integer(1, 14); count > 0; --count) {
      pattern += random.draw_element<std::string>({"#", "user_#", "#ms", "x_#_suffix", "%", "build7x9z", "took"});
      if (random.draw_bool(0.1)) pattern += std::string(random.draw_index(90), 'w');
      pattern += random.draw_bool(0.05) ? random.draw_element<std::string>({"", "_", "\xfe"}) : " ";
    }
    part_model::Rows rows(24, {0, "api", "info"});
    for (part_model::OwnedRow& row : rows) {
      for (const char byte : pattern) {
        const std::string digits = fmt::format("{:08}", random.draw_index(100'000'000));
        row.message += byte == '#'   ? digits.substr(random.draw_index(digits.size()))
                       : byte == '%' ? fmt::format("a{:015x}", random.draw_bits() >> 4)
                                     : std::string(1, byte);
      }
    }
    const part_model::OpenPart part(part_model::merge_in_memory(std::vector{part_model::build_block(rows)}).bytes);
    for (const part_model::OwnedRow& row : rows)
      ASSERT_EQ(part.reader.find_granules({.id_tokens = find_id_tokens(row.message)}).size(), 1) << row.message;
  }
}

TEST(IdIndex, StoresARecurringTokenInAFewBitsForEachGranule) {
  constexpr uint32_t kGranuleCount = 200;
  constexpr size_t kTokenCount = 300;
  SeededRandom random(1);
  TokenGranules expected;
  size_t entry_count = 0;
  const IndexFile file = write_index([&](IdIndexWriter& writer) {
    for (uint32_t granule = 0; granule < kGranuleCount; ++granule) {
      std::vector<uint32_t> hashes;
      for (size_t index = 0; index < kTokenCount; ++index) {
        if (!random.draw_bool(0.3)) continue;
        const std::string token = fmt::format("token_{:06}", index);
        expected[token].insert(granule);
        hashes.push_back(hash_id_token(token));
      }
      entry_count += hashes.size();
      writer.add_granule(granule, hashes, false);
    }
  });
  check_index(file, expected);
  EXPECT_LT(8 * file.input->get_size(), 6 * entry_count);
}

}  // namespace
}  // namespace wintrail::columnar
