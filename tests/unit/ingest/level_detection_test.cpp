#include "ingest/level_detection.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

void expect_levels(const std::vector<std::pair<std::string, std::string>>& cases) {
  for (const auto& [line, expected_level] : cases) EXPECT_EQ(detect_line_level(line), expected_level) << line;
}

TEST(LevelDetection, ReadsTheFirstLevelMemberOfJson) {
  expect_levels({{R"({"msg":"an error","level":"WARNING"})", "warn"},
                 {R"( { "msg" : "a \"level\":\"dbg\"", "Severity" : "Information" , "level":"dbg"} )", "info"},
                 {R"({"log":{"level":"dbg"}})", "debug"},
                 {R"({"a":{"b":{"level":"dbg"}},"c":[{"level":"dbg"}],"lvl":"trc"})", "trace"},
                 {R"({"level":30,"dbg":"inf"})", ""},
                 {R"({"level":"notice","msg":"an error"})", "error"}});
}

TEST(LevelDetection, ReadsTheBestLevelKeyOfLogfmt) {
  expect_levels({{R"(msg="an error level=dbg" LVL=trc LeVeL="wrn")", "warn"},
                 {"a=1 severity=critical", "critical"},
                 {"sublevel=dbg", ""},
                 {"level=", ""},
                 {"level=\"", ""}});
}

TEST(LevelDetection, TakesTheFirstWholeWordOfText) {
  expect_levels({{"12:00 [Info] no error", "info"},
                 {"err: a", "error"},
                 {"terror errors cache:error /debug error.", ""},
                 {"information", ""},
                 {"", ""}});
  for (size_t offset = 0; offset < 200; ++offset) {
    expect_levels({{std::string(offset, ' ') + "ERR", "error"}, {std::string(offset, ' ') + "lvl=dbg", "debug"}});
  }
}

}  // namespace
}  // namespace wintrail
