#include <gtest/gtest.h>
#include <lz4.h>

#include <regex>

#include "common/result.h"
#include "part/codec/byte_lookup.h"
#include "part/codec/integer_codec.h"
#include "part/codec/radix_sort.h"
#include "part/codec/text_codec.h"
#include "part/codec/word_compressor.h"
#include "part/granule/field_record.h"
#include "part/granule/id_hash.h"
#include "part/granule/message_splitter.h"
#include "part/granule/message_template.h"
#include "part/granule/record_codec.h"
#include "unit/part/random_rows.h"

namespace wintrail::columnar {
namespace {

using part_model::draw_text;

std::vector<uint32_t> draw_integers(SeededRandom& random) {
  std::vector<uint32_t> values(random.draw_index(random.draw_element<size_t>({4, 70, 600, 9000})));
  const uint64_t max_bits = random.draw_integer(0, 32);
  const uint32_t base = random.draw_bool(0.5) ? 0 : random.draw_bits();
  const double zero_probability = random.draw_element({0.0, 0.5, 0.95});
  const bool is_uniform = random.draw_bool(0.3);
  const bool is_cumulative = random.draw_bool(0.3);
  uint32_t previous = base;
  for (uint32_t& value : values) {
    const uint64_t bits = random.draw_bits() & make_low_mask(is_uniform ? max_bits : random.draw_integer(0, max_bits));
    value = previous = (is_cumulative ? previous : base) + (random.draw_bool(zero_probability) ? 0 : bits);
  }
  return values;
}

ByteBuffer pad_text(std::string_view text) {
  ByteBuffer padded;
  padded.append(text);
  // Padding that looks like a continuation must not affect a result.
  std::memset(padded.end(), '1', kPaddingBytes);
  return padded;
}

TEST(IntegerCodec, RoundTripsEveryDistribution) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 3000; ++iteration) {
    const std::vector<uint32_t> values = draw_integers(random);
    ByteBuffer bytes;
    const Effort effort = iteration % 2 == 0 ? Effort::kLow : Effort::kHigh;
    write_integers(bytes, values, effort);
    std::vector<uint32_t> decoded = values;
    write_series(bytes, decoded, effort);
    ByteReader input(bytes.get_view());
    for (const auto read_values : {read_integers, read_series}) {
      std::ranges::fill(decoded, 7);
      read_values(input, decoded);
      ASSERT_EQ(decoded, values) << "iteration " << iteration;
    }
    ASSERT_TRUE(input.empty());
  }
}

TEST(IntegerCodec, ReadsAnyLeadingValuesAndPassesTheRest) {
  SeededRandom random(2);
  for (int iteration = 0; iteration < 3000; ++iteration) {
    const std::vector<uint32_t> values = draw_integers(random);
    ByteBuffer bytes;
    const Effort effort = iteration % 2 == 0 ? Effort::kLow : Effort::kHigh;
    write_integers(bytes, values, effort);
    std::vector<uint32_t> overwritten = values;
    write_series(bytes, overwritten, effort);
    ByteReader input(bytes.get_view());
    for (const auto read_values : {read_leading_integers, read_leading_series}) {
      std::vector<uint32_t> leading(random.draw_integer(0, values.size()) >> random.draw_integer(0, 8), 7);
      read_values(input, values.size(), leading);
      ASSERT_TRUE(std::ranges::equal(leading, std::span(values).first(leading.size()))) << "iteration " << iteration;
    }
    ASSERT_TRUE(input.empty());
  }
}

TEST(IntegerCodec, ApproachesTheEntropyOfSkewedValues) {
  SeededRandom random(2);
  std::vector<uint32_t> values(8000);
  // Geometric with ratio 1/2: two bits each.
  for (uint32_t& value : values) value = std::countr_zero(random.draw_bits() | (1 << 20));
  ByteBuffer bytes;
  write_integers(bytes, values, Effort::kHigh);
  EXPECT_LT(bytes.size(), 2150);
}

// Each record has `value_count` values, of which most recur at every distance.
StringList draw_records(SeededRandom& random, size_t record_count, size_t value_count) {
  StringList records;
  for (size_t record = 0; record < record_count; ++record) {
    for (size_t index = 0; index < value_count; ++index) {
      std::string value = std::to_string(random.draw_index(random.draw_element<size_t>({3, 3, 30, 9000})));
      value.resize(random.draw_bool(0.02) ? random.draw_index(80) : 6, 'x');
      records.bytes.set_end(store_record_length(records.bytes.reserve_tail(kMaxRecordLengthBytes), value.size()));
      records.bytes.append(value);
    }
    records.offsets.push_back(records.bytes.size());
  }
  return records;
}

TEST(RecordCodec, RoundTripsRepeatedValuesInFewerBytes) {
  SeededRandom random(7);
  for (const size_t record_count : {30, 3000}) {
    const StringList records = draw_records(random, record_count, 40);
    ByteBuffer bytes;
    ASSERT_TRUE(try_write_referenced_records(bytes, records, std::vector<uint32_t>(record_count, 40)));
    EXPECT_LT(bytes.size(), records.bytes.size() * 0.6);
    ByteReader input(bytes.get_view());
    StringList decoded;
    read_referenced_records(input, record_count, decoded);
    EXPECT_TRUE(input.empty());
    EXPECT_EQ(decoded.bytes.get_view(), records.bytes.get_view());
    EXPECT_TRUE(std::ranges::equal(decoded.offsets, records.offsets));
  }
}

TEST(RecordCodec, RejectsRecordsThatDisagreeWithTheirShape) {
  SeededRandom random(8);
  const StringList records = draw_records(random, 30, 40);
  const auto write_records = [&](uint32_t value_count) {
    ByteBuffer bytes;
    return capture_failure(
        [&] { try_write_referenced_records(bytes, records, std::vector<uint32_t>(30, value_count)); });
  };
  EXPECT_TRUE(write_records(40));
  EXPECT_FALSE(write_records(39));
  EXPECT_FALSE(write_records(41));
  --records.offsets.back();
  EXPECT_FALSE(write_records(40));
}

TEST(ByteLookup, ReadsTablesOfEverySize) {
  SeededRandom random(1);
  for (size_t size = 1; size < 1100; ++size) {
    std::vector<uint8_t> table(size);
    for (uint8_t& byte : table) byte = random.draw_bits();
    std::vector<uint32_t> indexes(random.draw_index(300));
    std::vector<uint8_t> expected;
    expected.reserve(indexes.size());
    for (uint32_t& index : indexes) expected.push_back(table[index = random.draw_index(size)]);
    std::vector<uint8_t> actual(indexes.size());
    look_up_bytes(table, indexes, actual.data());
    ASSERT_EQ(actual, expected) << "size " << size;
  }
}

TEST(RadixSort, IsStable) {
  SeededRandom random(3);
  for (const size_t count : {0, 1, 32, 33, 5000}) {
    Buffer<uint64_t> items(count);
    for (size_t index = 0; index < count; ++index) items[index] = (random.draw_bits() << 51) | index;
    std::vector<uint64_t> expected(items.begin(), items.end());
    std::ranges::sort(expected);
    radix_sort(items, 13, [](uint64_t item) { return item >> 51; });
    EXPECT_TRUE(std::ranges::equal(items, expected));
  }
}

// Returns the template, with # for a number and % for a hex value, and then ! if the message must be scanned for ids.
std::string describe_template(std::string_view message) {
  Buffer<uint32_t> numbers;
  StringList hex_values;
  MessageSplitter splitter;
  const ByteBuffer padded = pad_text(message);
  const MessageTemplate message_template(splitter.split_messages({{padded.get_view()}}, numbers, hex_values)[0]);
  std::string text(message_template.get_text());
  std::ranges::replace(text, static_cast<char>(kNumberPlaceholder), '#');
  std::ranges::replace(text, static_cast<char>(kHexPlaceholder), '%');
  return message_template.has_text_ids() ? text + "!" : text;
}

TEST(MessageSplitter, FindsTheSameVariablesAtEveryOffset) {
  for (size_t offset = 0; offset < 200; ++offset) {
    const std::string indent(offset, ' ');
    EXPECT_EQ(describe_template(indent + "GET /v2/x86/p123/1742 took 595.04ms, id fbb9d923504ebbd1"),
              indent + "GET /v2/x86/p#/# took #.#ms, id %");
    EXPECT_EQ(describe_template(indent + "6c6aa74b-9350-f0a4-8dd4-286717935068."), indent + "%-%-%-%-%.");
    EXPECT_EQ(describe_template(indent + "at 1799400000123"), indent + "at ##!");
    EXPECT_EQ(describe_template(indent + "pod_6c6aa74b"), indent + "pod_%!");
  }
}

TEST(MessageSplitter, GivesTemplatesThatRenderTheMessages) {
  SeededRandom random(4);
  MessageSplitter splitter;
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    std::vector<ByteBuffer> storage(random.draw_index(12));
    std::vector<std::string_view> messages;
    for (ByteBuffer& message : storage) {
      message = pad_text(draw_text(random, random.draw_bool(0.01) ? 1500 : 14));
      messages.push_back(message.get_view());
    }
    Buffer<uint32_t> numbers;
    StringList hex_values;
    const StringList& templates = splitter.split_messages(messages, numbers, hex_values);
    ASSERT_EQ(templates.size(), messages.size());
    Buffer<uint32_t> hashes;
    collect_word_hashes(hex_values, hashes);
    size_t number_count = 0;
    size_t hex_count = 0;
    for (size_t index = 0; index < messages.size(); ++index) {
      const MessageTemplate message_template(templates[index]);
      ByteBuffer rendered;
      render_message(message_template, numbers.data() + number_count, hex_values, hex_count, rendered);
      ASSERT_EQ(rendered.get_view(), messages[index]);
      number_count += message_template.get_number_count();
      hex_count += message_template.get_hex_count();
      if (message_template.has_text_ids()) continue;
      for (const std::string_view token : find_id_tokens(messages[index])) {
        ASSERT_GT(std::ranges::count(hashes, hash_id_token(token)), 0) << token << " in " << messages[index];
      }
    }
    ASSERT_EQ(number_count, numbers.size());
    ASSERT_EQ(hex_count, hex_values.size());
  }
}

TEST(IdTokens, AreLongWordsWithADigit) {
  const std::regex word("[A-Za-z0-9_]+");
  SeededRandom random(5);
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const std::string text = draw_text(random, 14);
    std::vector<std::string_view> expected;
    for (std::sregex_iterator match(text.begin(), text.end(), word); match != std::sregex_iterator(); ++match) {
      const std::string_view token = std::string_view(text).substr(match->position(), match->length());
      if (token.size() >= kMinIdTokenLength && token.find_first_of("0123456789") != std::string_view::npos) {
        expected.push_back(token);
      }
    }
    ASSERT_EQ(find_id_tokens(text), expected) << text;
  }
}

TEST(WordCompressor, WritesWhatTheLz4LibraryDecompresses) {
  SeededRandom random(9);
  for (int iteration = 0; iteration < 1500; ++iteration) {
    std::vector<std::string> phrases(random.draw_element<size_t>({1, 20, 300}));
    for (std::string& phrase : phrases) phrase = draw_text(random, random.draw_element<size_t>({2, 40})) + " ";
    const size_t size = iteration % 50 == 0 ? 400'000 : random.draw_index(random.draw_element<size_t>({200, 5000}));
    std::string text;
    while (text.size() < size) text += random.draw_bool(0.9) ? random.draw_element(phrases) : draw_text(random, 30);
    text.resize(size);
    ByteBuffer compressed;
    compress_words(pad_text(text).get_view(), compressed);
    std::string decoded(size, 0);
    ASSERT_EQ(LZ4_decompress_safe(compressed.data(), decoded.data(), compressed.size(), size), size);
    ASSERT_TRUE(decoded == text) << "iteration " << iteration;
  }
}

TEST(WordCompressor, ShrinksTheLinesOfStackTracesToAThird) {
  SeededRandom random(10);
  std::string text;
  while (text.size() < 300'000) {
    text += fmt::format("\n\tat org.example.package{}.Worker{}.run(Worker.java:{})", random.draw_index(50),
                        random.draw_index(50), random.draw_index(900));
  }
  ByteBuffer bytes;
  write_compressed_words(bytes, pad_text(text).get_view(), Effort::kLow);
  EXPECT_LT(bytes.size(), text.size() / 3);
  ByteReader input(bytes.get_view());
  ByteBuffer decoded;
  read_compressed(input, decoded);
  EXPECT_TRUE(decoded.get_view() == text);
}

TEST(TextCodec, FindsSubstringsLikeTheStandardLibrary) {
  SeededRandom random(6);
  for (int iteration = 0; iteration < 5000; ++iteration) {
    std::string text(random.draw_index(900), '1');
    std::string substring(random.draw_integer(1, random.draw_element<size_t>({3, 100})), '1');
    for (std::string* target : {&text, &substring}) {
      for (char& byte : *target) byte += static_cast<char>(random.draw_bool(0.01));
    }
    const size_t offset = random.draw_integer(0, text.size());
    ASSERT_EQ(find_substring(pad_text(text).get_view(), substring, offset), text.find(substring, offset));
  }
}

}  // namespace
}  // namespace wintrail::columnar
