#include "shard_state/expired_aliases.h"

#include <gtest/gtest.h>

#include "part/key_window.h"
#include "unit/shard_state/test_logs.h"

namespace wintrail {
namespace {

constexpr int64_t kInsertTimeNs = 1000;

// Block 1 has an alias row.
class ExpiredAliasesTest : public testing::Test {
 protected:
  ExpiredAliasesTest() {
    LogEntry entry = make_entry(chain, EntryType::kCreatePart, make_range(1, 1));
    entry.part.summary.min_timestamp_ns = kAliasTimestampNs;
    entry.part.max_insert_time_ns = kInsertTimeNs;
    chain.append_entry(encode_entry(entry), 100);
  }

  // Appends a block, and drops the oldest one.
  void drop_block(ExpiredKeyChange key_change = {}) {
    chain = extend_chain(chain, 1);
    const BlockNumber block = chain.get_state().blocks.first;
    LogEntry entry = make_entry(chain, EntryType::kDropRange, {block, block});
    entry.key_change = std::move(key_change);
    chain.append_entry(encode_entry(entry), 100);
  }

  bool has_expired_alias_rows() const { return chain.get_state().expired_aliases.contains(kAnyAliasSlot); }

  LogChain chain = make_empty_chain();
};

TEST_F(ExpiredAliasesTest, HorizonOfALostPartCoversRetries) {
  LogEntry entry = make_entry(chain, EntryType::kReplaceLostPart, make_range(1, 1));
  entry.part = describe_empty_replacement(chain.get_state().parts.front(), entry.part.id, {});
  chain.append_entry(encode_entry(entry), 100);
  EXPECT_GE(find_lost_alias_horizon(chain.get_state()), kInsertTimeNs + kKeyWindowTime.count());
  drop_block();
  EXPECT_TRUE(has_expired_alias_rows());
}

TEST_F(ExpiredAliasesTest, HorizonCoversRetriesWhileKeysOutliveTheirPart) {
  drop_block({.added_keys = {{BatchKey(), {BlockNumber(1), kInsertTimeNs}}}});
  for (int index = 0; index < 3; ++index) drop_block();
  EXPECT_GE(find_lost_alias_horizon(chain.get_state()), kInsertTimeNs + kKeyWindowTime.count());
  drop_block({.window_start_ns = kInsertTimeNs});
  EXPECT_TRUE(has_expired_alias_rows());
  for (int index = 0; index < 2; ++index) drop_block();
  EXPECT_FALSE(has_expired_alias_rows());
  EXPECT_EQ(find_lost_alias_horizon(chain.get_state()), std::nullopt);
}

}  // namespace
}  // namespace wintrail
