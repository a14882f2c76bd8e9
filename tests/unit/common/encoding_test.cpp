#include "common/encoding.h"

#include <gtest/gtest.h>

#include <limits>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace wintrail {
namespace {

struct Inner {
  int64_t offset = 0;
  std::string text;
  bool operator==(const Inner&) const = default;
};

struct Outer {
  std::optional<Inner> optional_inner;
  std::optional<Position> optional_position;
  ShardId shard;
  std::vector<Inner> inners;
  Positions positions;
  Duration timeout{};
  double ratio = 0;
  bool operator==(const Outer&) const = default;
};

struct ExtendedInner {
  int64_t offset = 0;
  std::string text;
  uint32_t added_field = 7;
};

Outer make_outer() {
  return {
      Inner{std::numeric_limits<int64_t>::min(), std::string("a\0b", 3)}, Position(9), ShardId(3), {{1, "x"}, {-1, ""}},
      {{ShardId(7), Position(std::numeric_limits<uint64_t>::max())}},     5s,          0.25};
}

TEST(Encoding, RoundTripsNestedValues) { EXPECT_EQ(decode_value<Outer>(encode_value(make_outer())), make_outer()); }

TEST(Encoding, SegmentsShareLargeRangesAndJoinToTheSameBytes) {
  struct Element {
    std::optional<SharedBytes> bytes;
    int number = 0;
  };
  const SharedBytes large(std::string(5000, 'a'));
  const std::vector<std::vector<Element>> value = {{{large, 1}, {SharedBytes("small"), 2}}, {{}, {large, 3}}};
  const ByteSegments segments = encode_segments(value);
  EXPECT_EQ(join_segments(segments).get_view(), encode_value(value));
  EXPECT_EQ(std::ranges::count(segments, large.data(), &SharedBytes::data), 2);
}

TEST(Encoding, ToleratesFieldsAddedAtTheEnd) {
  EXPECT_EQ(decode_value<ExtendedInner>(encode_value(Inner{1, "x"})).added_field, 7U);
  const std::vector<ExtendedInner> extended = {{1, "x", 2}, {3, "y", 4}};
  EXPECT_EQ(decode_value<std::vector<Inner>>(encode_value(extended)), (std::vector<Inner>{{1, "x"}, {3, "y"}}));
}

TEST(Encoding, RejectsEveryTruncation) {
  const std::string bytes = encode_value(make_outer());
  for (size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_THROW(decode_value<Outer>(bytes.substr(0, length)), Failure) << "length=" << length;
  }
}

}  // namespace
}  // namespace wintrail
