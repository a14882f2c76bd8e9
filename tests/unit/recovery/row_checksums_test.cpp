#include "recovery/row_checksums.h"

#include <gtest/gtest.h>

#include "part/event_marker.h"

namespace wintrail {
namespace {

TEST(RowChecksumTest, LineHasOneChecksumWithAndWithoutItsMarker) {
  const std::string marker_path = EventMarker().encode_path();
  const std::array<Field, 2> fields = {{{"host", "h"}, {marker_path, ""}}};
  std::string buffer;
  const auto compute_with_fields = [&](size_t field_count) {
    return compute_row_checksum({1, "api", "info", "text", std::span(fields).first(field_count)}, buffer);
  };
  EXPECT_EQ(compute_with_fields(2), compute_with_fields(1));
  EXPECT_NE(compute_with_fields(1), compute_with_fields(0));
}

}  // namespace
}  // namespace wintrail
