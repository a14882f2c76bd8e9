#include "common/timestamp.h"

#include <absl/time/time.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace wintrail {
namespace {

constexpr int64_t kSecondNs = 1'799'375'856'000'000'000;  // 2027-01-08T02:37:36Z

TEST(Timestamp, ParsesEverySpellingOfOneSecond) {
  for (const char* text : {"2027-01-08T02:37:36Z",
                           "2027-01-08t02:37:36z",
                           "2027-01-08 02:37:36",
                           "2027/01/08 02:37:36",
                           "2027-01-08T03:37:36+01:00",
                           "2027-01-07T21:07:36-0530",
                           "2027-01-08 04:37:36 +02",
                           "2027-01-08 02:37:36 UTC",
                           "2027-01-08 03:37:36 +0100 CET",
                           "Fri, 08 Jan 2027 02:37:36 GMT",
                           "Fri, 8 Jan 2027 03:37:36 +0100",
                           "08/Jan/2027:02:37:36 +0000",
                           "Fri Jan  8 02:37:36 UTC 2027",
                           "20270108T023736Z",
                           " 2027-01-08T02:37:36Z ",
                           "1799375856",
                           "1799375856000",
                           "1799375856000000",
                           "1799375856000000000",
                           "1.799375856e9",
                           "1.799375856E+12"}) {
    EXPECT_EQ(parse_timestamp(text), kSecondNs) << text;
  }
}

TEST(Timestamp, KeepsFractionsExactly) {
  EXPECT_EQ(parse_timestamp("2027-01-08 02:37:36,25"), kSecondNs + 250'000'000);
  EXPECT_EQ(parse_timestamp("2027-01-08T02:37:36.123456789987Z"), kSecondNs + 123'456'789);
  EXPECT_EQ(parse_timestamp("1799375856.123456789987"), kSecondNs + 123'456'789);
  EXPECT_EQ(parse_timestamp("1799375856001.5"), kSecondNs + 1'500'000);
  EXPECT_EQ(parse_timestamp("-0.5"), -500'000'000);
  EXPECT_EQ(parse_timestamp("0"), 0);
}

TEST(Timestamp, RejectsInvalidAndUnrepresentableTimes) {
  for (const char* text : {"", "yesterday", "2027-02-30T00:00:00Z", "2027-01-08T24:00:00Z", "2027-01-08T02:37:36+25:00",
                           "2027-01-08T02:37:36 PST", "2027-01-08T", "20x7-01-08", "9999-01-01T00:00:00Z", "1.", "1e",
                           "99999999999", "1e99", "9223372036854775808", "12ms", "01/02/2027 10:00:00"}) {
    EXPECT_EQ(parse_timestamp(text), std::nullopt) << text;
  }
}

TEST(Timestamp, ParserAgreesWithTheFunction) {
  TimestampParser parser;
  for (const std::string second :
       {"2027-01-08T02:37:36", "2027-01-08T02:37:37", "2027-02-30T02:37:37", "2262-04-11T23:47:16"}) {
    for (const char* suffix :
         {".1Z", ".012Z", ".12345678Z", ".987654321Z", ".1234567891Z", ".12:Z", ".x23456789Z", ".Z", "Z", ".5+01"}) {
      EXPECT_EQ(parser.parse_text(second + suffix), parse_timestamp(second + suffix)) << second << suffix;
    }
  }
}

RC_GTEST_PROP(Timestamp, FormatsLikeAbseilAndParsesBack, ()) {
  const int64_t timestamp_ns = *rc::gen::resize(100, rc::gen::arbitrary<int64_t>());
  const std::string text = format_rfc3339(timestamp_ns);
  RC_ASSERT(text == absl::FormatTime("%Y-%m-%dT%H:%M:%E9SZ", absl::FromUnixNanos(timestamp_ns), absl::UTCTimeZone()));
  RC_ASSERT(parse_rfc3339(text).value() == timestamp_ns);
}

}  // namespace
}  // namespace wintrail
