#include "common/json_text.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

TEST(JsonText, EscapesAtEveryOffset) {
  for (size_t offset = 0; offset < 40; ++offset) {
    const std::string padding(offset, 'a');
    std::string output;
    append_json_string(output, std::string(padding).append("\"\\\n\x1bé").append(padding).append("\t"));
    EXPECT_EQ(output, std::string("\"").append(padding).append(R"(\"\\\n\u001bé)").append(padding).append(R"(\t")"));
  }
}

}  // namespace
}  // namespace wintrail
