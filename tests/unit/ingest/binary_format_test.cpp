#include <gtest/gtest.h>

#include "ingest/decompressor.h"

namespace wintrail {
namespace {

TEST(BinaryFormat, NeedsTheWholeSignatureOfBzip2) {
  EXPECT_EQ(find_binary_format("BZh91AY&SY"), "bzip2");
  EXPECT_EQ(find_binary_format("key 1AY&SY"), "");
}

}  // namespace
}  // namespace wintrail
