#include <gtest/gtest.h>

#include "common/encoding.h"
#include "support/known_bug.h"
#include "unit/shard_state/test_logs.h"

namespace wintrail {
namespace {

// A replica holds the whole state in memory, where it is larger than its encoding.
TEST(ShardStateSize, DoesNotGrowWithTheNumberOfParts) {
  const LogChain chain = extend_chain(make_empty_chain(), 1000);
  const size_t initial_bytes = encode_value(chain.get_state()).size();
  const size_t added_bytes = encode_value(extend_chain(chain, 1000).get_state()).size() - initial_bytes;
  EXPECT_KNOWN_BUG(EXPECT_LT(added_bytes, 1000), "added_bytes");
}

}  // namespace
}  // namespace wintrail
