#include "query/pipeline/capture_matcher.h"

#include <gtest/gtest.h>

#include "query/pipeline/regex_analysis.h"
#include "support/seeded_random.h"

namespace wintrail {
namespace {

std::string draw_pieces(SeededRandom& random, std::initializer_list<std::string_view> pieces) {
  std::string text;
  for (size_t count = 1 + random.draw_index(6); count > 0; --count) text += random.draw_element(pieces);
  return text;
}

TEST(CaptureMatcherTest, OrdinaryExpressionsDoNotTellDigitsApart) {
  for (const char* expression : {R"((?P<p99>[0-9.]+) ms)", R"(\d{1,3}\.\w{2} [^a-z0-9]\b)"})
    EXPECT_TRUE(are_digits_interchangeable(expression)) << expression;
  for (const char* expression : {"5..", "[1-9]", "0-9", "[!-0-9]", "a{01}", "a{,5}", R"(\x{31})", R"(\061)", "[]{5}]"})
    EXPECT_FALSE(are_digits_interchangeable(expression)) << expression;
}

TEST(CaptureMatcherTest, AgreesWithTheRegularExpression) {
  SeededRandom random(1);
  for (int round = 0; round < 20'000; ++round) {
    const std::string expression =
        "(" + draw_pieces(random, {"\\d", "\\w", ".",   "+", "*", "?", ")(", "|",  "[", "]",   "[^",    "0-9",
                                   "-",   "!",   "{1}", "{", "}", ",", "1",  "\\", "a", "\\b", "[0-9]", "\\x31"}) +
        ")";
    const auto regex = std::make_shared<const RE2>(expression, RE2::Quiet);
    if (!regex->ok()) continue;
    std::vector<re2::StringPiece> expected(regex->NumberOfCapturingGroups() + 1);
    CaptureMatcher matcher(regex, expected.size());
    for (int line = 0; line < 40; ++line) {
      const std::string text = draw_pieces(random, {"0", "1", "1", "5", "9", "a", "-", "{"});
      const bool is_match =
          regex->Match(text, 0, text.size(), RE2::UNANCHORED, expected.data(), static_cast<int>(expected.size()));
      ASSERT_TRUE(
          std::ranges::equal(matcher.find_groups(text), std::span(expected).first(is_match ? expected.size() : 0)))
          << expression << " on " << text;
    }
  }
}

}  // namespace
}  // namespace wintrail
