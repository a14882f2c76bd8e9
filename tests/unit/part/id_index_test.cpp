#include "part/file/id_index.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>

#include "part/file/cached_id_index.h"
#include "part/granule/id_hash.h"
#include "support/string_file.h"
#include "support/version_one_parts.h"
#include "unit/part/random_rows.h"

namespace wintrail::columnar {
namespace {

// The granules of each token.
using TokenGranules = std::map<std::string, std::set<uint32_t>>;

struct IndexFile {
  std::unique_ptr<PartInput> input;
  Footer footer;
};

IndexFile write_index(uint32_t format_version, const std::function<void(IdIndexWriter&)>& add_entries) {
  SectionWriter output(nullptr, 0);
  IdIndexWriter writer(output, Effort::kHigh, format_version);
  add_entries(writer);
  Footer footer;
  footer.format_version = format_version;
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
    ASSERT_EQ(probe_id_index(*file.input, file.footer, {&token, 1}, /*waits=*/false, 0),
              granules.empty() ? IdPresence::kAbsent : IdPresence::kPossible);
    false_positive_count += static_cast<size_t>(granules.size() > expected_granules.size());
  }
  EXPECT_LE(false_positive_count, 2 + (expected.size() / 50));
  if (!CachedIdIndex::estimate_lookup_cost(file.footer)) return;
  const std::optional<CachedIdIndex> index = CachedIdIndex::read_index(*file.input, file.footer, /*waits=*/true);
  if (!index) FAIL();
  for (const auto& [token, expected_granules] : expected)
    ASSERT_TRUE(expected_granules.empty() || index->has_hash(hash_id_token(token))) << token;
  size_t passed_count = 0;
  for (int number = 0; number < 1000; ++number)
    passed_count += index->has_hash(hash_id_token(fmt::format("absent_{:06}", number))) ? 1 : 0;
  EXPECT_LT(passed_count, 30);
}

IndexFile copy_indexes(uint32_t format_version, std::span<const IdSource> sources) {
  return write_index(format_version, [&](IdIndexWriter& writer) { writer.copy_entries(sources, [] {}); });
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
    const IndexFile source = write_index(kRollupFormatVersion + (seed % 2), [&](IdIndexWriter& writer) {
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
    for (const uint32_t format_version : {kRollupFormatVersion, kLongIdHashFormatVersion})
      check_index(copy_indexes(format_version, std::array{IdSource{*source.input, source.footer, granule_map}}),
                  expected);
  }
}

// Each granule has `token_count` tokens of its own, and one that all have.
IndexFile write_distinct_tokens(uint32_t format_version, GranuleRange granules, size_t token_count,
                                TokenGranules& samples) {
  SeededRandom random(granules.first);
  return write_index(format_version, [&](IdIndexWriter& writer) {
    std::vector<uint32_t> hashes(token_count + 1);
    for (uint32_t granule = granules.first; granule < granules.end; ++granule) {
      for (uint32_t& hash : hashes) hash = random.draw_bits() >> (64 - kIdHashBits);
      for (size_t index = 0;
           const std::string& token : {fmt::format("token_{:06}", granule), std::string("common_1")}) {
        hashes[index++] = hash_id_token(token);
        samples[token].insert(granule);
      }
      writer.add_granule(granule, hashes, true);
    }
  });
}

TEST(IdIndex, LargePartHasOneSegmentAndPassesFewWrongGranules) {
  constexpr uint32_t kGranuleCount = 4500;
  TokenGranules expected;
  const IndexFile file = write_distinct_tokens(kLongIdHashFormatVersion, {0, kGranuleCount}, 2000, expected);
  std::vector<uint32_t> granule_map(kGranuleCount);
  std::iota(granule_map.begin(), granule_map.end(), 0);
  const IndexFile copy =
      copy_indexes(kLongIdHashFormatVersion, std::array{IdSource{*file.input, file.footer, granule_map}});
  // Of the 9M entries, 27-bit hashes would let 6% of the tokens pass a wrong granule. check_index allows 2%.
  for (const IndexFile* index : {&file, &copy}) {
    EXPECT_EQ(index->footer.id_segments.size(), 1);
    check_index(*index, expected);
  }
}

TEST(IdIndex, SegmentEndsAtItsGranuleLimit) {
  TokenGranules expected;
  const IndexFile file = write_distinct_tokens(kLongIdHashFormatVersion, {0, 16'385}, 260, expected);
  EXPECT_EQ(file.footer.id_segments.size(), 2);
  check_index(file, expected);
}

// A replica whose cluster map predates the raise of the format merges parts of version 4 into one of version 3.
TEST(IdIndex, CopyIntoAnOlderFormatKeepsThatFormatsGranuleLimit) {
  constexpr uint32_t kGranuleCount = 9000;
  TokenGranules expected;
  const IndexFile file = write_distinct_tokens(kLongIdHashFormatVersion, {0, kGranuleCount}, 1, expected);
  ASSERT_EQ(file.footer.id_segments.size(), 1);
  std::vector<uint32_t> granule_map(kGranuleCount);
  std::iota(granule_map.begin(), granule_map.end(), 0);
  const IndexFile copy =
      copy_indexes(kRollupFormatVersion, std::array{IdSource{*file.input, file.footer, granule_map}});
  // read_footer refuses a larger segment.
  for (const IdSegment& segment : copy.footer.id_segments)
    EXPECT_LE(segment.granules.size(), get_id_segment_limits(kRollupFormatVersion).granule_count);
  check_index(copy, expected);
}

TEST(IdIndex, MovedEntriesOfOlderFormatsKeepASegmentOfTheirOwn) {
  TokenGranules expected;
  std::vector<uint32_t> granule_map(40);
  std::iota(granule_map.begin(), granule_map.end(), 0);
  std::vector<IndexFile> files;
  for (uint32_t first = 0; const uint32_t format_version : {2, 4, 3, 4}) {
    files.push_back(write_distinct_tokens(format_version, {first, first + 10}, 100, expected));
    first += 10;
  }
  // The second round reads a part that has both kinds of segment.
  for (int round = 0; round < 2; ++round) {
    std::vector<IdSource> sources;
    sources.reserve(files.size());
    for (const IndexFile& file : files) sources.push_back({*file.input, file.footer, granule_map});
    IndexFile merged = copy_indexes(kLongIdHashFormatVersion, sources);
    EXPECT_EQ(merged.footer.id_segments.size(), 2);
    check_index(merged, expected);
    files.clear();
    files.push_back(std::move(merged));
  }
}

// Never regenerate these bytes. The last two granules are copyable, so only they have whole hashes.
TEST(IdIndex, StoredIndexOfVersionFourIsReadable) {
  IndexFile file{make_part_input(part_model::decode_base64(
      "BNIKA4gAAAAAAABNtD0sJ4gBk1YBFFD5CAMEAAEOS88blKh3GEcEHGIEAAAAAAAAQzTzL4iofIOIykenqXuii7KHZB7tqAQnIwAAAAEJAAAAAwAA"
      "AAAAAAEAAAAAAgAAAAAAAgAAAAAAAgAAAAAAMwAAAAEABgEMAAAAAgAAAAAAAAYAAAAAAggAAAAEAAECAwABJgYAAAACBAUmASAAAgAAAAAAABrq"
      "lKu7wvUhAAAAAAAAAABoAAAAV1RQVA=="))};
  file.footer = read_footer(*file.input);
  ASSERT_EQ(file.footer.format_version, kLongIdHashFormatVersion);
  TokenGranules expected;
  for (uint32_t granule = 0; granule < 6; ++granule) {
    expected[fmt::format("token_{:06}", granule)].insert(granule);
    expected["common_1"].insert(granule);
  }
  check_index(file, expected);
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
  const IndexFile file = write_index(kPartFormatVersion, [&](IdIndexWriter& writer) {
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
