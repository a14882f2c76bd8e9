#include "ingest/json_scalars.h"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

#include "http/http.h"
#include "support/seeded_random.h"

namespace wintrail {
namespace {

bool accepts_literal(const std::string& text, char padding) {
  const std::string padded = text + std::string(kBodyPadding, padding);
  return is_short_json_literal({padded.data(), text.size()});
}

TEST(JsonScalars, ShortLiteralsAreExactlyThoseWithoutAnExponent) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    std::string text;
    for (size_t count = random.draw_index(6); count > 0; --count) {
      text += random.draw_element<std::string>(
          {"0", "0", "1", "905", "1234567", "-", ".", ".", "true", "false", "null", "e", " ", std::string(1, '\0')});
    }
    const bool has_exponent = text.find('e') != std::string::npos && text[0] <= '9';
    ASSERT_EQ(accepts_literal(text, random.draw_element(std::string_view("0.,e"))),
              is_json_literal(text) && text.size() <= 16 && !has_exponent)
        << text;
  }
}

TEST(JsonScalars, UnescapingAgreesWithBoostJson) {
  SeededRandom random(2);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string content;
    for (size_t count = random.draw_index(60); count > 0; --count) {
      content +=
          random.draw_element<std::string>({"a", "n", "at main", "é", R"(\\)", R"(\\)", R"(\")", R"(\/)", R"(\b)",
                                            R"(\f)", R"(\n)", R"(\r)", R"(\t)", R"(\u0041)", R"(\u00E9)", R"(\u65e5)"});
    }
    const bool is_declined = random.draw_bool(0.2);
    if (is_declined)
      content +=
          random.draw_element<std::string>({R"(\ud83d)", R"(\u+041)", R"(\u41)", "\n", R"(\x)", R"(\î)", R"(\0)"});
    const std::string padded = content + '"' + std::string(kBodyPadding, '\\');
    std::string output(content.size() + kBodyPadding, ' ');
    const char* end = unescape_json_string(padded.data(), output.data()).output_end;
    ASSERT_EQ(end == nullptr, is_declined) << content;
    if (end == nullptr) continue;
    output.resize(end - output.data());
    ASSERT_EQ(output, boost::json::parse('"' + content + '"').as_string().c_str()) << content;
  }
}

}  // namespace
}  // namespace wintrail
