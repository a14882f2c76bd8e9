#include "coordination/log_store.h"

#include <gtest/gtest.h>

#include "coordination/etcd_protocol.h"
#include "support/simulated_store.h"
#include "unit/shard_state/test_logs.h"

namespace wintrail {
namespace {

constexpr size_t kEntryBytes = 40'000;

class LargeEntries : public testing::Test {
 protected:
  void append_blocks(size_t count, bool is_stored) {
    for (size_t index = 0; index < count; ++index) {
      const BlockNumber block = chain.get_state().blocks.last + 1;
      LogEntry entry = make_entry(chain, EntryType::kCreatePart, {block, block});
      entry.received[std::string(kEntryBytes, 't')] = {1, 1};
      chain.append_entry(encode_entry(entry), SIZE_MAX);
      if (is_stored) {
        ASSERT_FALSE(*runtime.run_task(log.append_entry(chain.get_epoch(), encode_entry(entry), {}, 0s)));
      }
    }
  }

  // As restore-log does, with `block_count` blocks of another branch.
  void restore_log(size_t block_count) {
    chain.set_epoch(Epoch(2));
    chain.append_entry(encode_entry({.previous = chain.get_state().head,
                                     .type = EntryType::kStartEpoch,
                                     .epoch_start = {{Position(kPositionsPerEpoch)}}}),
                       SIZE_MAX);
    append_blocks(block_count, /*is_stored=*/false);
    runtime.run_task(log.replace_log(std::nullopt, chain.make_checkpoint(), {})).throw_if_error();
  }

  LogSlice read_slice(Position position, Epoch known_epoch = Epoch(2)) {
    return *runtime.run_task(log.read_entries_after(position, known_epoch));
  }

  SimulatedRuntime runtime;
  SimulatedStore store{runtime};
  LogStore log{store, ShardId(0)};
  LogChain chain = make_empty_chain();
};

TEST_F(LargeEntries, RestoreFitsOneTransaction) {
  append_blocks(200, /*is_stored=*/false);
  restore_log(2);
  size_t byte_count = 0;
  for (const auto& [key, value] : store.get_image()) byte_count += value.size();
  EXPECT_LE(byte_count, kMaxTransactionBytes + 100);
  EXPECT_GT(byte_count, kMaxTransactionBytes - (2 * kEntryBytes));
}

TEST_F(LargeEntries, RestoreKeepsEveryEntryAfterTheKeptLog) {
  store.set_max_transaction_bytes(1);
  append_blocks(5, /*is_stored=*/false);
  const ChainPoint kept_head = chain.get_state().head;
  restore_log(3);
  EXPECT_EQ(read_slice(kept_head.position).relate_point(kept_head), ChainRelation::kContained);
}

TEST_F(LargeEntries, FirstSliceOfAnEpochReachesTheRestoredHead) {
  append_blocks(20, /*is_stored=*/false);
  restore_log(3);
  EXPECT_EQ(read_slice(Position(0), Epoch(1)).entries.back().point, chain.get_state().head);
}

TEST_F(LargeEntries, SlicesAreSmallAndLeadToTheHead) {
  restore_log(0);
  append_blocks(200, /*is_stored=*/true);
  for (ChainPoint point = *chain.find_point(Position(0)); point != chain.get_state().head;) {
    const LogSlice slice = read_slice(point.position);
    ASSERT_EQ(slice.relate_point(point), ChainRelation::kContained);
    ASSERT_LE(slice.entries.size() * kEntryBytes, kMaxTransactionBytes / 2);
    point = slice.entries.back().point;
  }
}

TEST_F(LargeEntries, SliceKeepsItsPagesAfterATimeout) {
  restore_log(0);
  append_blocks(20, /*is_stored=*/true);
  store.set_interceptor([count = 0](NodeId /*node*/, const Transaction& /*transaction*/) mutable {
    return ++count == 1 ? TransactionDelays() : TransactionDelays{.reply = std::nullopt};
  });
  EXPECT_EQ(read_slice(Position(0)).entries.size(), 3);
}

TEST_F(LargeEntries, TrimmedReplicaReadsOnlyTheFirstPage) {
  append_blocks(200, /*is_stored=*/false);
  restore_log(0);
  const LogSlice slice = read_slice(Position(5), Epoch(1));
  EXPECT_EQ(slice.relate_point(*chain.find_point(Position(5))), ChainRelation::kTooOld);
  EXPECT_EQ(slice.entries.size(), 3);
}

TEST(TransactionBatch, BoundsTheExpectedResponse) {
  const Transaction transaction{.reads = {{"a", "b"}}, .expected_read_bytes = kMaxTransactionBytes / 2};
  etcd::TransactionBatch batch("/");
  EXPECT_TRUE(batch.try_add_transaction(transaction));
  EXPECT_TRUE(batch.try_add_transaction(transaction));
  EXPECT_FALSE(batch.try_add_transaction(transaction));
}

}  // namespace
}  // namespace wintrail
