#include "common/units.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/result.h"

namespace wintrail {
namespace {

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("0"), 0s);
  EXPECT_EQ(parse_duration("250ms"), 250ms);
  EXPECT_EQ(parse_duration("1.5s"), 1500ms);
  EXPECT_EQ(parse_duration("1h 30m"), 90min);
  EXPECT_EQ(parse_duration("30d"), 720h);
  EXPECT_EQ(parse_duration("2w"), 336h);
  EXPECT_EQ(parse_duration("30D"), 720h);
  EXPECT_EQ(parse_duration("1\u00b5s1\u03bcs"), 2us);
}

TEST(UnitsTest, RejectsMalformedAndOverflowingDurations) {
  for (const char* text : {"", "15", "s", "-1s", "1x", "1..2s", "1e3s", "300y", "200y200y", "1M"}) {
    EXPECT_THROW(parse_duration(text), Failure) << text;
  }
}

RC_GTEST_PROP(UnitsTest, FormattedDurationParsesToItself, (uint64_t bits)) {
  const Duration duration(bits >> 1);
  RC_ASSERT(parse_duration(format_duration(duration)) == duration);
}

TEST(UnitsTest, ParsesSizes) {
  EXPECT_EQ(parse_byte_count("4096"), 4096);
  EXPECT_EQ(parse_byte_count("100MB"), 100'000'000);
  EXPECT_EQ(parse_byte_count("1.5 gib"), 3ULL << 29);
  EXPECT_EQ(parse_byte_count("10K"), 10'000);
  EXPECT_EQ(parse_byte_count("512Mi"), 512 << 20);
  EXPECT_EQ(parse_byte_count("7 B"), 7);
  for (const char* text : {"", "MB", "-1", "1MB2", "10XB", "99999999TB"}) {
    EXPECT_THROW(parse_byte_count(text), Failure) << text;
  }
}

TEST(UnitsTest, FormatsSizes) {
  EXPECT_EQ(format_byte_count(999), "999 B");
  EXPECT_EQ(format_byte_count(999'999), "1.0 MB");
  EXPECT_EQ(format_byte_count(UINT64_MAX), "18.4 EB");
}

}  // namespace
}  // namespace wintrail
