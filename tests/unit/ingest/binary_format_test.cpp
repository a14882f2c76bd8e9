#include "ingest/binary_format.h"

#include <fmt/format.h>
#include <zstd.h>

#include "decoding.h"
#include "support/seeded_random.h"

namespace wintrail {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

std::string repeat_text(const std::string& text, int count) {
  std::string result;
  for (; count > 0; --count) result += text;
  return result;
}

TEST(BinaryFormat, NeedsTheWholeSignatureOfBzip2) {
  EXPECT_EQ(find_binary_format("BZh91AY&SY"), "bzip2");
  EXPECT_EQ(find_binary_format("key 1AY&SY"), "");
}

TEST(BinaryFormat, EncodedEventsAreRefusedByName) {
  const std::string message(200, 'm');
  const std::vector<std::pair<std::string, std::string>> events = {
      {"MessagePack", "\x81\xa3log\xa2hi"},
      // Fluent Bit's [[time, {}], record].
      {"MessagePack",
       "\xdd\0\0\0\x02\x92\xd7\0\x6b\x41\x02\x03\0\0\0\0\x80\x82\xa3log\xd9\xc8"s + message + "\xa1n\xcd\x01\x02"},
      {"CBOR", "\xa2\x63log\x78\xc8" + message + "\x61t\xc1\x1a\x6b\x41\x02\x03"},
      {"CBOR", "\xbf\x63log\x62hi\xff"},
      {"BSON", "\x11\0\0\0\x02log\0\x03\0\0\0hi\0\0"s},
      {"protobuf", "\x0a\xcb\x01\x12\xc8\x01" + message},
      {"UTF-16", "l\0i\0n\0e\0\n\0"s},
      {"Avro", "Obj\x01\x04\x14"}};
  for (const auto& [name, event] : events) {
    for (const int count : {1, 3, 1000}) {
      const Error error = get_decode_error({.body = repeat_text(event, count)});
      EXPECT_EQ(error.code, ErrorCode::kBadRequest) << name << count;
      EXPECT_THAT(error.message, HasSubstr("holds " + name + " data")) << count;
    }
  }
  EXPECT_EQ(find_binary_format("\0\0\0\0\x06\x0a\x04\x12\x02hi"s), "protobuf");
}

TEST(BinaryFormat, RandomBytesAreRefused) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 1000; ++iteration) {
    std::string bytes(random.draw_integer(500, 5000), '\0');
    for (char& byte : bytes) byte = static_cast<char>(random.draw_bits());
    ASSERT_NE(find_binary_format(bytes), "") << iteration;
  }
}

TEST(BinaryFormat, TextWithInvalidBytesOrControlCharactersIsAccepted) {
  std::string all_bytes;
  for (int byte = 0; byte < 256; ++byte) all_bytes += static_cast<char>(byte);
  const std::string line = "2027-01-08 02:37:36 INFO a request has been served\n";
  for (const std::string& text :
       {"caf\xe9\n"s, "\x93quoted\x94\n"s, "\x1b[31merror\x1b[0m\a\b\n"s, "\x01\x02\x03\x04 test\n"s,
        "\n\n\xe9t\xe9\n"s,
        "8=FIX.4.2\x01"
        "9=65\x01"
        "35=A\x01"
        "49=S\x01"
        "56=C\x01"
        "34=1\x01\n"s,
        "a\0b\0cd\0"s, "\x82\xa0\x82\xa2\x82\xa4\x82\xa6\x82\xa8 Shift-JIS\n"s, "\x81\xa8 starting the server\n"s,
        "\xc6\xf4\xb6\xaf\xb7\xfe\xce\xf1\xc6\xf7\xa3\xac\xb6\xcb\xbf\xda\n"s, "{\"msg\":\"\0\x01\xff\"}\n"s,
        std::string(100'000, '\0') + line, line + all_bytes, all_bytes + repeat_text(line, 20)}) {
    for (const int count : {1, 2, 10}) EXPECT_EQ(find_binary_format(repeat_text(text, count)), "") << text << count;
  }
}

TEST(BinaryFormat, FirstLineThatQuotesBinaryDataDoesNotRefuseTheOthers) {
  SeededRandom random(3);
  std::string bytes(300, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random.draw_bits());
  std::erase(bytes, '\n');
  const std::string gzip = "\x1f\x8b\x08\0\0\0\0\0\0\x03\x03\0\0\0\0\0\0\0\0\0"s;
  for (const std::string& line : {"bad request \"" + bytes + "\" 400\n", R"({"msg":")" + bytes + "\"}\n",
                                  repeat_text("w\0"s, 100) + "\n", "the body of the response is " + gzip + "\n"}) {
    EXPECT_EQ(decode_rows(line + "GET / 200\n").size(), 2U) << line;
  }
}

TEST(BinaryFormat, LinesWithAFewRandomBytesAreAccepted) {
  SeededRandom random(2);
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    std::string text =
        repeat_text("user 1234 has logged in from the office\n", static_cast<int>(random.draw_integer(1, 3)));
    for (int count = 0; count < 2; ++count) text[random.draw_index(12)] = static_cast<char>(random.draw_bits());
    const std::string_view format = find_binary_format(text);
    // Two bytes can be a magic number.
    ASSERT_TRUE(format.empty() || format == find_binary_format(text.substr(0, 3))) << format << iteration;
  }
}

TEST(BinaryFormat, CompressedDataAfterTextIsRefusedUnlessItOnlyQuotesAHeader) {
  std::string zstd(100, '\0');
  zstd.resize(ZSTD_compress(zstd.data(), zstd.size(), "line\n", 5, 1));
  const std::string gzip = "\x1f\x8b\x08\0\0\0\0\0\0\x03\x03\0\0\0\0\0\0\0\0\0"s;
  const std::string text = "the first line, which is long enough\nsecond";
  for (const auto& [name, stream] : {std::pair("gzip", gzip),
                                     {"zstd", zstd},
                                     {"xz",
                                      "\xfd"
                                      "7zXZ\0\0\x04"s}}) {
    const std::string text_and_stream = text + stream;
    for (const std::string& body :
         {text_and_stream, text_and_stream + "last\n", text_and_stream + "\tat Main.run\n", text_and_stream + stream}) {
      EXPECT_THAT(get_decode_error({.body = body}).message, HasSubstr("line 2 holds "s + name));
    }
    EXPECT_THAT(get_decode_error({.body = fmt::format("{}\n{}\nlast", text, stream)}).message,
                HasSubstr("line 3 holds "s + name));
    EXPECT_EQ(decode_rows(text + stream.substr(0, 6) + " and more text\nlast").size(), 3U) << name;
  }
}

}  // namespace
}  // namespace wintrail
