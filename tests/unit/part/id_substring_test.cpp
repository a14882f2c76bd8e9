#include "part/id_substring.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include "part/file/index_page.h"
#include "support/version_one_parts.h"
#include "unit/part/random_rows.h"

namespace wintrail::part_model {
namespace {

constexpr std::string_view kUuid = "e7fd238a-3963-a91d-9569-78afda58b9bf";

size_t count_candidates(OpenPart& part, std::string_view text) {
  const std::optional<IdSubstring> substring = find_id_substring(text);
  return part.reader.find_granules({.id_substring = substring ? &*substring : nullptr}).size();
}

// Searches for substrings of the messages of `part`. Returns how many of the searches its bounds decide.
size_t check_substrings(OpenPart& part, SeededRandom& random) {
  size_t decided_count = 0;
  part.visit_granules({}, [&](const GranuleMatch& match) {
    const Rows rows = part.read_granule_rows(*match.granule);
    for (int attempt = 0; attempt < 300 && !testing::Test::HasFailure(); ++attempt) {
      const std::string& message = rows[random.draw_index(rows.size())].message;
      const size_t start = message.size() - std::min<size_t>(message.size(), random.draw_index(120));
      const std::string text = message.substr(start, random.draw_integer(8, 60));
      const std::optional<IdSubstring> substring = find_id_substring(text);
      if (!substring) continue;
      decided_count += substring->is_indexed(match.granule->location->id_bounds) ? 1 : 0;
      const auto is_same = [&](const GranuleMatch& other) { return other.granule->index == match.granule->index; };
      EXPECT_TRUE(std::ranges::any_of(part.reader.find_granules({.id_substring = &*substring}), is_same))
          << text << " in " << message;
    }
  });
  return decided_count;
}

std::string draw_message(SeededRandom& random) {
  std::string message = random.draw_element({"", "", "k=v ", R"({"k":")"});
  // Variables end after about 320 bytes, and the further lines of a long message have none.
  if (random.draw_bool(0.4))
    message += std::string(random.draw_element({290, 330, 600}), '.') + random.draw_element({"", "\n"});
  for (size_t count = random.draw_integer(1, 5); count > 0; --count) {
    message += random.draw_element<std::string_view>(
        {kUuid, "12345678-1234-1234-1234-123456789012", "abcdefab-abcd-a12b-12ab-abcdefabcdef", "9e164277981d6f53",
         "deadbeef", "12345678", "123456789012", "cus_103497", "ABC12345", "7", "a", "x", "_", "-", " ", " ", "\xfe"});
  }
  return message;
}

TEST(IdSubstring, ALookupFindsEveryGranuleWithTheText) {
  size_t decided_count = 0;
  for (uint64_t seed = 1; seed <= 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    // A merge finds the ids of a repeated template without rendering its messages.
    const OwnedRow row{.service = "api", .message = draw_message(random)};
    const std::array blocks = {build_block(Rows(random.draw_element({1, 3}), row)),
                               build_block({{.service = "api", .message = draw_message(random)}})};
    for (const BuiltPart& built : {blocks[0], merge_in_memory(blocks)}) {
      OpenPart part(built.bytes);
      decided_count += check_substrings(part, random);
    }
  }
  EXPECT_GT(decided_count, 100'000);
}

TEST(IdSubstring, ASearchOfTheVariablesFindsEveryRowWithTheText) {
  for (uint64_t seed = 1; seed <= 600 && !HasFailure(); ++seed) {
    SeededRandom random(seed);
    // Enough rows for columns of numbers and for a message table.
    Rows rows(random.draw_element({1, 120}), {.service = "api"});
    const std::string format =
        draw_message(random) + random.draw_element({" {} ", "{}", "_{}.{}"}) + draw_message(random);
    for (OwnedRow& row : rows) {
      const std::string number = fmt::to_string(
          random.draw_index(random.draw_element<uint64_t>({100'000, 100'000'000, 10'000'000'000, UINT64_MAX})));
      row.message = absl::StrReplaceAll(format, {{"{}", number}});
    }
    const std::array blocks = {build_block(rows), build_block({{.service = "api", .message = draw_message(random)}})};
    OpenPart part(random.draw_bool(0.7) ? merge_in_memory(blocks).bytes : blocks[0].bytes);
    part.visit_granules({}, [&](const GranuleMatch& match) {
      const Rows stored = part.read_granule_rows(*match.granule);
      for (int attempt = 0; attempt < 100; ++attempt) {
        const std::string& message = stored[random.draw_index(stored.size())].message;
        const size_t start = message.find_first_not_of('.', random.draw_index(message.size()));
        const std::string text = message.substr(std::min(start, message.size() - 1), random.draw_integer(3, 20));
        std::vector<uint32_t> expected;
        for (uint32_t row = 0; row < stored.size(); ++row) {
          if (stored[row].message.find(text) != std::string::npos) expected.push_back(row);
        }
        part.granule_reader.open_granule(part.reader, match.granule);
        ASSERT_TRUE(std::ranges::equal(part.granule_reader.find_message_rows(text, 0, stored.size()), expected))
            << "seed " << seed << ": " << text << " in " << message;
      }
    });
  }
}

TEST(IdSubstring, BoundsOfEarlierReleasesDecideNothing) {
  SeededRandom random(1);
  for (const std::string_view stored : {kVersionOnePart, kVersionOneInsertedPart, kVersionOneMergedWidePart}) {
    OpenPart part(decode_base64(stored));
    EXPECT_EQ(check_substrings(part, random), 0);
  }
  // Release 0.3.0 stores only traits.
  const IdBounds bounds = columnar::decode_id_bounds(columnar::encode_traits({true, true, true, true, true, true}));
  for (const std::string& text : {std::string(kUuid), std::string(200, 'a'), std::string(200, '1'),
                                  std::string(" deadbeef "), "x" + std::string(200, '1')}) {
    EXPECT_FALSE(find_id_substring(text)->is_indexed(bounds)) << text;
  }
}

TEST(IdSubstring, ALookupSkipsGranulesWithoutALongerId) {
  const std::string message = fmt::format("ip-10-0-1-23 2027-01-10 {} 9e164277981d6f53 cus_103497", kUuid);
  for (const std::string& prefix : {std::string(), std::string(400, '.'), std::string(600, '.') + "\n"}) {
    OpenPart part(build_block({{.service = "api", .message = prefix + message}}).bytes);
    for (const std::string_view text : {"f7fd238a-3963-a91d-9569-78afda58b9b0", "0e164277981d6f53", "cus_103498",
                                        "id=0123abcd,", "1234567890123456"}) {
      EXPECT_EQ(count_candidates(part, text), 0) << text;
    }
    for (const std::string_view text : {"0e164277981d6f5", "cus_10349", "123456789012"})
      EXPECT_EQ(count_candidates(part, text), 1) << text;
  }
}

}  // namespace
}  // namespace wintrail::part_model
