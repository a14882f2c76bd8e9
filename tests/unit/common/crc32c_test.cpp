#include "common/crc32c.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

TEST(Crc32c, GivesTheCheckValueAtEverySplit) {
  constexpr std::string_view kText = "123456789";
  for (size_t size = 0; size <= kText.size(); ++size)
    EXPECT_EQ(compute_crc32c(kText.substr(size), compute_crc32c(kText.substr(0, size))), 0xe3069283) << size;
  // RFC 3720, appendix B.4.
  EXPECT_EQ(compute_crc32c(std::string(32, '\0')), 0x8a9136aa);
}

}  // namespace
}  // namespace wintrail
