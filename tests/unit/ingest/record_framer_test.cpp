#include "decoding.h"
#include "support/framing_check.h"
#include "support/seeded_random.h"

namespace wintrail {
namespace {

// Whole and broken records of every layout, with some bytes changed.
std::string draw_input(SeededRandom& random) {
  static const std::vector<std::string> kPieces = {"{\n",
                                                   "}\n",
                                                   "{\r\n",
                                                   "}",
                                                   "{",
                                                   "},\n",
                                                   "\n",
                                                   "\r\n",
                                                   "  ",
                                                   "\xef\xbb\xbf",
                                                   "text\n",
                                                   "null\n",
                                                   "[]\n",
                                                   "[\n",
                                                   "]\n",
                                                   "\"a\":\n",
                                                   " \"a\": 1,\n",
                                                   " \"a\": NaN\n",
                                                   "\"service\": \"s\"\n",
                                                   "\"msg\": \"\xe9\"\n",
                                                   "{\"k\":8}\n",
                                                   "{\"k\":8},\n",
                                                   "{\"cut\":\n",
                                                   "{\"cut\": 9,\n",
                                                   "{\n  \"l\": 10\n}\n",
                                                   "{\n\"d\": {\n\"e\": 3\n}\n}",
                                                   "{\"g\": 5,\n \"h\": {}\n}\n",
                                                   "  {\n    \"i\": 6\n  },\r\n",
                                                   "{\n\"j\":\n{\"x\":True}\n}\n",
                                                   "[{\"a\":1},{\"a\":2}]\n",
                                                   "[{\"a\":1},...]\n",
                                                   "[\n {\"a\": 1},\n {\"a\": \"x\"y\"}\n]\n"};
  std::string input;
  for (size_t count = random.draw_integer(1, 12); count > 0; --count) input += random.draw_element(kPieces);
  if (random.draw_bool(0.3)) {
    input.replace(random.draw_index(input.size()), random.draw_index(3), 1,
                  random.draw_element(std::string_view("\"\\{}[],: 0\n\r")));
  }
  return input;
}

TEST(RecordFramer, EveryChunkingGivesTheSameRecords) {
  for (uint64_t seed = 0; seed < 10'000; ++seed) {
    SeededRandom random(seed);
    const std::string input = draw_input(random);
    const auto format =
        random.draw_element({InputFormat::kAuto, InputFormat::kAuto, InputFormat::kJson, InputFormat::kText});
    const FramedInput whole = frame_chunks(input, format, [&] { return input.size(); });
    for (const size_t max_size : {1, 30}) {
      const FramedInput divided = frame_chunks(input, format, [&] { return random.draw_integer(0, max_size); });
      ASSERT_EQ(divided.lines, whole.lines) << seed << '\n' << input;
      ASSERT_EQ(divided.error_message, whole.error_message) << seed;
    }
  }
}

TEST(RecordFramer, StreamHasTheRowsOfOneRequest) {
  int compared_count = 0;
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    SeededRandom random(seed);
    const std::string input = draw_input(random);
    const FramedInput framed = frame_chunks(input, InputFormat::kAuto, [&] { return random.draw_index(30); });
    const Result<DecodedBatch> request = capture_failure([&] { return decode_request({.body = input}); });
    if (!request) {
      ASSERT_EQ(framed.error_message, request.get_error().message) << seed << '\n' << input;
      continue;
    }
    ++compared_count;
    const DecodedBatch lines =
        decode_request({.body = framed.lines, .may_be_array = false, .is_framed_by_lines = true});
    ASSERT_EQ(framed.error_message, "") << seed;
    ASSERT_EQ(format_rows(lines), format_rows(*request)) << seed << '\n' << input;
  }
  EXPECT_GT(compared_count, 15'000);
}

TEST(RecordFramer, KeepsTheLineNumbersAfterObjectsThatSpanLines) {
  const FramedInput framed = frame_chunks("{\n\"a\":1\n}{\n\"b\":2},\ntext\n", InputFormat::kAuto, [] { return 1; });
  EXPECT_EQ(framed.lines, "{ \"a\":1 }\n\n{ \"b\":2}\n\ntext\n");
}

TEST(RecordFramer, LargeOrUnclosedObjectsTakeLinearTime) {
  for (const std::string_view line : {"{\"a\":\n", "{\n\"a\":\n", "{\n"}) {
    std::string input;
    while (input.size() < (2 << 20)) input += line;
    input += "text\n";
    EXPECT_TRUE(frame_chunks(input, InputFormat::kAuto, [] { return 64 << 10; }).lines == input);
  }
}

}  // namespace
}  // namespace wintrail
