#include <gtest/gtest.h>

#include "part/codec/buffer.h"
#include "part/codec/decimal.h"
#include "part/file/index_page.h"
#include "part/service_key.h"
#include "support/structured_messages.h"
#include "unit/part/column_checks.h"

namespace wintrail::part_model {
namespace {

BuiltPart build_merged_part(const Rows& rows) { return merge_in_memory(std::vector{build_block(rows)}); }

Rows make_message_rows(std::span<const std::string> messages) {
  Rows rows;
  for (const std::string& message : messages) rows.push_back({0, "api", "info", message});
  return rows;
}

// Checks the inserted and the merged part of `rows`, and returns the format of each row, on which they must agree.
std::vector<MessageFormat> check_messages(const Rows& rows, SeededRandom& random) {
  std::array<std::vector<MessageFormat>, 2> formats;
  for (const bool is_merged : {false, true}) {
    OpenPart part((is_merged ? build_merged_part(rows) : build_block(rows)).bytes);
    std::vector<MessageFormat>& part_formats = formats[is_merged ? 1 : 0];
    part.visit_granules({}, [&](const GranuleMatch& match) {
      const Rows granule_rows(&rows[part_formats.size()], &rows[part_formats.size()] + match.granule->row_count);
      std::ranges::copy(check_message_columns(part.granule_reader, granule_rows, random),
                        std::back_inserter(part_formats));
      EXPECT_TRUE(part.read_granule_rows(*match.granule) == granule_rows);
      for (int round = 0; round < 4 && is_merged; ++round) {
        part.granule_reader.open_granule(part.reader, match.granule);
        check_random_rows(part.granule_reader, granule_rows, random);
        check_substring_search(part.granule_reader, granule_rows, random);
      }
    });
  }
  EXPECT_TRUE(formats[0] == formats[1]);
  return formats[0];
}

TEST(Decimal, RestoresItsText) {
  const auto parse_text = [](std::string_view text) {
    columnar::ByteBuffer padded;
    padded.append(text);
    return columnar::parse_decimal(padded.get_view());
  };
  for (const std::string_view text : {"", "-", ".", "1.", ".5", "01", "-00.5", "1.2.3", "1e5", "+1", "1-",
                                      "12345678901234567890", "1.2345678901234567890"}) {
    EXPECT_FALSE(parse_text(text)) << text;
  }
  SeededRandom random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string text = fmt::format("{}", random.draw_bits() >> random.draw_integer(1, 63));
    const size_t scale = random.draw_bool(0.3) ? 0 : random.draw_index(columnar::kMaxDecimalDigits);
    text.insert(0, std::max(text.size(), scale + 1) - text.size(), '0');
    if (scale > 0) text.insert(text.size() - scale, ".");
    if (random.draw_bool(0.3)) text.insert(0, "-");
    const std::optional<columnar::Decimal> decimal = parse_text(text);
    if (!decimal) FAIL() << text;
    const columnar::ByteBuffer buffer(columnar::kMaxDecimalTextBytes);
    ASSERT_EQ(std::string_view(buffer.data(), format_decimal(*decimal, buffer.data())), text);
    ASSERT_EQ(convert_to_double(*decimal).value_or(text.size() > 16 ? std::stod(text) : -1), std::stod(text)) << text;
  }
}

TEST(MessageColumns, EqualThoseOfParsedMessages) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    const size_t layout_count = random.draw_element<size_t>({1, 1, 3, 40});
    std::vector<std::string> messages(random.draw_element<size_t>({20, 300, 1500}));
    for (std::string& message : messages) {
      const uint64_t layout = (100 * seed) + seed + random.draw_index(layout_count);
      message = layout % 3 == 0 ? draw_logfmt_message(layout, random) : draw_json_message(layout, random);
    }
    const std::vector<MessageFormat> formats = check_messages(make_message_rows(messages), random);
    for (size_t row = 0; row < messages.size(); ++row) {
      ASSERT_EQ(formats[row], messages[row][0] == '{' ? MessageFormat::kJson : MessageFormat::kLogfmt) << messages[row];
    }
  }
}

TEST(MessageColumns, OmitDamagedMessages) {
  for (uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    std::vector<std::string> messages(400);
    for (std::string& message : messages) {
      message = seed % 3 == 0 ? draw_logfmt_message(seed, random) : draw_json_message(seed, random);
      message.replace(random.draw_index(message.size()), random.draw_index(2), random.draw_index(2),
                      random.draw_element(std::string_view("{}[]\",:= \\1e\t\xfe\xfd")));
    }
    check_messages(make_message_rows(messages), random);
  }
}

TEST(MessageColumns, HaveDocumentedFormats) {
  using enum MessageFormat;
  const std::vector<std::pair<std::string, MessageFormat>> cases = {
      {R"({"a":1})", kJson},
      {"{\n  \"a\": {\"b\": [1, {}]}\n}\r\n", kJson},
      {R"({"":""})", kJson},
      {R"( {"a":1})", kUnknown},
      {"{}", kUnknown},
      {R"({"a":1,})", kUnknown},
      {R"({"a":1} x)", kUnknown},
      {R"({"a\n":1})", kUnknown},
      {R"({"sha256":1})", kUnknown},
      {R"({"a":"\x"})", kUnknown},
      {"{\"a\":" + std::string(5000, '[') + std::string(5000, ']') + "}", kUnknown},
      {"{\"a\":1}\n" + std::string(600, 'x'), kUnknown},
      {R"(a=1  b="c d" e= f={)", kLogfmt},
      {"a=1\n" + std::string(600, 'x'), kText},
      {"a=1 b", kText},
      {"a=b=c", kText},
      {R"(a="b"c=d)", kText},
      {"[1]", kText},
      {"", kText}};
  SeededRandom random(1);
  for (const auto& [message, format] : cases) {
    EXPECT_EQ(check_messages(make_message_rows(std::vector(20, message)), random), std::vector(20, format)) << message;
  }
}

TEST(MessageColumns, SayWhichTextHasNoPairs) {
  using enum MessageFormat;
  const std::string frames = "\n\tat " + std::string(600, 'x');
  std::vector<std::string> messages = {"stopped", "stopped a=1", "failed" + frames, "broke" + frames + "\n\tat a=1",
                                       ""};
  messages.resize(30, "a=1");
  OpenPart part(build_merged_part(make_message_rows(messages)).bytes);
  part.granule_reader.open_granule(part.reader, part.reader.find_granules({}).at(0).granule);
  EXPECT_TRUE(std::ranges::equal(part.granule_reader.read_message_formats(),
                                 std::array{kTextWithoutPairs, kText, kTextWithoutPairs, kText, kText, kLogfmt}));
}

TEST(MessageColumns, GiveNumbersAndRefuseHugeValues) {
  std::vector<std::string> messages;
  messages.reserve(400);
  for (int index = 0; index < 400; ++index) {
    messages.push_back(
        fmt::format(R"({{"time":-{}.{:010},"text":"{} {}"}})", index, index, index, std::string(100'000, 'x')));
  }
  OpenPart part(build_merged_part(make_message_rows(messages)).bytes);
  part.visit_granules({}, [&](const GranuleMatch& match) {
    ASSERT_EQ(match.granule->row_count, 400);
    EXPECT_TRUE(match.granule->location->has_message_table());
    GranuleReader& reader = part.granule_reader;
    const auto numbers =
        reader.read_number_column(reader.find_columns(ColumnSource::kJsonMessage, compute_name_code("time"))[0]);
    EXPECT_TRUE(numbers && numbers->numbers[12] == -12.0000000012);
    EXPECT_FALSE(reader.read_column(reader.find_columns(ColumnSource::kJsonMessage, compute_name_code("text"))[0]));
  });
}

// One granule for each of 8 services.
Rows make_service_rows() {
  Rows rows;
  for (int index = 0; index < 8 * 4096; ++index) {
    const int service = index % 8;
    OwnedRow& row = rows.emplace_back(OwnedRow{index, fmt::format("service-{}", service), "info", "text"});
    row.fields = {{std::string(kStreamLabelPrefix) + "pod", fmt::format("pod-{}-{}", service, index % 3)},
                  {"http\xffsize", fmt::format("{}.5", index + (100'000 * service)), FieldType::kJson}};
    if (service == 5) row.fields.push_back({"level", "x"});
    if (index == 6) row.message.clear();
  }
  return rows;
}

TEST(FieldIndex, FindsTheGranulesWithAKeyOrValue) {
  const OpenPart part(build_merged_part(make_service_rows()).bytes);
  const auto find_granules = [&](std::vector<RequiredField> fields) {
    std::vector<uint32_t> indexes;
    for (const GranuleMatch& match : part.reader.find_granules({.required_fields = fields}))
      indexes.push_back(match.granule->index);
    return indexes;
  };
  const NameCode pod = compute_name_code("pod");
  EXPECT_EQ(find_granules({{pod}}).size(), 8);
  EXPECT_EQ(find_granules({{pod, "pod-3-1"}}), std::vector<uint32_t>{3});
  EXPECT_EQ(find_granules({{compute_name_code("level")}}), std::vector<uint32_t>{5});
  EXPECT_TRUE(find_granules({{pod, "pod-3-7"}}).empty());
  EXPECT_TRUE(find_granules({{pod, "pod-3-1"}, {compute_name_code("level")}}).empty());
  EXPECT_EQ(find_granules({{compute_name_code("http_size"), "1.5"}}).size(), 8) << "its values are too many to index";
}

// The keys of the few wide rows share values but no names, a host stays the same for many records, and users
// share a prefix.
TEST(FieldColumns, HoldTheRareKeysOfWideRows) {
  for (uint64_t seed = 1; seed <= 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    Rows rows;
    for (int64_t index = 0; index < 1200; ++index) {
      OwnedRow& row = rows.emplace_back(OwnedRow{index, "api", "info", "event"});
      row.fields = {{"host", fmt::format("host-{}", index / 100)}, {"size", std::to_string(random.draw_index(900))}};
      row.fields.push_back({"user", fmt::format("user_{:x}", random.draw_index(seed == 1 ? 300 : 100000))});
      if (index == 900 && seed == 2) row.fields.back().value = "user_none";
      if (index == 900 && seed == 3) row.fields.back().value = "user_";
      for (size_t count = random.draw_bool(0.04) ? random.draw_index(60) : 0; count > 0; --count) {
        row.fields.push_back({fmt::format("attribute_{}", random.draw_index(150 * seed)),
                              random.draw_element<std::string>({"true", "false", "", "europe-west"})});
      }
    }
    OpenPart part(merge_in_memory(std::vector{build_merged_part(rows)}).bytes);
    const std::vector<GranuleMatch> matches = part.reader.find_granules({});
    ASSERT_EQ(matches.size(), 1);
    for (const auto check_granule : {check_field_columns, check_random_rows, check_field_search}) {
      part.granule_reader.open_granule(part.reader, matches[0].granule);
      check_granule(part.granule_reader, rows, random);
    }
    EXPECT_TRUE(part.read_all_rows() == rows);
  }
}

TEST(FieldColumns, HaveNumberRangesAndTraits) {
  OpenPart part(build_merged_part(make_service_rows()).bytes);
  part.visit_granules({}, [&](const GranuleMatch& match) {
    const uint32_t service = match.granule->index;
    GranuleReader& reader = part.granule_reader;
    const ColumnKey key = reader.find_columns(ColumnSource::kFields, compute_name_code("http.size"))[0];
    const NumberRange range = reader.read_number_range(key).value_or(NumberRange());
    EXPECT_EQ(range.min_value, (100'001 * service) + 0.5);
    EXPECT_EQ(range.max_value, range.min_value + (8 * 4095));
    EXPECT_TRUE(reader.read_number_column(key));
    EXPECT_EQ(columnar::encode_traits(match.granule->traits),
              columnar::encode_traits({service == 6, true, service == 5}));
  });
  EXPECT_EQ(columnar::encode_traits(part.reader.load_traits()), columnar::encode_traits({true, true, true}));
}

TEST(Tenants, HaveTheirOwnRunsAndHistograms) {
  const std::vector<std::string> tenants = {"", "a", "ab", std::string(150, 't'), std::string(151, 't')};
  Rows rows;
  TimeHistogram histogram;
  for (size_t count = 1000; const std::string& tenant : tenants) {
    count += 100;
    for (size_t index = 0; index < count; ++index)
      rows.push_back({0, make_service_key(tenant, std::to_string(index)), "info"});
    histogram[make_service_key(tenant, "info")] = {{0, count}};
  }
  for (const BuiltPart& built : {build_block(rows), build_merged_part(rows)}) {
    const OpenPart part(built.bytes);
    EXPECT_TRUE(part.reader.load_time_histogram("b")->empty());
    EXPECT_TRUE(part.reader.find_granules({.tenant = "b"}).empty());
    size_t unfiltered_row_count = 0;
    for (const GranuleMatch& match : part.reader.find_granules({})) unfiltered_row_count += match.granule->row_count;
    EXPECT_EQ(unfiltered_row_count, rows.size());
    for (const std::string& tenant : tenants) {
      size_t row_count = 0;
      for (const GranuleMatch& match : part.reader.find_granules({.tenant = tenant})) {
        for (const ServiceRun& run : match.runs) {
          ASSERT_EQ(get_key_tenant(run.service), tenant);
          row_count += run.row_count;
        }
      }
      const auto expected = *histogram.find(make_service_key(tenant, "info"));
      EXPECT_EQ(row_count, expected.second[0].second);
      EXPECT_EQ(*part.reader.load_time_histogram(tenant), TimeHistogram{expected});
    }
  }
}

}  // namespace
}  // namespace wintrail::part_model
