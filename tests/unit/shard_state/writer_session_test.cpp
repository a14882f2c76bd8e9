#include "shard_state/writer_session.h"

#include <gtest/gtest.h>

namespace wintrail {
namespace {

TEST(WriterSessions, ForksShareTheBlocksUpToTheEarlierEnd) {
  const WriterSessions left{{ChainHash(1), BlockNumber(5)}, {ChainHash(2), BlockNumber(12)}};
  const WriterSessions right{
      {ChainHash(1), BlockNumber(5)}, {ChainHash(2), BlockNumber(9)}, {ChainHash(3), BlockNumber(40)}};
  EXPECT_EQ(find_last_shared_block(left, right), BlockNumber(9));
  EXPECT_EQ(find_last_shared_block(left, {}), BlockNumber(0));
}

TEST(WriterSessions, LongSessionOutlivesShortOnesUntilItExpires) {
  const WriterSessions old_sessions{{ChainHash(1), BlockNumber(1)}, {ChainHash(2), BlockNumber(100)}};
  WriterSessions sessions = old_sessions;
  for (uint64_t block = 101; block < 2000; ++block)
    record_session(sessions, {ChainHash(block), BlockNumber(block)}, BlockNumber(1));
  EXPECT_EQ(sessions.size(), kMaxWriterSessionCount);
  EXPECT_EQ(find_last_shared_block(old_sessions, sessions), BlockNumber(100));
  for (uint64_t block = 2000; block < 2002; ++block)
    record_session(sessions, {ChainHash(block), BlockNumber(block)}, BlockNumber(101));
  EXPECT_EQ(find_last_shared_block(old_sessions, sessions), BlockNumber(0));
}

}  // namespace
}  // namespace wintrail
